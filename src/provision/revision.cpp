#include "provision/revision.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <ctime>
#include <map>

#include "baselines/registry.hpp"
#include "daemon/incident_info.hpp"
#include "daemon/key_change.hpp"
#include "link/messages.hpp"
#include "medium/time.hpp"
#include "protocol/platform/settings.hpp"
#include "provision/difference.hpp"
#include "provision/map_features.hpp"
#include "provision/number_assignment.hpp"
#include "scenario/capacity.hpp"
#include "scenario/incident/crew_staffing.hpp"
#include "scenario/incident/incident.hpp"
#include "scenario/input_error.hpp"

namespace ridgeline {
namespace {

bool is_large_roster(const Scenario& scenario, std::size_t radio_count) {
  Provisioning provisioning;
  provisioning.radio_count = static_cast<std::uint32_t>(radio_count);
  provisioning.radio = scenario.radio;
  return core::is_large_roster(provisioning);
}

/// Spares alone should not cause the longer round of a large roster; see journal/provisioning.md.
std::size_t select_spare_count(const Scenario& scenario, std::size_t holder_count) {
  constexpr std::size_t min_spare_count = 40;
  constexpr std::size_t max_measured_radio_count = 2000;
  const std::size_t max_spare_count =
      max_measured_radio_count - std::min(holder_count, max_measured_radio_count);
  std::size_t spare_count = std::max(min_spare_count, std::min(holder_count / 2, max_spare_count));
  if (!is_large_roster(scenario, holder_count + min_spare_count)) {
    while (is_large_roster(scenario, holder_count + spare_count)) {
      --spare_count;
    }
  }
  return std::min(spare_count, max_radio_count - std::min(holder_count, max_radio_count));
}

IncidentRecord make_first_record(const ProvisionRequest& request, const Incident& incident,
                                 Scenario& scenario) {
  std::size_t holder_count = 1 + scenario.repeaters.size();
  std::size_t running_count = 0;
  for (const Crew& crew : incident.crews) {
    holder_count += crew.duty == Duty::released ? 0 : crew.head_count;
    running_count += crew.duty == Duty::on_shift ? crew.head_count : 0;
  }
  check_channel_capacity(scenario.radio, running_count);
  const std::size_t spare_count =
      request.spare_count.value_or(select_spare_count(scenario, holder_count));
  if (holder_count + spare_count > max_radio_count) {
    throw InputError(fmt::format("{} radios and {} spares exceed the limit of {} numbers",
                                 holder_count, spare_count, max_radio_count));
  }
  if (is_large_roster(scenario, holder_count + spare_count) &&
      !is_large_roster(scenario, holder_count)) {
    scenario.warnings.push_back(
        fmt::format("with {} spares, the {} radios report at the longer interval of a large "
                    "roster, which can double their radii; fewer --spares avoid that",
                    spare_count, holder_count));
  }
  IncidentRecord record;
  record.start_unix_s = request.start_unix_s.value_or(std::time(nullptr) / 60 * 60);
  record.transmit_lead_ms = request.transmit_lead_ms.value_or(default_transmit_lead_ms);
  record.initial_spare_count = static_cast<std::uint32_t>(spare_count);
  record.assignments.resize(holder_count + spare_count);
  return record;
}

[[noreturn]] void throw_fixed_value_error(std::string_view change) {
  throw InputError(
      fmt::format("{}: all radios share this value, so it is fixed for the incident; restore it, "
                  "or provision a "
                  "new incident in another --output",
                  change));
}

void check_fixed_options(const ProvisionRequest& request, const IncidentRecord& record) {
  if (request.start_unix_s.value_or(record.start_unix_s) != record.start_unix_s) {
    throw_fixed_value_error("--incident-start is not " +
                            format_utc_time(record.start_unix_s * 1000));
  }
  if (request.spare_count.value_or(record.initial_spare_count) != record.initial_spare_count) {
    throw_fixed_value_error(fmt::format("--spares is not {}", record.initial_spare_count));
  }
  if (request.transmit_lead_ms.value_or(record.transmit_lead_ms) != record.transmit_lead_ms) {
    throw_fixed_value_error(fmt::format("--transmit-lead-ms is not {}", record.transmit_lead_ms));
  }
}

void check_fixed_settings(const Scenario& previous, const Scenario& next) {
  for (const std::string& change : list_setting_changes(previous, next)) {
    for (const std::string_view prefix : {"origin.", "radio.", "gnss.", "motion.", "protocol."}) {
      if (change.starts_with(prefix)) {
        throw_fixed_value_error(change);
      }
    }
  }
}

/// Returns a repeater for each number that one has ever had, in their order. They are the last
/// ones.
std::vector<Repeater> list_numbered_repeaters(const std::vector<Assignment>& assignments,
                                              const std::vector<Repeater>& previous,
                                              const std::vector<Repeater>& listed) {
  std::vector<Repeater> repeaters;
  for (std::size_t radio_id = 0; radio_id < assignments.size(); ++radio_id) {
    const Assignment& assignment = assignments[radio_id];
    if (assignment.holder_type == HolderType::repeater) {
      repeaters.push_back(assignment.entry.duty == Duty::on_shift
                              ? *std::ranges::find(listed, assignment.entry.name, &Repeater::name)
                              : previous.at(previous.size() - (assignments.size() - radio_id)));
    }
  }
  return repeaters;
}

std::shared_ptr<const ElevationGrid> make_rounded_grid(const ElevationGrid& grid) {
  const auto map_grid = std::make_shared<ElevationGrid>(make_map_grid(grid));
  for (float& elevation_m : map_grid->elevations_m) {
    elevation_m = std::round(elevation_m);
  }
  return map_grid;
}

Tracks make_stationary_tracks(const std::vector<Assignment>& assignments,
                              const Incident& incident) {
  std::map<std::string, Vector2> locations_m;
  for (const Crew& crew : incident.crews) {
    locations_m[make_identity_key(crew.name)] = crew.location_m;
  }
  Tracks tracks;
  for (const Assignment& assignment : assignments) {
    if (assignment.holder_type != HolderType::repeater) {
      const bool is_listed =
          assignment.holder_type == HolderType::crew && locations_m.contains(assignment.group_key);
      // A spiral keeps the radios of one location a few meters apart.
      const auto radio_id = static_cast<double>(tracks.size());
      const Vector2 offset_m =
          Vector2{std::cos(2.4 * radio_id), std::sin(2.4 * radio_id)} * (2 * std::sqrt(radio_id));
      tracks.emplace_back().append_row(
          {0,
           (is_listed ? locations_m.at(assignment.group_key) : incident.command_post_m) + offset_m,
           false});
    }
  }
  return tracks;
}

void update_key_changes(const ProvisionRequest& request, IncidentTimeS duration_s,
                        IncidentRecord& record) {
  std::vector<IncidentTimeS>& times_s = record.key_change_times_s;
  const std::int64_t now_unix_s = std::time(nullptr);
  if (request.cancels_key_change) {
    if (times_s.empty() || record.start_unix_s + times_s.back() <= now_unix_s) {
      throw InputError("--cancel-key-change: no key change lies in the future");
    }
    times_s.pop_back();
  }
  if (!request.key_change_unix_s ||
      std::ranges::count(times_s, *request.key_change_unix_s - record.start_unix_s) > 0) {
    return;
  }
  const std::int64_t unix_s = *request.key_change_unix_s;
  if (unix_s <= now_unix_s) {
    throw InputError(fmt::format(
        "--key-change-at {} has passed, so each radio would leave the mesh when it gets its "
        "bundle; it is now {}",
        format_utc_second(unix_s), format_utc_second(now_unix_s)));
  }
  append_key_change_time(times_s, unix_s, record.start_unix_s, duration_s);
}

}  // namespace

Revision make_revision(const ProvisionRequest& request,
                       const std::optional<IncidentRecord>& previous) {
  const Scenario previous_scenario =
      previous ? parse_record_settings(*previous, "the previous revision") : Scenario{};
  std::vector<std::string> overrides = request.overrides;
  overrides.push_back(fmt::format(
      "duration_s={}",
      request.duration_s.value_or(previous ? previous_scenario.duration_s : max_duration_s)));
  Scenario scenario;
  // The default origin would follow the perimeter as the fire grows.
  const Incident incident =
      load_incident(request.incident_path, overrides,
                    previous ? std::optional(previous_scenario.origin) : std::nullopt, scenario);

  IncidentRecord record = previous ? *previous : make_first_record(request, incident, scenario);
  check_fixed_options(request, record);
  update_key_changes(request, scenario.duration_s, record);
  for (const std::size_t radio_id : request.retired_radio_ids) {
    retire_number(record.assignments, radio_id);
  }
  apply_renamings(record.assignments, request.renamings, incident.crews, scenario.repeaters);
  assign_numbers(record.assignments,
                 LocalProjection(scenario.origin).to_geodetic(incident.command_post_m),
                 incident.crews, scenario.repeaters);
  assign_command_roles(record.assignments, incident.command_role_names);
  scenario.repeaters =
      list_numbered_repeaters(record.assignments, previous_scenario.repeaters, scenario.repeaters);
  const auto grid = std::exchange(scenario.terrain.grid, nullptr);
  record.terrain = grid ? make_rounded_grid(*grid) : nullptr;
  record.zones_text = encode_zones(scenario.zones);
  record.landmarks_text = encode_landmarks(scenario.landmarks);
  record.scenario_text = format_scenario(scenario, false);

  const Scenario radio_scenario = make_scenario(record, request.incident_path);
  if (previous) {
    check_fixed_settings(previous_scenario, radio_scenario);
  } else {
    record.settings_digest = compute_keyed_digest(
        {}, fmt::format("{} {} {} {}", record.start_unix_s, record.transmit_lead_ms,
                        record.assignments.size(), record.scenario_text));
  }
  Protocol(default_protocol_name, scenario.protocol_settings)
      .check_scenario(radio_scenario, to_microseconds(record.transmit_lead_ms / 1000));
  if (const std::int64_t end_unix_s = record.start_unix_s + scenario.duration_s;
      end_unix_s < std::time(nullptr)) {
    scenario.warnings.push_back(
        fmt::format("the incident ended at {}, so its radios refuse the present GNSS time",
                    format_utc_time(end_unix_s * 1000)));
  }
  Tracks tracks = make_stationary_tracks(record.assignments, incident);
  return {std::move(record), std::move(tracks), std::move(scenario.warnings)};
}

}  // namespace ridgeline
