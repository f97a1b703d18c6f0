#include "scenario/terrain_table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "scenario/generator/ridges.hpp"
#include "scenario/geodata_client.hpp"
#include "scenario/input_error.hpp"

namespace ridgeline {
namespace {

/// Terrain is kept this far around the tracks, for the report's map and for lifted radios.
constexpr double track_margin_m = 5000;
/// Farther from any cell with data, a filled elevation says little about the ground.
constexpr double max_void_distance_m = 250;
/// Local coordinates beyond this are probably projected ones.
constexpr double max_plausible_local_coordinate_m = 200'000;

std::optional<Vector2> read_origin_m(TableReader& table) {
  if (table.find_node("origin_x_m") == nullptr && table.find_node("origin_y_m") == nullptr) {
    return std::nullopt;
  }
  constexpr ValueRange projected_range_m{-1e8, 1e8};
  Vector2 origin_m;
  table.read_number("origin_x_m", origin_m.east, projected_range_m);
  table.read_number("origin_y_m", origin_m.north, projected_range_m);
  return origin_m;
}

GridResponse read_grid(TableReader& table, const std::filesystem::path& path, Scenario& scenario,
                       Bounds bounds, std::size_t max_cell_count) {
  GridRequest request{.path = path,
                      .crs = table.find_string("crs").value_or(""),
                      .elevation_unit = table.find_string("elevation_unit").value_or(""),
                      .origin = scenario.origin,
                      .origin_m = read_origin_m(table),
                      .bounds = bounds,
                      .max_cell_count = max_cell_count};
  GridResponse response;
  try {
    response = run_grid_reader(request, scenario.input_paths);
  } catch (const InputError& error) {
    table.throw_key_error("grid", error.what());
  }
  const auto has_data = [](float elevation_m) { return !std::isnan(elevation_m); };
  if (!std::ranges::all_of(response.grid.elevations_m, has_data)) {
    std::ranges::transform(response.grid.elevations_m,
                           std::back_inserter(response.grid.outline_flags), has_data);
  }
  if (!response.grid.fill_missing_cells()) {
    table.throw_key_error("grid", fmt::format("{}: every cell is without data", path.string()));
  }
  return response;
}

/// Returns an error message if the grid was read as local meters but has the coordinates of a
/// projection, and otherwise an empty string.
std::string find_crs_error(TableReader& table, const std::filesystem::path& path,
                           const GridResponse& response) {
  const Vector2 file_corner_m =
      response.grid.southwest_m + read_origin_m(table).value_or(Vector2{});
  if (!response.coverage.empty() || !table.find_string("crs").value_or("").empty() ||
      get_length(file_corner_m) <= max_plausible_local_coordinate_m) {
    return {};
  }
  return fmt::format(
      "{}: {} states no coordinate system, but starts at ({:.0f}, {:.0f}) like a projected grid, "
      "which local meters would misplace; set terrain.crs to its EPSG code, or to \"local\"",
      table.get_location("grid"), path.string(), file_corner_m.east, file_corner_m.north);
}

template <typename Visitor>
void visit_track_rows(const Tracks& tracks, Visitor visit) {
  for (std::size_t radio_id = 0; radio_id < tracks.size(); ++radio_id) {
    for (std::size_t index = 0; index < tracks[radio_id].get_row_count(); ++index) {
      visit(radio_id, tracks[radio_id].get_row(index));
    }
  }
}

/// Returns the cell that is nearest to `position_m`.
std::size_t find_cell(const ElevationGrid& grid, Vector2 position_m) {
  const auto find_index = [](double offset_m, double cell_size_m, std::size_t count) {
    return std::min(static_cast<std::size_t>(std::max(0.0, offset_m / cell_size_m)), count - 1);
  };
  const Vector2 offset_m = position_m - grid.get_bounds().low;
  return find_index(offset_m.north, grid.cell_size_m.north, grid.row_count) * grid.column_count +
         find_index(offset_m.east, grid.cell_size_m.east, grid.column_count);
}

bool is_covered(const GridResponse& response, const Bounds& bounds, Vector2 position_m) {
  if (!bounds.contains(position_m) || response.coverage.empty()) {
    return bounds.contains(position_m);
  }
  return response.coverage[find_cell(response.grid, position_m)] != 0;
}

/// True if the file has an elevation at `position_m`, or within `max_void_distance_m` along an
/// axis.
bool is_near_data(const ElevationGrid& grid, Vector2 position_m) {
  const double cell_size_m = std::min(grid.cell_size_m.east, grid.cell_size_m.north);
  const auto step_count = static_cast<int>(std::ceil(max_void_distance_m / cell_size_m));
  for (int step = 0; step <= step_count; ++step) {
    for (const Vector2 direction : {Vector2{1, 0}, {-1, 0}, {0, 1}, {0, -1}}) {
      if (grid.is_within_outline(find_cell(grid, position_m + direction * (step * cell_size_m)))) {
        return true;
      }
    }
  }
  return false;
}

std::string describe_radio(const Scenario& scenario, std::size_t radio_id) {
  const Repeater* repeater = scenario.find_repeater(radio_id);
  return repeater != nullptr ? fmt::format("repeater \"{}\"", repeater->name)
                             : fmt::format("radio {}", radio_id);
}

std::string describe_remedy(const GridResponse& response) {
  if (!response.coverage.empty()) {
    return "; check [origin], or join adjacent tiles with gdalbuildvrt";
  }
  const auto [low_m, high_m] = response.grid.get_bounds();
  const Vector2 center_m = (low_m + high_m) / 2;
  return fmt::format(
      " from ({}, {}) to ({}, {}); set terrain.crs if the grid has a coordinate system, or else, "
      "to center the grid, add {} to origin_x_m and {} to origin_y_m",
      low_m.east, low_m.north, high_m.east, high_m.north, center_m.east, center_m.north);
}

}  // namespace

ElevationGrid read_link_grid(TableReader& table, const std::filesystem::path& path,
                             Scenario& scenario) {
  const Bounds track_bounds = get_track_bounds(*scenario.tracks);
  GridResponse response =
      read_grid(table, path, scenario, track_bounds.expand(track_margin_m), max_grid_cell_count);
  if (const std::string error = find_crs_error(table, path, response); !error.empty()) {
    throw MissingCrsError(error);
  }
  const Bounds grid_bounds = response.grid.get_bounds();
  visit_track_rows(*scenario.tracks, [&](std::size_t radio_id, const auto& row) {
    if (!is_covered(response, grid_bounds, row.position_m)) {
      table.throw_key_error(
          "grid", fmt::format("{} is at ({}, {}) at time_s = {}, outside the grid{}",
                              describe_radio(scenario, radio_id), row.position_m.east,
                              row.position_m.north, row.time_s, describe_remedy(response)));
    }
    if (!is_near_data(response.grid, row.position_m)) {
      table.throw_key_error(
          "grid",
          fmt::format("{} is at ({}, {}) at time_s = {}, where the grid has no data within {} "
                      "m; add the missing tile, or interpolate with gdal_fillnodata.py",
                      describe_radio(scenario, radio_id), row.position_m.east, row.position_m.north,
                      row.time_s, max_void_distance_m));
    }
  });
  return std::move(response.grid);
}

ElevationGrid read_map_grid(TableReader& table, const std::filesystem::path& path,
                            Scenario& scenario) {
  const Bounds incident_plane{{-max_coordinate_m, -max_coordinate_m},
                              {max_coordinate_m, max_coordinate_m}};
  constexpr std::size_t max_cell_count = max_map_grid_side * max_map_grid_side;
  try {
    GridResponse response = read_grid(table, path, scenario, incident_plane, max_cell_count);
    // Misplaced shading must not keep a radio from starting.
    if (std::string error = find_crs_error(table, path, response); !error.empty()) {
      scenario.warnings.push_back(std::move(error));
    }
    return std::move(response.grid);
  } catch (const InputError& error) {
    // Distant cells, which `read_link_grid` never reads, must not keep a radio from starting.
    GridResponse response =
        read_grid(table, path, scenario, Bounds{{}, {}}.expand(track_margin_m), max_cell_count);
    scenario.warnings.push_back(fmt::format("{}; the map is shaded only within {} m of the origin",
                                            error.what(), track_margin_m));
    return std::move(response.grid);
  }
}

ElevationGrid generate_grid(TableReader& table, TableReader& generator_table,
                            const Tracks& tracks) {
  for (const std::string_view key : grid_keys) {
    if (table.find_node(key) != nullptr) {
      table.throw_key_error(key, "cannot be combined with [terrain.generator]");
    }
  }
  const RidgeSettings settings = read_ridge_settings(generator_table);
  const auto [low_m, high_m] = get_track_bounds(tracks);
  const double min_size_m = 2 * std::max({-low_m.east, -low_m.north, high_m.east, high_m.north});
  if (settings.size_m < min_size_m) {
    generator_table.throw_key_error(
        "size_m", fmt::format("must be at least {} to cover the tracks", std::ceil(min_size_m)));
  }
  return generate_ridges(settings);
}

}  // namespace ridgeline
