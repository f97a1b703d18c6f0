#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <system_error>
#include <vector>

#include "daemon/outdated_marker_file.hpp"
#include "daemon/shown_fix_file.hpp"
#include "daemon/state_file.hpp"
#include "daemon/state_header.hpp"
#include "daemon/state_log.hpp"
#include "protocol/core.hpp"

namespace ridgeline {

/// Lets a `StateStore` adopt the state that its radio wrote under `previous_key`.
struct KeyChange {
  IncidentKey previous_key{};
};

/// A radio's storage in its state directory. Reads and writes use a copy in memory; only `sync`
/// touches the disk. `sync` may run on another thread, concurrently with `read` but not `write`.
///
/// `state.bin` holds one header page and then a log of the storage. The header has a format version
/// and a checksum, and names the incident, the radio and the parameters that give the stored
/// positions their meaning.
class StateStore {
 public:
  static constexpr std::size_t page_bytes = StateFile::page_bytes;
  static constexpr std::string_view file_name = "state.bin";

  /// Creates and locks `directory`, and reads the file. One with a corrupt header is renamed, and
  /// the storage starts empty. Throws `InputError` if the path or its permissions are wrong, if
  /// another process holds the lock, or if the state belongs to a later format version, to another
  /// incident or radio, or has other `parameters` of the scenario. A failing disk only fails
  /// `sync`. A file that could not be read is never overwritten. The state of an earlier version,
  /// of `key_change`'s key, or of other `protocol.` parameters, is converted for the protocol's
  /// `settings`, and the first successful sync replaces its file atomically.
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
  /// True if the log had a torn or corrupt entry.
  [[nodiscard]] bool has_loaded_damaged_file() const { return has_loaded_damaged_file_; }
  /// Records the status of the file and the directory for `has_loaded_original_file`. Each sync
  /// does so; call it if the directory may have changed since the last one. Requires that no sync
  /// is in progress.
  void update_marker_time() const { file_.update_marker_time(); }
  /// See `Platform`. The next sync writes the time. Both require that none is in progress.
  bool store_shown_fix_time(RadioId subject, IncidentTimeS time_s) {
    return (has_current_parameters() && !file_.get_read_error()) ||
           shown_fix_file_.add_time(subject, time_s);
  }
  [[nodiscard]] IncidentTimeS get_shown_fix_time_s(RadioId subject) const {
    return shown_fix_file_.get_time_s(subject);
  }
  /// Usable during a sync.
  OutdatedMarkerFile& get_outdated_marker_file() { return outdated_marker_file_; }

 private:
  enum class Request : std::uint8_t { none, raise, clear };

  /// Requires a file with content. The arguments are the constructor's.
  void load_storage(const Provisioning& provisioning, std::string_view protocol_name,
                    std::span<const SettingValue> parameters,
                    const std::optional<KeyChange>& key_change,
                    std::span<const SettingValue> settings);
  void convert_storage(const Provisioning& provisioning, std::span<const SettingValue> settings,
                       const Provisioning& file_provisioning,
                       std::span<const SettingValue> file_parameters);
  /// Creates or removes the file of `record_request`. Errors are ignored.
  void update_clear_marker(bool has_sync_failed) const;
  /// True if the file starts with `text`.
  [[nodiscard]] bool has_header(std::string_view text) const;
  /// True if the file's header differs from this radio's at most in its version, which is 3 or 4.
  [[nodiscard]] bool has_current_parameters() const {
    return has_header(header_text_) || has_header(in_place_header_text_);
  }
  void write_header(std::string_view text, std::size_t byte_count);
  /// Atomically replaces the file with one of the current version.
  [[nodiscard]] std::error_code replace_file();
  /// Durably writes `storage` in the layout that the file has.
  [[nodiscard]] std::error_code update_file(std::span<const std::uint8_t> storage);
  /// Gives the file this radio's parameters, in its present layout, which needs no free block.
  [[nodiscard]] std::error_code convert_file_in_place();
  [[nodiscard]] std::error_code write_file();

  StateFile file_;
  OutdatedMarkerFile outdated_marker_file_;
  ShownFixFile shown_fix_file_;
  std::size_t radio_count_;
  /// This radio's header in the current version, and in `StateHeader::last_in_place_version`.
  std::string header_text_;
  std::string in_place_header_text_;
  /// Empty if the file has no log, or after an error.
  std::optional<StateLog> log_;
  std::atomic<Request> last_request_ = Request::none;
  /// The number of requests so far, before the last `write`, and before the last durable one.
  std::atomic<std::uint64_t> request_count_ = 0;
  std::uint64_t written_request_count_ = 0;
  std::uint64_t synced_request_count_ = 0;
  /// The file has an earlier version, and so no log.
  bool has_in_place_layout_ = false;
  bool can_convert_in_place_ = false;
  bool has_loaded_unsynced_writes_ = false;
  bool has_loaded_original_file_ = false;
  bool has_loaded_damaged_file_ = false;
  /// `write` has been called.
  bool has_write_ = false;
  bool has_last_sync_written_ = false;
  /// After a conversion, the result of `combine_storages`.
  std::vector<std::uint8_t> combined_storage_;
  /// It grows with the highest offset written.
  std::vector<std::uint8_t> storage_;
};

}  // namespace ridgeline
