#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <set>

#include "scenario/fault_table.hpp"
#include "scenario/generator/generator.hpp"
#include "scenario/number_keys.hpp"
#include "scenario/scenario.hpp"
#include "scenario/table_reader.hpp"

namespace ridgeline {
namespace {

constexpr auto max_seed = static_cast<double>(std::numeric_limits<std::int64_t>::max());

/// Returns the file that `key` names, relative to the scenario file's directory, or an empty path.
/// Adds the file to `scenario.input_paths`.
std::filesystem::path find_path(TableReader& table, std::string_view key, Scenario& scenario) {
  const auto name = table.find_string(key);
  if (!name) {
    return {};
  }
  std::filesystem::path path = scenario.path.parent_path() / *name;
  std::error_code error;
  if (!std::filesystem::exists(std::filesystem::status(path, error))) {
    table.throw_key_error(key, fmt::format("cannot read {}: {}", path.string(), error.message()));
  }
  scenario.input_paths.push_back(path);
  return path;
}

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

void read_terrain_grid(TableReader& table, Scenario& scenario) {
  constexpr ValueRange projected_range_m{-1e8, 1e8};
  Vector2 origin_m;
  table.read_number("origin_x_m", origin_m.east, projected_range_m);
  table.read_number("origin_y_m", origin_m.north, projected_range_m);
  const std::filesystem::path path = find_path(table, "grid", scenario);
  table.reject_unknown_keys();
  table.require_key("grid");
  scenario.terrain.grid = std::make_shared<ElevationGrid>(read_elevation_grid(path, origin_m));
}

void read_parameter_table(TableReader& table, std::string_view name, Scenario& scenario) {
  visit_number_keys(scenario, name, [&](std::string_view key, auto& member, ValueRange range) {
    table.read_number(key, member, range);
  });
  if (name == "radio") {
    read_power_levels(table, scenario.radio);
    table.read_boolean("late_capture", scenario.radio.late_capture);
  } else if (name == "terrain") {
    read_terrain_grid(table, scenario);
  }
  table.reject_unknown_keys();
  if (name == "motion" && scenario.motion.vehicle_speed_mps < scenario.motion.foot_speed_mps) {
    table.throw_key_error("vehicle_speed_mps", fmt::format("must be at least foot_speed_mps = {}",
                                                           scenario.motion.foot_speed_mps));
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

void read_movement(TableReader& root, Scenario& scenario) {
  const std::filesystem::path tracks_path = find_path(root, "tracks", scenario);
  auto generator_table = root.find_table("generator");
  if (tracks_path.empty() != generator_table.has_value()) {
    root.throw_key_error("tracks", "a scenario needs exactly one of tracks and [generator]");
  }
  if (generator_table) {
    generate_movement(read_generator_settings(*generator_table, scenario.duration_s), scenario);
  } else {
    scenario.tracks = std::make_shared<Tracks>(read_tracks(tracks_path, scenario.motion));
  }
}

/// Refuses a grid that does not cover the tracks, which usually means a misplaced origin.
void check_terrain_coverage(TableReader& root, const Scenario& scenario) {
  const ElevationGrid& grid = *scenario.terrain.grid;
  const Vector2 size_m =
      Vector2{static_cast<double>(grid.column_count), static_cast<double>(grid.row_count)} *
      grid.cell_size_m;
  const Vector2 low_m = grid.southwest_m - Vector2{0.5, 0.5} * grid.cell_size_m;
  const Vector2 high_m = low_m + size_m;
  for (std::size_t radio_id = 0; radio_id < scenario.tracks->size(); ++radio_id) {
    const Track& track = (*scenario.tracks)[radio_id];
    for (std::size_t index = 0; index < track.get_row_count(); ++index) {
      const auto [time_s, position_m, is_aboard] = track.get_row(index);
      if (position_m.east < low_m.east || position_m.east > high_m.east ||
          position_m.north < low_m.north || position_m.north > high_m.north) {
        const Vector2 center_m = low_m + size_m / 2;
        root.throw_key_error(
            "terrain",
            fmt::format("radio {} is at ({}, {}) at time_s = {}, outside the grid from ({}, {}) to "
                        "({}, {}); to center the grid, add {} to origin_x_m and {} to origin_y_m",
                        radio_id, position_m.east, position_m.north, time_s, low_m.east,
                        low_m.north, high_m.east, high_m.north, center_m.east, center_m.north));
      }
    }
  }
}

Scenario read_settings(TableReader& root, const std::filesystem::path& path) {
  Scenario scenario;
  scenario.path = path;
  scenario.input_paths = {path};
  root.read_number("seed", scenario.seed, {0, max_seed});
  root.read_number("duration_s", scenario.duration_s, {1, max_duration_s});
  for (const std::string_view name : parameter_table_names) {
    if (auto table = root.find_table(name)) {
      read_parameter_table(*table, name, scenario);
    }
  }
  if (auto table = root.find_table("protocol")) {
    scenario.protocol_settings = read_protocol_settings(*table);
  }
  for (const std::string_view key : {"tracks", "generator", "roster", "fault"}) {
    root.find_node(key);
  }
  root.reject_unknown_keys();
  root.require_key("duration_s");
  return scenario;
}

void read_roster_file(TableReader& root, Scenario& scenario) {
  scenario.roster.resize(scenario.get_radio_count());
  if (const std::filesystem::path path = find_path(root, "roster", scenario); !path.empty()) {
    scenario.roster = read_roster(path, scenario.get_radio_count());
  }
}

}  // namespace

Scenario load_scenario_without_tracks(const std::filesystem::path& path,
                                      const std::vector<std::string>& overrides,
                                      std::uint32_t radio_count) {
  const toml::table document = parse_toml_file(path.string(), overrides);
  TableReader root(document, "");
  Scenario scenario = read_settings(root, path);
  scenario.tracks = std::make_shared<Tracks>(radio_count);
  read_roster_file(root, scenario);
  return scenario;
}

Scenario load_scenario(const std::filesystem::path& path,
                       const std::vector<std::string>& overrides) {
  const toml::table document = parse_toml_file(path.string(), overrides);
  TableReader root(document, "");
  Scenario scenario = read_settings(root, path);
  read_movement(root, scenario);
  for (TableReader& table : root.find_tables("fault")) {
    scenario.faults.push_back(read_fault(table, scenario.get_radio_count()));
  }
  read_roster_file(root, scenario);
  if (scenario.terrain.grid) {
    check_terrain_coverage(root, scenario);
  }
  return scenario;
}

}  // namespace ridgeline
