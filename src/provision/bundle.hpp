#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "daemon/command_secret.hpp"
#include "provision/incident_record.hpp"

// The two files that carry an `IncidentRecord`; see docs/deployment.md. Errors are `InputError`s.

namespace ridgeline {

inline constexpr std::string_view roster_file_name = "incident.roster";

/// A compressed record, which is the same in all files of a revision.
struct SealedRecord {
  std::size_t revision = 0;
  std::string bytes;
  /// Of `bytes`, under the incident's key.
  std::string digest;
};

struct RosterFile {
  SealedRecord record;
  /// If false, whoever has an earlier key may have written the file.
  bool has_newest_key = false;
};

struct IncidentKeys {
  IncidentKey current{};
  /// After a change of the key. Radios convert a state that is under it.
  std::optional<IncidentKey> previous;
  KeySchedule schedule{};
  friend bool operator==(const IncidentKeys&, const IncidentKeys&) = default;
};

struct Bundle {
  RadioId radio_id = 0;
  IncidentKeys keys;
  SealedRecord record;
  /// Only for a radio with the command role.
  std::optional<CommandSecret> command_secret;
};

SealedRecord seal_record(const IncidentRecord& record, const IncidentKey& key);
IncidentRecord unseal_record(const SealedRecord& sealed);

/// Each file is its header, followed by `record.bytes`.
std::string format_bundle_header(RadioId radio_id, const IncidentKeys& keys,
                                 const SealedRecord& record,
                                 const std::optional<CommandSecret>& command_secret);
std::string format_roster_header(const IncidentKeys& keys, const SealedRecord& record);

/// True if the name or the start of `path` is that of a bundle or a roster file.
bool is_bundle_file(const std::filesystem::path& path);
/// Returns the revision that a bundle's header states, without a check of the file, or 0.
std::size_t read_bundle_revision(const std::filesystem::path& path);
Bundle read_bundle(const std::filesystem::path& path);
/// The file may be under any of the keys.
RosterFile read_roster_file(const std::filesystem::path& path, const IncidentKeys& keys);
bool is_sealed_with(const SealedRecord& record, const IncidentKey& key);

/// Returns a directory beside the bundle `path` that only this incident's number uses.
std::filesystem::path get_default_state_directory(const std::filesystem::path& path,
                                                  const IncidentRecord& record, RadioId radio_id);

}  // namespace ridgeline
