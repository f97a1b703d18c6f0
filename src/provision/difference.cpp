#include "provision/difference.hpp"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <map>
#include <sstream>

#include "scenario/utc_time.hpp"

namespace ridgeline {
namespace {

using SettingValues = std::map<std::string, std::string>;

/// Returns the values of `scenario` by dotted key.
SettingValues list_settings(Scenario scenario) {
  scenario.terrain.grid = nullptr;
  scenario.command_post.reset();
  scenario.repeaters.clear();
  const toml::table document = toml::parse(format_scenario(scenario, false));
  SettingValues values;
  std::vector<std::pair<std::string, const toml::table*>> tables = {{"", &document}};
  while (!tables.empty()) {
    const auto [prefix, table] = tables.back();
    tables.pop_back();
    for (const auto& [key, node] : *table) {
      const std::string name = prefix + std::string(key.str());
      if (node.is_table()) {
        tables.emplace_back(name + '.', node.as_table());
      } else if (node.is_floating_point()) {
        values[name] = fmt::to_string(node.value_or(0.0));
      } else {
        values[name] = (std::ostringstream() << toml::node_view(node)).str();
      }
    }
  }
  return values;
}

std::string describe_entry_change(const RosterEntry& previous, const RosterEntry& next) {
  if (previous.duty == Duty::spare) {
    const bool is_numbered = next.name == next.crew || next.name.starts_with(next.crew + " #");
    return fmt::format("issued{}{}", is_numbered ? "" : " to " + next.name,
                       next.duty == Duty::on_shift ? "" : ", " + describe_duty(next.duty));
  }
  std::vector<std::string> changes;
  const auto compare = [&](std::string_view field, std::string_view before,
                           std::string_view after) {
    if (before != after) {
      changes.push_back(fmt::format(R"({} "{}" -> "{}")", field, before, after));
    }
  };
  compare("status", describe_duty(previous.duty), describe_duty(next.duty));
  compare(previous.crew == next.crew ? "name" : "crew",
          previous.crew == next.crew ? previous.name : previous.crew,
          previous.crew == next.crew ? next.name : next.crew);
  compare("division", previous.division, next.division);
  compare("kind", get_kind_name(previous.kind), get_kind_name(next.kind));
  if (previous.surveyed_position != next.surveyed_position) {
    changes.emplace_back("another surveyed position");
  }
  return fmt::to_string(fmt::join(changes, ", "));
}

std::vector<std::string> list_roster_changes(const Roster& previous, const Roster& next) {
  std::vector<std::string> changes;
  for (std::size_t radio_id = 0; radio_id < next.size(); ++radio_id) {
    const RosterEntry& entry = next[radio_id];
    changes.push_back(
        previous[radio_id] == entry
            ? ""
            : fmt::format("{}: {}", entry.crew, describe_entry_change(previous[radio_id], entry)));
  }
  std::vector<std::string> lines;
  for (std::size_t begin = 0, end = 0; begin < changes.size(); begin = end) {
    while (end < changes.size() && changes[end] == changes[begin]) {
      ++end;
    }
    if (!changes[begin].empty()) {
      lines.push_back(end == begin + 1
                          ? fmt::format("radio {}, {}", begin, changes[begin])
                          : fmt::format("radios {}-{}, {}", begin, end - 1, changes[begin]));
    }
  }
  return lines;
}

}  // namespace

std::vector<std::string> list_setting_changes(const Scenario& previous, const Scenario& next) {
  SettingValues previous_values = list_settings(previous);
  SettingValues next_values = list_settings(next);
  for (const auto& [key, value] : previous_values) {
    next_values.try_emplace(key, "default");
  }
  std::vector<std::string> changes;
  for (const auto& [key, value] : next_values) {
    if (const std::string& previous_value =
            previous_values.try_emplace(key, "default").first->second;
        previous_value != value) {
      changes.push_back(fmt::format("{}: {} -> {}", key, previous_value, value));
    }
  }
  return changes;
}

std::vector<std::string> list_changes(const IncidentRecord& previous, const IncidentRecord& next) {
  const Scenario previous_scenario = make_scenario(previous, {});
  const Scenario next_scenario = make_scenario(next, {});
  std::vector<std::string> lines =
      list_roster_changes(previous_scenario.roster, next_scenario.roster);
  std::vector<std::string> restart_changes = list_setting_changes(previous_scenario, next_scenario);
  for (std::size_t radio_id = previous_scenario.get_person_count();
       radio_id < next.assignments.size(); ++radio_id) {
    if (*previous_scenario.find_repeater(radio_id) != *next_scenario.find_repeater(radio_id)) {
      restart_changes.push_back(fmt::format("radio {}: other repeater settings", radio_id));
    }
  }
  for (std::size_t radio_id = 0; radio_id < next.assignments.size(); ++radio_id) {
    const Assignment& assignment = next.assignments[radio_id];
    if (const Assignment& before = previous.assignments[radio_id];
        assignment.command_index != before.command_index) {
      (before.holder_type == HolderType::none ? lines : restart_changes)
          .push_back(fmt::format("radio {}, {}: {} the command role", radio_id,
                                 assignment.entry.name,
                                 assignment.command_index ? "has" : "loses"));
    }
  }
  const auto get_elevations_m = [](const IncidentRecord& record) {
    return record.terrain ? record.terrain->elevations_m : std::vector<float>();
  };
  if (get_elevations_m(previous) != get_elevations_m(next)) {
    restart_changes.emplace_back("another terrain grid");
  }
  if (previous.zones_text != next.zones_text) {
    restart_changes.emplace_back("other zones");
  }
  if (previous.landmarks_text != next.landmarks_text) {
    restart_changes.emplace_back("another perimeter or other points");
  }
  const auto add_key_changes = [&](const IncidentRecord& record, const IncidentRecord& other,
                                   std::string_view result) {
    for (const IncidentTimeS time_s : record.key_change_times_s) {
      if (std::ranges::count(other.key_change_times_s, time_s) == 0) {
        lines.push_back(fmt::format("key change at {}: {}",
                                    format_utc_second(record.start_unix_s + time_s), result));
      }
    }
  };
  add_key_changes(previous, next, "cancelled; give each radio that has it its new bundle");
  add_key_changes(next, previous, "scheduled; give each radio its new bundle before then");
  for (const std::string& change : restart_changes) {
    lines.push_back(change + " (applies at a radio's next start)");
  }
  return lines;
}

}  // namespace ridgeline
