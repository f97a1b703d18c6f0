#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "cluster/records.hpp"
#include "daemon/file_descriptor.hpp"

/// A record stream is a sequence of blocks: length, CRC-32, format version and one `Record`.
namespace ridgeline {

/// The version that is written. It also identifies the scenario defaults of a run; see
/// recorded_scenario.hpp.
inline constexpr std::uint8_t record_version = 7;

using RecordSink = std::function<void(Record)>;

std::vector<std::uint8_t> encode_record(Record record);

/// Throws `std::system_error` naming `path`.
FileDescriptor open_file(const std::filesystem::path& path, int open_flags);

/// Throws `std::system_error`.
void write_all(int descriptor, std::span<const std::uint8_t> bytes);

/// Reads the next record of a file or a blocking pipe. Returns `nullopt` at the end and at a torn
/// block. Throws `InputError` for an intact block of an unknown format version.
std::optional<Record> read_record(int descriptor);

/// Throws `InputError` if the block at `offset` is damaged and an intact one follows it. An
/// interrupted write damages only the last block.
void check_file_tail(const std::filesystem::path& path, std::int64_t offset);

/// An append-only file that knows how much of it is durable. Thread-safe.
class DurableFile {
 public:
  explicit DurableFile(const std::filesystem::path& path);

  void append_bytes(std::span<const std::uint8_t> bytes);
  void sync_to_disk();
  [[nodiscard]] std::uint64_t get_durable_size() const;

 private:
  FileDescriptor file_;
  mutable std::mutex mutex_;
  std::uint64_t size_;
  std::uint64_t durable_size_;
};

/// Returns the record files in `directory`, in the order of their names.
std::vector<std::filesystem::path> list_record_files(const std::filesystem::path& directory);
/// Returns the lowest format version of the record files in `directory`, or `record_version` if
/// there is no record.
std::uint8_t find_oldest_record_version(const std::filesystem::path& directory);
/// Returns a name that no other record file has.
std::string make_record_file_name(HostIndex host_index);
/// Returns the file of `ViewBatch` records that stays on the host that wrote `record_path`.
std::filesystem::path get_view_file_path(std::filesystem::path record_path);
/// Returns the host of a name from `make_record_file_name`, and `nullopt` for any other text.
std::optional<HostIndex> parse_record_file_name(const std::string& name);

}  // namespace ridgeline
