#pragma once

#include <cstdio>
#include <filesystem>
#include <functional>
#include <span>

#include "history/records.hpp"

namespace SQLite {  // NOLINT(readability-identifier-naming)
class Database;
}

namespace ridgeline::history {

inline constexpr std::int64_t bytes_per_megabyte = 1'000'000;
inline constexpr std::int64_t default_limit_mb = 2000;
inline constexpr std::int64_t min_limit_mb = 20;

struct StorageOptions {
  /// It is created if its parent exists.
  std::filesystem::path directory;
  /// For the file and its write-ahead log together.
  std::int64_t limit_bytes = default_limit_mb * bytes_per_megabyte;
  /// Positions leave this much of the disk to events and to the radio's state.
  std::int64_t disk_reserve_bytes = 50 * bytes_per_megabyte;
};

/// Appends batches to the file. Each call waits for the disk.
class FileWriter {
 public:
  struct Status {
    /// Why later batches must have no positions, or empty.
    std::string position_problem;
    /// The file lacks earlier batches, so the recording must restart.
    bool needs_restart = false;
  };
  /// Is told that a damaged or foreign file has been renamed.
  using NoticeHandler = std::function<void(const std::string&)>;

  FileWriter(StorageOptions options, const Identity& identity, NoticeHandler handle_notice = {});
  ~FileWriter();

  /// Stores `batches` durably in one transaction, and skips those that the file has. After an
  /// exception, the caller repeats them.
  Status write_batches(std::span<const Batch> batches);

 private:
  void lock_directory();
  void open_file();
  void rename_file(const std::string& cause);
  /// Closes the file without a checkpoint, which would delete the write-ahead log.
  void abandon_file();
  Status commit_batches(std::span<const Batch> batches);
  /// Deletes the oldest positions until the file is within its limit, or has no closed period's.
  void prune_positions();
  [[nodiscard]] std::int64_t get_used_bytes() const;
  [[nodiscard]] std::int64_t get_file_limit_bytes() const;
  std::string update_position_problem();

  StorageOptions options_;
  std::filesystem::path path_;
  Identity identity_;
  NoticeHandler handle_notice_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> lock_file_{nullptr, &std::fclose};
  std::unique_ptr<SQLite::Database> database_;
  bool is_disk_low_ = false;
  bool is_full_of_events_ = false;
};

}  // namespace ridgeline::history
