#include "web_assets/terrain_json.hpp"

#include <fmt/format.h>

#include <cmath>
#include <vector>

namespace ridgeline {

std::string format_terrain_json(const ElevationGrid& grid) {
  const ElevationGrid map_grid = make_map_grid(grid);
  const std::size_t column_count = map_grid.column_count;
  const std::size_t row_count = map_grid.row_count;
  const auto [low_m, high_m] = grid.get_bounds();

  std::vector<std::int32_t> elevations_m;
  elevations_m.reserve(row_count * column_count);
  for (std::size_t row = row_count; row-- > 0;) {
    for (std::size_t column = 0; column < column_count; ++column) {
      elevations_m.push_back(static_cast<std::int32_t>(
          std::lround(map_grid.elevations_m[row * column_count + column])));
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
