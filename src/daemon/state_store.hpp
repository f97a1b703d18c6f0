#pragma once

#include <sys/stat.h>

#include <atomic>
#include <bitset>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <system_error>
#include <vector>

#include "daemon/file_descriptor.hpp"
#include "daemon/outdated_marker_file.hpp"
#include "daemon/shown_fix_file.hpp"
#include "protocol/core.hpp"

namespace ridgeline {

/// Lets a `StateStore` adopt the state that its radio wrote under `previous_key`.
struct KeyChange {
  IncidentKey previous_key{};
};

/// A radio's storage in its state directory. Reads and writes use a copy in memory; only `sync`
/// touches the disk. `sync` may run on another thread, concurrently with `read` but not `write`.
///
/// `state.bin` holds one header page and then the storage. The header has a format version and a
/// checksum, and names the incident, the radio and the parameters that give the stored positions
/// their meaning. The protocol checksums its own records. The file `unsynced` is empty unless
/// `state.bin` may read differently than it did at the last successful sync. Its modification time
/// is a hash of the status of `state.bin` and the directory, which no copy of them has.
class StateStore {
 public:
  static constexpr std::size_t page_bytes = 4096;
  static constexpr std::string_view file_name = "state.bin";

  /// Creates and locks `directory`, and reads the file. One with a corrupt header is renamed, and
  /// the storage starts empty. Throws `InputError` if the path or its permissions are wrong, if
  /// another process holds the lock, or if the state belongs to a later format version, to another
  /// incident or radio, or has other `parameters` of the scenario. A failing disk only fails
  /// `sync`. A file that could not be read is never overwritten. The state of `key_change`'s key,
  /// or of other `protocol.` parameters, is converted for the protocol's `settings`, and the first
  /// successful sync replaces its file atomically.
  StateStore(const std::filesystem::path& directory, const Provisioning& provisioning,
             std::string_view protocol_name, std::span<const SettingValue> parameters = {},
             const std::optional<KeyChange>& key_change = std::nullopt,
             std::span<const SettingValue> settings = {});
  /// Stands in for a store whose constructor has yet to return. It reads as empty, fails each sync,
  /// and never touches the disk.
  explicit StateStore(const Provisioning& provisioning);

  void read(std::size_t offset, std::span<std::uint8_t> bytes) const;
  void write(std::size_t offset, std::span<const std::uint8_t> bytes);
  /// Call with each emergency request, also during a sync. From a failed sync after a clear until
  /// its sync or the next raise, the empty file `unsynced-clear` tells a key change that the clear
  /// is genuine.
  void record_request(bool is_raised) {
    ++request_count_;
    last_request_ = is_raised ? Request::raise : Request::clear;
  }
  /// Call once a clear is durable, also one from a neighbor. Requires that no sync is in progress.
  void remove_clear_marker() const;
  /// Makes all earlier writes durable. After an error, the next call writes them again.
  [[nodiscard]] std::error_code sync();
  /// True if the last sync has changed the file. An undone write may still be on the disk.
  [[nodiscard]] bool has_last_sync_written() const { return has_last_sync_written_; }
  /// True if the last process stopped during a sync, whose writes may be readable but not durable.
  [[nodiscard]] bool has_loaded_unsynced_writes() const { return has_loaded_unsynced_writes_; }
  /// True if the file was as the last process left it, and so is no restored backup.
  [[nodiscard]] bool has_loaded_original_file() const { return has_loaded_original_file_; }
  /// Records the status of the file and the directory for that. Each sync does so; call it if the
  /// directory may have changed since the last one. Requires that no sync is in progress.
  void update_marker_time() const;
  /// See `Platform`. The next sync writes the time. Both require that none is in progress.
  bool store_shown_fix_time(RadioId subject, IncidentTimeS time_s) {
    return (has_current_file_ && !read_error_) || shown_fix_file_.add_time(subject, time_s);
  }
  [[nodiscard]] IncidentTimeS get_shown_fix_time_s(RadioId subject) const {
    return shown_fix_file_.get_time_s(subject);
  }
  /// Usable during a sync.
  OutdatedMarkerFile& get_outdated_marker_file() { return outdated_marker_file_; }

