#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "scenario/scenario.hpp"

namespace ridgeline {

enum class HolderType : std::uint8_t { none, command_post, crew, repeater };

/// A crew, a repeater or the command post, with its identity key.
using HolderGroup = std::pair<HolderType, std::string>;

/// One radio number. Its holder never changes once it is issued, so no roster, however old, puts a
/// wrong name on a position or a flag.
struct Assignment {
  RosterEntry entry{.name = {}, .crew = {}, .role = {}, .duty = Duty::spare};
  HolderType holder_type = HolderType::none;
  /// The identity key of the crew or the repeater.
  std::string group_key{};
  /// The identity key of the person, or empty if the table names nobody.
  std::string member_key{};
  /// Distinguishes the members of a crew, from 1.
  std::uint32_t member_number = 0;
  /// `Provisioning::command_post_index`.
  std::optional<std::uint8_t> command_index{};

  [[nodiscard]] HolderGroup get_group() const { return {holder_type, group_key}; }
};

/// One revision of all that the radios of an incident share, except the key.
struct IncidentRecord {
  std::int64_t start_unix_s = 0;
  double transmit_lead_ms = 0;
  std::uint32_t initial_spare_count = 0;
  /// A digest of the values that can never change, under the first key. It identifies the incident.
  std::string settings_digest;
  /// A result of `format_scenario`. Its repeaters have the last numbers.
  std::string scenario_text;
  /// In whole meters, or null.
  std::shared_ptr<const ElevationGrid> terrain;
  /// See map_features.hpp.
  std::string zones_text;
  std::string landmarks_text;
  /// Indexed by radio number.
  std::vector<Assignment> assignments;
  /// The `SealedRecord::digest` of each earlier revision, oldest first.
  std::vector<std::string> ancestor_digests;
  /// The times of the scheduled key changes, in ascending order.
  std::vector<IncidentTimeS> key_change_times_s{};
  /// A result of `format_fingerprint`, by which `provision` notices a replaced key file.
  std::string fingerprint{};

  [[nodiscard]] std::size_t get_revision() const { return ancestor_digests.size() + 1; }
  [[nodiscard]] Roster make_roster() const;
  [[nodiscard]] RadioId find_command_post() const;
  [[nodiscard]] std::size_t count_spares() const;
};

/// Parses `scenario_text`. The GNSS limits allow for gpsd, so that radios with and without it
/// agree. A record of commit 6108c66 can have a fraction in an integer setting of the protocol,
/// which gets the value that it had in effect. Error messages name `path`.
Scenario parse_record_settings(const IncidentRecord& record, const std::filesystem::path& path);
/// Returns what `load_scenario_without_tracks` would. Error messages name `path`.
Scenario make_scenario(const IncidentRecord& record, const std::filesystem::path& path);
/// Returns eight digits that are equal on radios that can exchange positions. With a key change,
/// they are those before the last one, and its time and the digits from then on follow.
std::string format_fingerprint(const IncidentRecord& record, const IncidentKey& key,
                               const KeySchedule& schedule);
/// Returns the revision, and three digits that tell diverged copies of it apart.
std::string format_roster_id(const IncidentRecord& record, const std::string& digest);
/// Returns 128 bits of the HMAC of `text`, in hexadecimal.
std::string compute_keyed_digest(const IncidentKey& key, std::string_view text);

/// Returns CBOR. Equal records have equal bytes.
std::string encode_record(const IncidentRecord& record);
/// `bytes` must be a result of `encode_record`.
IncidentRecord decode_record(std::string_view bytes);

}  // namespace ridgeline
