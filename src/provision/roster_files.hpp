#pragma once

#include <array>
#include <filesystem>
#include <memory>
#include <tuple>

#include "daemon/roster_feed.hpp"
#include "provision/bundle.hpp"

namespace ridgeline {

/// A radio's bundle, and the roster file beside it. It follows the newest revision in either.
class RosterFiles {
 public:
  /// Throws `InputError` only for the bundle. `poll_update` reports an unusable roster file.
  explicit RosterFiles(const std::filesystem::path& bundle_path);

  /// Returns the bundle as it was at the construction, with the newest key schedule.
  [[nodiscard]] const Bundle& get_bundle() const { return bundle_; }
  [[nodiscard]] const IncidentRecord& get_record() const { return record_; }
  [[nodiscard]] std::string get_roster_id() const { return format_roster_id(record_, digest_); }

  [[nodiscard]] std::string get_fingerprint() const {
    return format_fingerprint(record_, bundle_.keys.current, bundle_.keys.schedule);
  }

  /// Reads the files that have changed. Returns null if the last result still applies.
  std::shared_ptr<const RosterUpdate> poll_update();

 private:
  /// The inode, the size and the time of the last change. All are 0 for a missing file.
  using FileVersion = std::tuple<std::uint64_t, std::int64_t, std::int64_t, std::int64_t>;
  struct WatchedFile {
    std::filesystem::path path;
    bool is_bundle = false;
    FileVersion version{};
    /// Of the record in the file, or empty.
    std::string digest{};
    std::string error{};
  };

  static FileVersion read_version(const std::filesystem::path& path);
  void read_changed_file(WatchedFile& file);
  /// Adopts a successor of `record_`, ignores a predecessor, and throws `InputError` otherwise.
  void adopt_record(const RosterFile& roster, WatchedFile& file);
  void adopt_bundle(const Bundle& bundle, WatchedFile& file);
  /// Returns what the user must correct, or an empty string.
  [[nodiscard]] std::string find_error() const;

  std::array<WatchedFile, 2> files_;
  Bundle bundle_;
  IncidentRecord record_;
  std::string digest_;
  /// The zones with which the radio has started.
  std::string initial_zones_text_;
  std::optional<std::uint8_t> initial_command_index_;
  /// Of the last result of `poll_update`.
  std::string reported_digest_;
  std::string reported_error_;
};

}  // namespace ridgeline