 private:
  enum class Request : std::uint8_t { none, raise, clear };
  struct ByteRange {
    std::size_t offset = 0;
    std::size_t byte_count = 0;
  };

  [[nodiscard]] std::error_code lock_directory();
  [[nodiscard]] std::error_code read_file();
  [[nodiscard]] std::error_code rename_corrupt_file();
  /// Requires that `image_` holds the file. The arguments are the constructor's.
  void check_and_convert_image(const Provisioning& provisioning, std::string_view protocol_name,
                               std::span<const SettingValue> parameters,
                               const std::optional<KeyChange>& key_change,
                               std::span<const SettingValue> settings);
  void convert_storage(const Provisioning& provisioning, std::span<const SettingValue> settings,
                       const Provisioning& file_provisioning,
                       std::span<const SettingValue> file_parameters);
  void write_image(std::size_t file_offset, std::span<const std::uint8_t> bytes);
  [[nodiscard]] std::error_code set_unsynced_marker(bool is_set) const;
  /// Creates or removes the file of `record_request`. Errors are ignored.
  void update_clear_marker(bool has_sync_failed) const;
  /// True if the open file is at `path_`, and nobody else has written to it.
  [[nodiscard]] bool is_file_unchanged() const;
  /// Atomically replaces the file with `image_`.
  [[nodiscard]] std::error_code replace_file();
  /// Durably writes `combined_storage_`, so that the header alone selects the encoding.
  [[nodiscard]] std::error_code write_combined_storage();
  /// Overwrites the header of an earlier version, key or protocol, which needs no free block.
  /// Returns true, with the file open, once that is durable.
  [[nodiscard]] bool upgrade_header();
  /// Syncs the dirty pages, and appends the ranges that it has changed to `written_ranges`.
  [[nodiscard]] std::error_code update_file(std::vector<ByteRange>& written_ranges);
  [[nodiscard]] std::error_code sync_directories();
  /// Restores `synced_image_`, so that the next process does not read the writes of a failed sync.
  [[nodiscard]] std::error_code undo_writes(std::span<const ByteRange> written_ranges);

  std::filesystem::path path_;
  FileDescriptor directory_;
  OutdatedMarkerFile outdated_marker_file_;
  ShownFixFile shown_fix_file_;
  FileDescriptor file_;
  /// The file's status after this process last read or wrote it.
  struct stat file_status_ {};
  /// Why the file could not be read. It fails every sync.
  std::error_code read_error_;
  std::atomic<Request> last_request_ = Request::none;
  /// The number of requests so far, before the last `write`, and before the last durable one.
  std::atomic<std::uint64_t> request_count_ = 0;
  std::uint64_t written_request_count_ = 0;
  std::uint64_t synced_request_count_ = 0;
  bool is_file_corrupt_ = false;
  /// The file was read, and has the current version.
  bool has_current_file_ = false;
  /// The file needs only `combined_storage_` and a new header, which fits a sector.
  bool can_upgrade_header_ = false;
  bool has_loaded_unsynced_writes_ = false;
  bool has_loaded_original_file_ = false;
  /// `write` has been called, and a sync has succeeded after that.
  bool has_write_ = false;
  bool has_synced_write_ = false;
  /// The file may read differently than at the last successful sync.
  bool has_unsynced_writes_ = false;
  bool has_last_sync_written_ = false;
  /// After a conversion, the result of `combine_storages` as a whole number of pages.
  std::vector<std::uint8_t> combined_storage_;
  std::vector<std::uint8_t> synced_image_;
  /// Content of the file, as a whole number of pages. It grows with the highest offset written.
  std::vector<std::uint8_t> image_;
  std::bitset<storage_capacity_bytes / page_bytes + 1> dirty_pages_;
  /// The state directory and the parent of each directory that was created for it. Until they are
  /// synced, a power loss can remove the file.
  std::vector<std::filesystem::path> unsynced_directories_;
};

}  // namespace ridgeline
