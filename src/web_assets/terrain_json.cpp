#include "web_assets/terrain_json.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <vector>

namespace ridgeline {

std::string format_terrain_json(const ElevationGrid& grid) {
  const std::size_t column_count = std::min(grid.column_count, max_map_grid_side);
  const std::size_t row_count = std::min(grid.row_count, max_map_grid_side);
  const auto [low_m, high_m] = grid.get_bounds();
  const Vector2 size_m = high_m - low_m;
  const auto get_center_share = [](std::size_t index, std::size_t count) {
    return (static_cast<double>(index) + 0.5) / static_cast<double>(count);
  };

  std::vector<std::int32_t> elevations_m;
  elevations_m.reserve(row_count * column_count);
  for (std::size_t row = 0; row < row_count; ++row) {
    for (std::size_t column = 0; column < column_count; ++column) {
      elevations_m.push_back(static_cast<std::int32_t>(std::lround(grid.get_elevation_m(
          {low_m.east + size_m.east * get_center_share(column, column_count),
           low_m.north + size_m.north * (1 - get_center_share(row, row_count))}))));
    }
  }
  // A JSON tree of the cells would take 4 MiB more, a quarter of a radio's memory budget.
  return fmt::format(
      R"({{"version":1,"column_count":{},"row_count":{},"west_m":{},"south_m":{},"east_m":{},)"
      R"("north_m":{},"elevations_m":[{}]}})",
      column_count, row_count, low_m.east, low_m.north, high_m.east, high_m.north,
      fmt::join(elevations_m, ","));
}

}  // namespace ridgeline
