#pragma once

#include <sys/stat.h>

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <map>
#include <set>
#include <span>
#include <system_error>
#include <vector>

#include "daemon/file_descriptor.hpp"

namespace ridgeline {

/// The bytes of a state file, and the lock on its directory. Only the constructor,
/// `discard_content` and the methods that sync touch the disk.
///
/// The file `unsynced` beside it is empty unless the state file may read differently than it did at
/// the last successful sync. Its modification time is a hash of the status of the state file and
/// the directory, which no copy of them has.
class StateFile {
 public:
  static constexpr std::size_t page_bytes = 4096;

  /// Creates and locks the directory of `path`, and reads up to `max_bytes` of the file. Throws
  /// `InputError` if the path or its permissions are wrong, or if another process holds the lock.
  StateFile(std::filesystem::path path, std::size_t max_bytes);
  /// Has no path, and a read error.
  StateFile();

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  /// A file that could not be read is never overwritten: this error fails every sync.
  [[nodiscard]] std::error_code get_read_error() const { return read_error_; }
  /// Returns a whole number of pages, with the writes since the last sync.
  [[nodiscard]] std::span<const std::uint8_t> get_content() const { return content_; }
  /// Renames the file to `PATH.corrupt`, at the latest before it is replaced.
  void discard_content();

  /// The content grows with zeros as needed.
  void write(std::size_t offset, std::span<const std::uint8_t> bytes);
  /// Makes the writes durable in place. It replaces a file that is missing, or that somebody else
  /// has changed. After an error, the writes are undone, in the file as far as that is possible.
  [[nodiscard]] std::error_code sync();
  /// The same, but it always replaces the file, which is atomic. An error after that undoes
  /// nothing.
  [[nodiscard]] std::error_code sync_atomically();
  /// Rises with each sync that changes the file, also if that is undone.
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }

  /// True if the file may have writes that are readable but not durable.
  [[nodiscard]] bool has_unsynced_writes() const { return has_unsynced_writes_; }
  /// True if the file is as a radio has left it, and so is no restored backup.
  [[nodiscard]] bool is_original() const { return is_original_; }
  void set_original(bool is_original) { is_original_ = is_original; }
  /// Records that for the next process. Each sync does so.
  void update_marker_time() const;

 private:
  using Page = std::vector<std::uint8_t>;

  [[nodiscard]] std::error_code lock_directory();
  [[nodiscard]] std::error_code read_file(std::size_t max_bytes);
  [[nodiscard]] std::error_code rename_corrupt_file();
  [[nodiscard]] std::error_code set_unsynced_marker(bool is_set) const;
  /// True if the file that this process has last read or written is unchanged at `path_`.
  [[nodiscard]] bool is_file_unchanged() const;
  [[nodiscard]] std::error_code replace_file();
  /// Writes and syncs the changed pages and `dirty_pages_`, and appends those that reach the file
  /// to `written_pages`.
  [[nodiscard]] std::error_code update_file(std::vector<std::size_t>& written_pages);
  [[nodiscard]] std::error_code sync_directories();
  [[nodiscard]] std::error_code finish_sync(std::error_code error,
                                            std::span<const std::size_t> written_pages);
  /// Restores `content_` and `written_pages`, so that no process reads the writes of a failed sync.
  [[nodiscard]] std::error_code undo_writes(std::span<const std::size_t> written_pages);

  std::filesystem::path path_;
  FileDescriptor directory_;
  FileDescriptor file_;
  /// The file's status after this process last read or wrote it.
  struct stat file_status_ {};
  std::error_code read_error_;
  bool is_file_corrupt_ = false;
  bool has_unsynced_writes_ = false;
  bool is_original_ = false;
  std::uint64_t change_count_ = 0;
  std::vector<std::uint8_t> content_;
  /// The size of `content_` at the last sync, and those of its pages that have changed since.
  std::size_t synced_bytes_ = 0;
  std::map<std::size_t, Page> synced_pages_;
  /// The pages of all syncs since the last successful one. Linux marks a page clean after a failed
  /// writeback, so only writing it again syncs it.
  std::set<std::size_t> dirty_pages_;
  /// The state directory and the parent of each directory that was created for it. Until they are
  /// synced, a power loss can remove the file.
  std::vector<std::filesystem::path> unsynced_directories_;
};

}  // namespace ridgeline
