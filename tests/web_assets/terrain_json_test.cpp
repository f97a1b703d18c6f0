#include "web_assets/terrain_json.hpp"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace ridgeline {
namespace {

TEST(TerrainJson, RowsRunFromNorthToSouthWithinOuterCellEdges) {
  const ElevationGrid grid{.column_count = 3,
                           .row_count = 2,
                           .cell_size_m = {100, 100},
                           .southwest_m = {50, -50},
                           .elevations_m = {1, 2, 3, 10, 20, 30}};
  const nlohmann::json expected = {{"version", 1},   {"column_count", 3},
                                   {"row_count", 2}, {"west_m", 0},
                                   {"east_m", 300},  {"south_m", -100},
                                   {"north_m", 100}, {"elevations_m", {10, 20, 30, 1, 2, 3}}};
  EXPECT_EQ(nlohmann::json::parse(format_terrain_json(grid)), expected);
}

TEST(TerrainJson, LargeGridIsResampledWithTheSameBounds) {
  ElevationGrid grid{.column_count = 2 * max_map_grid_side,
                     .row_count = 1,
                     .cell_size_m = {10, 10},
                     .southwest_m = {5, 5},
                     .elevations_m = {}};
  for (std::size_t column = 0; column < grid.column_count; ++column) {
    grid.elevations_m.push_back(2 * static_cast<float>(column));
  }
  const nlohmann::json terrain = nlohmann::json::parse(format_terrain_json(grid));
  EXPECT_EQ(terrain["column_count"], max_map_grid_side);
  EXPECT_EQ(terrain["east_m"], 10 * grid.column_count);
  EXPECT_EQ(terrain["elevations_m"][100], 401);
}

}  // namespace
}  // namespace ridgeline
