#include "scenario/terrain.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <queue>

namespace ridgeline {

Vector2 ElevationGrid::get_center_m(std::size_t cell) const {
  const std::size_t row = cell / column_count;
  return southwest_m + Vector2{static_cast<double>(cell % column_count) * cell_size_m.east,
                               static_cast<double>(row) * cell_size_m.north};
}

Bounds ElevationGrid::get_bounds() const {
  const Vector2 corner_m = southwest_m - cell_size_m / 2;
  return {corner_m, corner_m + Vector2{static_cast<double>(column_count) * cell_size_m.east,
                                       static_cast<double>(row_count) * cell_size_m.north}};
}

double ElevationGrid::get_elevation_m(Vector2 position_m) const {
  std::array<float, 1> elevation_m{};
  fill_profile(position_m, {}, elevation_m);
  return elevation_m[0];
}

void ElevationGrid::fill_profile(Vector2 start_m, Vector2 step_m,
                                 std::span<float> profile_m) const {
  // Cell coordinates are fixed-point, which avoids a float-to-integer conversion for each point.
  constexpr int fraction_bit_count = 32;
  constexpr std::int64_t one = std::int64_t{1} << fraction_bit_count;
  const auto to_cells = [](double length_m, double cell_length_m) {
    return static_cast<std::int64_t>(length_m / cell_length_m * one);
  };
  const auto get_fraction = [](std::int64_t cells) {
    return static_cast<float>(cells & (one - 1)) / one;
  };
  const auto max_column = static_cast<std::int64_t>(column_count - 1) * one;
  const auto max_row = static_cast<std::int64_t>(row_count - 1) * one;
  const std::int64_t column_step = to_cells(step_m.east, cell_size_m.east);
  const std::int64_t row_step = to_cells(step_m.north, cell_size_m.north);
  std::int64_t next_column = to_cells(start_m.east - southwest_m.east, cell_size_m.east);
  std::int64_t next_row = to_cells(start_m.north - southwest_m.north, cell_size_m.north);
  for (float& elevation_m : profile_m) {
    const std::int64_t column = std::clamp<std::int64_t>(next_column, 0, max_column);
    const std::int64_t row = std::clamp<std::int64_t>(next_row, 0, max_row);
    const std::size_t southwest =
        (row >> fraction_bit_count) * column_count + (column >> fraction_bit_count);
    const auto interpolate_row = [&](std::size_t west) {
      const float east_m = elevations_m[west + (column < max_column ? 1 : 0)];
      return elevations_m[west] + (east_m - elevations_m[west]) * get_fraction(column);
    };
    const float south_m = interpolate_row(southwest);
    const float north_m = interpolate_row(southwest + (row < max_row ? column_count : 0));
    elevation_m = south_m + (north_m - south_m) * get_fraction(row);
    next_column += column_step;
    next_row += row_step;
  }
}

bool ElevationGrid::fill_missing_cells() {
  // A breadth-first search from the valid cells.
  std::queue<std::size_t> filled_indices;
  const auto fill_neighbors = [&](std::size_t index) {
    const std::size_t column = index % column_count;
    for (const std::size_t neighbor :
         {column == 0 ? index : index - 1, column + 1 == column_count ? index : index + 1,
          index < column_count ? index : index - column_count, index + column_count}) {
      if (neighbor < elevations_m.size() && std::isnan(elevations_m[neighbor])) {
        elevations_m[neighbor] = elevations_m[index];
        filled_indices.push(neighbor);
      }
    }
  };
  for (std::size_t index = 0; index < elevations_m.size(); ++index) {
    if (!std::isnan(elevations_m[index])) {
      filled_indices.push(index);
    }
  }
  const bool has_valid_cell = !filled_indices.empty();
  for (; !filled_indices.empty(); filled_indices.pop()) {
    fill_neighbors(filled_indices.front());
  }
  return has_valid_cell;
}

ElevationGrid make_map_grid(const ElevationGrid& grid) {
  ElevationGrid result;
  result.column_count = std::min(grid.column_count, max_map_grid_side);
  result.row_count = std::min(grid.row_count, max_map_grid_side);
  const auto [low_m, high_m] = grid.get_bounds();
  result.cell_size_m = {(high_m.east - low_m.east) / static_cast<double>(result.column_count),
                        (high_m.north - low_m.north) / static_cast<double>(result.row_count)};
  result.southwest_m = low_m + result.cell_size_m / 2;
  result.elevations_m.resize(result.column_count * result.row_count);
  for (std::size_t cell = 0; cell < result.elevations_m.size(); ++cell) {
    result.elevations_m[cell] = static_cast<float>(grid.get_elevation_m(result.get_center_m(cell)));
  }
  return result;
}

}  // namespace ridgeline
