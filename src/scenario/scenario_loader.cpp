#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <set>

#include "scenario/contract_table.hpp"
#include "scenario/fault_table.hpp"
#include "scenario/generator/generator.hpp"
#include "scenario/hardware_keys.hpp"
#include "scenario/incident/incident_movement.hpp"
#include "scenario/input_path.hpp"
#include "scenario/key_change_table.hpp"
#include "scenario/landmarks.hpp"
#include "scenario/link_budget.hpp"
#include "scenario/number_keys.hpp"
#include "scenario/order_table.hpp"
#include "scenario/repeater_table.hpp"
#include "scenario/scenario.hpp"
#include "scenario/scenario_copy.hpp"
#include "scenario/table_reader.hpp"
#include "scenario/terrain_table.hpp"
#include "scenario/zone_table.hpp"

namespace ridgeline {
namespace {

constexpr auto max_seed = static_cast<double>(std::numeric_limits<std::int64_t>::max());

void read_power_levels(TableReader& table, RadioParameters& radio) {
  if (const auto numbers = table.find_numbers("tx_power_dbm", {-100, 60}, false)) {
    const std::set<double, std::greater<>> levels(numbers->begin(), numbers->end());
    if (levels.size() > max_power_level_count) {
      table.throw_key_error("tx_power_dbm",
                            fmt::format("expected at most {} levels", max_power_level_count));
    }
    radio.tx_power_dbm = {};
    std::copy(levels.begin(), levels.end(), radio.tx_power_dbm.begin());
    radio.power_level_count = static_cast<std::uint32_t>(levels.size());
  }
  if (radio.tx_power_dbm[0] <= radio.sensitivity_dbm) {
    table.throw_key_error(
        "tx_power_dbm",
        fmt::format("the highest level must exceed sensitivity_dbm = {}", radio.sensitivity_dbm));
  }
}

void read_parameter_table(TableReader& table, std::string_view name, Scenario& scenario) {
  const auto read_key = [&](std::string_view key, auto& member, ValueRange range) {
    table.read_number(key, member, range);
  };
  visit_number_keys(scenario, name, read_key);
  visit_optional_number_keys(scenario, name, read_key);
  if (name == "radio") {
    resolve_modulation(table, scenario);
    read_power_levels(table, scenario.radio);
    table.read_boolean("late_capture", scenario.radio.late_capture);
  } else if (name == "channel") {
    table.read_boolean("mid_frame_fades", scenario.channel.mid_frame_fades);
  } else if (name == "terrain") {
    table.read_choice("model", scenario.terrain.model, terrain_model_names);
    for (const std::string_view key : grid_keys) {
      table.find_node(key);
    }
    table.find_node("generator");
  }
  table.reject_unknown_keys();
  if (name == "motion" && scenario.motion.vehicle_speed_mps < scenario.motion.foot_speed_mps) {
    table.throw_key_error("vehicle_speed_mps", fmt::format("must be at least foot_speed_mps = {}",
                                                           scenario.motion.foot_speed_mps));
  }
}

void apply_default_range(TableReader& root, Scenario& scenario) {
  auto channel_table = root.find_table("channel");
  if (!channel_table || channel_table->find_node("range_m") == nullptr) {
    scenario.channel.range_m = derive_range_m(scenario);
  }
}

ProtocolSetting read_protocol_setting(TableReader& table, const std::string& key,
                                      const std::string& name) {
  constexpr double max_magnitude = 1e15;
  ProtocolSetting setting{name, 0, table.get_location(key)};
  if (const auto* flag = table.find_node(key)->as_boolean()) {
    setting.value = flag->get() ? 1 : 0;
  } else {
    table.read_number(key, setting.value, {-max_magnitude, max_magnitude});
  }
  return setting;
}

/// A key of a subtable such as `[protocol.flood]` gets the name `flood.key`.
std::vector<ProtocolSetting> read_protocol_settings(TableReader& table) {
  std::vector<ProtocolSetting> settings;
  for (const std::string& key : table.get_keys()) {
    if (!table.find_node(key)->is_table()) {
      settings.push_back(read_protocol_setting(table, key, key));
    } else if (auto subtable = table.find_table(key)) {
      for (const std::string& subkey : subtable->get_keys()) {
        settings.push_back(
            read_protocol_setting(*subtable, subkey, fmt::format("{}.{}", key, subkey)));
      }
    }
  }
  return settings;
}

bool has_origin(TableReader& root) { return root.find_node("origin") != nullptr; }

void read_movement(TableReader& root, Scenario& scenario) {
  const std::filesystem::path tracks_path = find_input_path(root, "tracks", scenario);
  auto generator_table = root.find_table("generator");
  auto incident_table = root.find_table("incident");
  const std::array sources = {!tracks_path.empty(), generator_table.has_value(),
                              incident_table.has_value()};
  if (std::ranges::count(sources, true) != 1) {
    root.throw_key_error("tracks",
                         "a scenario needs exactly one of tracks, [generator] and [incident]");
  }
  if (incident_table) {
    generate_incident_movement(read_incident(*incident_table, has_origin(root), scenario),
                               scenario);
  } else if (generator_table) {
    generate_movement(read_generator_settings(*generator_table, scenario.duration_s), scenario);
  } else {
    scenario.tracks = std::make_shared<Tracks>(read_tracks(tracks_path, scenario.motion));
  }
}

/// `read_grid` is `read_link_grid` or `read_map_grid`.
void read_terrain_grid(TableReader& root, Scenario& scenario, decltype(read_link_grid)& read_grid) {
  auto table = root.find_table("terrain");
  if (!table) {
    return;
  }
  if (auto generator_table = table->find_table("generator")) {
    scenario.terrain.grid =
        std::make_shared<ElevationGrid>(generate_grid(*table, *generator_table, *scenario.tracks));
  } else {
    table->require_key("grid");
    const std::filesystem::path path = find_input_path(*table, "grid", scenario);
    scenario.terrain.grid = std::make_shared<ElevationGrid>(read_grid(*table, path, scenario));
  }
}

Scenario read_settings(TableReader& root, const std::filesystem::path& path) {
  Scenario scenario = read_hardware_defaults(root);
  scenario.path = path;
  scenario.input_paths = {path};
  root.read_number("seed", scenario.seed, {0, max_seed});
  if (const toml::node* node = root.find_node("duration_s")) {
    if (const std::string error = find_duration_error(node->value_or(0.0)); !error.empty()) {
      root.throw_key_error("duration_s", error);
    }
  }
  root.read_number("duration_s", scenario.duration_s, {1, max_duration_s});
  for (const std::string_view name : parameter_table_names) {
    if (auto table = root.find_table(name)) {
      read_parameter_table(*table, name, scenario);
    }
  }
  check_region_rules(root, scenario);
  apply_default_range(root, scenario);
  if (auto table = root.find_table("contract")) {
    scenario.contract = read_contract(*table);
  }
  if (auto table = root.find_table("protocol")) {
    scenario.protocol_settings = read_protocol_settings(*table);
  }
  for (const std::string_view key :
       {"tracks", "generator", "incident", "roster", "fault", "repeater", "command_post", "zone",
        "landmarks", "command", "order", "key_change"}) {
    root.find_node(key);
  }
  root.reject_unknown_keys();
  root.require_key("duration_s");
  return scenario;
}

void read_roster_file(TableReader& root, Scenario& scenario) {
  scenario.roster.resize(scenario.get_radio_count());
  if (const std::filesystem::path path = find_input_path(root, "roster", scenario); !path.empty()) {
    scenario.roster = read_roster(path, scenario.get_radio_count(), scenario.warnings);
  }
}

void read_command_post(TableReader& root, Scenario& scenario) {
  if (root.find_node("command_post") != nullptr) {
    root.read_number("command_post", scenario.command_post.emplace(),
                     {0, scenario.get_radio_count() - 1.0});
  }
}

}  // namespace

Scenario load_scenario_without_tracks(const std::filesystem::path& path,
                                      const std::vector<std::string>& overrides,
                                      std::uint32_t radio_count,
                                      const std::filesystem::path& copy_path) {
  const toml::table document =
      parse_toml_file((copy_path.empty() ? path : copy_path).string(), overrides);
  TableReader root(document, "");
  Scenario scenario = read_settings(root, path);
  refuse_key_changes(root);
  if (auto table = root.find_table("incident"); table && !has_origin(root)) {
    // The default origin depends on the incident's files.
    read_incident(*table, false, scenario);
  } else if (table) {
    read_incident_landmarks(*table, scenario);
  }
  read_landmarks(root, scenario);
  read_zones(root, scenario);
  const std::vector<Repeater> repeaters = read_repeaters(root, scenario);
  if (!repeaters.empty() && repeaters.size() >= radio_count) {
    root.throw_key_error("repeater", fmt::format("the radio count {} must include the people and "
                                                 "the {} repeaters",
                                                 radio_count, repeaters.size()));
  }
  scenario.tracks = std::make_shared<Tracks>(radio_count - repeaters.size());
  scenario.roster.resize(scenario.get_radio_count());
  if (copy_path.empty()) {
    read_roster_file(root, scenario);
  }
  append_repeaters(scenario, repeaters);
  read_command_post(root, scenario);
  read_command_model(root, scenario);
  if (copy_path.empty()) {
    read_terrain_grid(root, scenario, read_map_grid);
  } else if (root.find_table("terrain")) {
    scenario.terrain.grid = std::make_shared<ElevationGrid>(read_grid_copy(copy_path));
  }
  return scenario;
}

Incident load_incident(const std::filesystem::path& path, const std::vector<std::string>& overrides,
                       std::optional<GeodeticPosition> default_origin, Scenario& scenario) {
  const toml::table document = parse_toml_file(path.string(), overrides);
  TableReader root(document, "");
  scenario = read_settings(root, path);
  refuse_key_changes(root);
  auto table = root.find_table("incident");
  if (!table) {
    root.throw_key_error("incident", "provisioning needs this table, which names the crew table");
  }
  for (const std::string_view key : {"roster", "command_post", "command"}) {
    if (root.find_node(key) != nullptr) {
      root.throw_key_error(key, "provisioning assigns the radio numbers; remove this key");
    }
  }
  if (default_origin && !has_origin(root)) {
    scenario.origin = *default_origin;
  }
  Incident incident = read_incident(*table, has_origin(root) || default_origin, scenario,
                                    CrewColumns::provisioning);
  read_landmarks(root, scenario);
  read_zones(root, scenario);
  scenario.repeaters = read_repeaters(root, scenario);
  scenario.tracks = std::make_shared<Tracks>();
  read_terrain_grid(root, scenario, read_map_grid);
  return incident;
}

Scenario parse_scenario_settings(std::string_view text, const std::filesystem::path& path) {
  const toml::table document = toml::parse(text, path.string());
  TableReader root(document, "");
  Scenario scenario = read_settings(root, path);
  scenario.repeaters = read_repeaters(root, scenario);
  return scenario;
}

Scenario load_scenario(const std::filesystem::path& path,
                       const std::vector<std::string>& overrides) {
  const toml::table document = parse_toml_file(path.string(), overrides);
  TableReader root(document, "");
  Scenario scenario = read_settings(root, path);
  read_movement(root, scenario);
  read_landmarks(root, scenario);
  read_zones(root, scenario);
  read_roster_file(root, scenario);
  append_repeaters(scenario, read_repeaters(root, scenario));
  read_command_post(root, scenario);
  read_command_model(root, scenario);
  for (TableReader& table : root.find_tables("fault")) {
    read_fault(table, scenario.get_radio_count(), scenario.duration_s, scenario.faults);
  }
  scenario.key_changes = read_key_changes(root, scenario.get_radio_count());
  read_orders(root, scenario);
  read_terrain_grid(root, scenario, read_link_grid);
  return scenario;
}

}  // namespace ridgeline
