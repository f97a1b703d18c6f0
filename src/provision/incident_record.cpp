#include "provision/incident_record.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>
#include <utility>

#include "daemon/gpsd_conversion.hpp"
#include "link/datagram.hpp"
#include "protocol/core.hpp"
#include "provision/map_features.hpp"
#include "scenario/utc_time.hpp"

namespace ridgeline {
namespace {

using Json = nlohmann::json;

Json encode_assignment(const Assignment& assignment) {
  const RosterEntry& entry = assignment.entry;
  const auto& position = entry.surveyed_position;
  return {{"name", entry.name},
          {"crew", entry.crew},
          {"role", entry.role},
          {"division", entry.division},
          {"kind", entry.kind},
          {"duty", entry.duty},
          {"surveyed", position ? Json{position->latitude_deg, position->longitude_deg} : Json()},
          {"holder_type", assignment.holder_type},
          {"group_key", assignment.group_key},
          {"member_key", assignment.member_key},
          {"member_number", assignment.member_number},
          {"command_index", assignment.command_index ? Json(*assignment.command_index) : Json()}};
}

Assignment decode_assignment(const Json& object) {
  Assignment assignment{.entry = {.name = object.at("name"),
                                  .crew = object.at("crew"),
                                  .role = object.at("role"),
                                  .division = object.at("division"),
                                  .kind = object.at("kind"),
                                  .duty = object.at("duty")},
                        .holder_type = object.at("holder_type"),
                        .group_key = object.at("group_key"),
                        .member_key = object.at("member_key"),
                        .member_number = object.at("member_number")};
  if (const Json& position = object.at("surveyed"); !position.is_null()) {
    assignment.entry.surveyed_position = {position.at(0), position.at(1)};
  }
  if (const Json index = object.value("command_index", Json()); !index.is_null()) {
    assignment.command_index = index.get<std::uint8_t>();
  }
  return assignment;
}

/// Stores each elevation as the difference to the previous one, which compresses far better.
Json encode_grid(const ElevationGrid& grid) {
  Json steps_m = Json::array();
  float previous_m = 0;
  for (const float elevation_m : grid.elevations_m) {
    steps_m.push_back(static_cast<int>(elevation_m - std::exchange(previous_m, elevation_m)));
  }
  return {{"column_count", grid.column_count},
          {"row_count", grid.row_count},
          {"cell_size_m", {grid.cell_size_m.east, grid.cell_size_m.north}},
          {"southwest_m", {grid.southwest_m.east, grid.southwest_m.north}},
          {"steps_m", steps_m}};
}

ElevationGrid decode_grid(const Json& object) {
  const auto decode_vector = [&](const char* key) {
    return Vector2{object.at(key).at(0), object.at(key).at(1)};
  };
  ElevationGrid grid{object.at("column_count"), object.at("row_count"),
                     decode_vector("cell_size_m"), decode_vector("southwest_m"),
                     object.at("steps_m")};
  std::partial_sum(grid.elevations_m.begin(), grid.elevations_m.end(), grid.elevations_m.begin());
  return grid;
}

/// Returns the first 32 bits of a hexadecimal `digest`.
std::uint64_t parse_digest_prefix(const std::string& digest) {
  return std::stoul(digest.substr(0, 8), nullptr, 16);
}

std::string format_digits(const std::string& digest) {
  const std::uint64_t number = parse_digest_prefix(digest);
  return fmt::format("{:04} {:04}", number / 10'000 % 10'000, number % 10'000);
}

}  // namespace

Roster IncidentRecord::make_roster() const {
  Roster roster;
  for (const Assignment& assignment : assignments) {
    roster.push_back(assignment.entry);
  }
  return roster;
}

RadioId IncidentRecord::find_command_post() const {
  const auto post = std::ranges::find_if(assignments, [](const Assignment& assignment) {
    return assignment.holder_type == HolderType::command_post &&
           assignment.entry.duty != Duty::retired;
  });
  return static_cast<RadioId>(post - assignments.begin());
}

std::size_t IncidentRecord::count_spares() const {
  return std::ranges::count(assignments, HolderType::none, &Assignment::holder_type);
}

Scenario parse_record_settings(const IncidentRecord& record, const std::filesystem::path& path) {
  Scenario scenario = parse_scenario_settings(record.scenario_text, path);
  scenario.gnss = widen_gnss_limits(scenario.gnss, GnssTimeSource::pps);
  for (ProtocolSetting& setting : scenario.protocol_settings) {
    const std::size_t key_offset = setting.name.find('.') + 1;
    for (const SettingSpec& spec : get_setting_specs()) {
      if (spec.is_integer && spec.name == setting.name.substr(key_offset)) {
        // A switch was on unless it was 0.
        setting.value = spec.maximum == 1 ? std::ceil(setting.value) : std::floor(setting.value);
      }
    }
  }
  return scenario;
}

Scenario make_scenario(const IncidentRecord& record, const std::filesystem::path& path) {
  Scenario scenario = parse_record_settings(record, path);
  const std::vector<Repeater> repeaters = std::exchange(scenario.repeaters, {});
  scenario.tracks = std::make_shared<Tracks>(record.assignments.size() - repeaters.size());
  append_repeaters(scenario, repeaters);
  scenario.roster = record.make_roster();
  scenario.command_post = record.find_command_post();
  scenario.terrain.grid = record.terrain;
  scenario.zones = decode_zones(record.zones_text);
  scenario.landmarks = decode_landmarks(record.landmarks_text);
  return scenario;
}

std::string format_fingerprint(const IncidentRecord& record, const IncidentKey& key,
                               const KeySchedule& schedule) {
  std::string digest = compute_keyed_digest(key, "ridgeline fingerprint " + record.settings_digest);
  std::string text = format_digits(digest);
  for (const ScheduledKey& change : schedule.get_changes()) {
    const std::string previous_digits = format_digits(digest);
    digest = compute_keyed_digest(
        change.key, fmt::format("ridgeline fingerprint {} {}", digest, change.time_s));
    text =
        fmt::format("{}, from {} on {}", previous_digits,
                    format_utc_second(record.start_unix_s + change.time_s), format_digits(digest));
  }
  return text;
}

std::string format_roster_id(const IncidentRecord& record, const std::string& digest) {
  return fmt::format("{}-{:03}", record.get_revision(), parse_digest_prefix(digest) % 1000);
}

std::string compute_keyed_digest(const IncidentKey& key, std::string_view text) {
  const DerivedKey digest = derive_key(key, text);
  return fmt::format("{:02x}", fmt::join(std::span(digest).first(16), ""));
}

std::string encode_record(const IncidentRecord& record) {
  Json object = {{"start_unix_s", record.start_unix_s},
                 {"transmit_lead_ms", record.transmit_lead_ms},
                 {"initial_spare_count", record.initial_spare_count},
                 {"settings_digest", record.settings_digest},
                 {"scenario", record.scenario_text},
                 {"terrain", record.terrain ? encode_grid(*record.terrain) : Json()},
                 {"zones", record.zones_text},
                 {"landmarks", record.landmarks_text},
                 {"ancestor_digests", record.ancestor_digests}};
  if (!record.key_change_times_s.empty()) {
    object["key_change_times_s"] = record.key_change_times_s;
    object["fingerprint"] = record.fingerprint;
  }
  std::ranges::transform(record.assignments, std::back_inserter(object["assignments"]),
                         encode_assignment);
  std::string bytes;
  Json::to_cbor(object, bytes);
  return bytes;
}

IncidentRecord decode_record(std::string_view bytes) {
  const Json object = Json::from_cbor(bytes);
  IncidentRecord record{.start_unix_s = object.at("start_unix_s"),
                        .transmit_lead_ms = object.at("transmit_lead_ms"),
                        .initial_spare_count = object.at("initial_spare_count"),
                        .settings_digest = object.at("settings_digest"),
                        .scenario_text = object.at("scenario"),
                        .terrain = nullptr,
                        .zones_text = object.at("zones"),
                        .landmarks_text = object.at("landmarks"),
                        .assignments = {},
                        .ancestor_digests = object.at("ancestor_digests")};
  record.key_change_times_s = object.value("key_change_times_s", std::vector<IncidentTimeS>());
  record.fingerprint = object.value("fingerprint", "");
  if (const Json& terrain = object.at("terrain"); !terrain.is_null()) {
    record.terrain = std::make_shared<ElevationGrid>(decode_grid(terrain));
  }
  for (const Json& assignment : object.at("assignments")) {
    record.assignments.push_back(decode_assignment(assignment));
  }
  return record;
}

}  // namespace ridgeline
