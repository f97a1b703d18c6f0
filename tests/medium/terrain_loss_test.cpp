#include "medium/terrain_loss.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <functional>

#include "medium/link_model.hpp"
#include "medium/test_scenario.hpp"

namespace ridgeline {
namespace {

/// Returns terrain that varies only eastwards, with a grid point every 100 m for 30 km.
Terrain make_terrain(const std::function<double(double east_m)>& get_elevation_m) {
  ElevationGrid grid{301, 1, {100, 100}, {}, {}};
  for (std::size_t column = 0; column < grid.column_count; ++column) {
    grid.elevations_m.push_back(
        static_cast<float>(get_elevation_m(static_cast<double>(column) * grid.cell_size_m.east)));
  }
  return {std::make_shared<const ElevationGrid>(std::move(grid)), 30, 915,
          TerrainModel::pessimistic};
}

Terrain make_ridge(double height_m) {
  return make_terrain([=](double east_m) { return east_m == 1000 ? height_m : 0; });
}

double compute_terrain_loss_db(const Terrain& terrain, Vector2 first_m, Vector2 second_m) {
  Scenario scenario;
  scenario.terrain = terrain;
  return TerrainLossModel(scenario).compute_loss_db({first_m, terrain.antenna_height_m},
                                                    {second_m, terrain.antenna_height_m});
}

/// Returns the margin between default radios at `east_m` = 0 and `distance_m`, under the default
/// model.
double compute_margin_db(const Terrain& terrain, double antenna_height_m, double distance_m) {
  Scenario scenario = make_static_scenario({{0, 0}, {distance_m, 0}});
  scenario.terrain = {terrain.grid, antenna_height_m};
  return LinkModel(scenario).get_margin_db(0, 1);
}

/// The default link budget is 135 dB, and the free-space loss at 915 MHz is 31.68 dB at 1 m.
double get_free_space_margin_db(double distance_m) {
  return 135 - 31.68 - 20 * std::log10(distance_m);
}

/// The knife edge is `height_m` above the line of sight, at `first_m` along a path of 2 km.
double get_expected_loss_db(double height_m, double first_m) {
  const double wavelength_m = 0.32764;
  const double parameter =
      height_m * std::sqrt(2 / wavelength_m * (1 / first_m + 1 / (2000 - first_m)));
  const double knife_edge_db =
      6.9 + 20 * std::log10(std::hypot(parameter - 0.1, 1) + parameter - 0.1);
  return knife_edge_db + (1 - std::exp(-knife_edge_db / 6)) * 10.04;
}

TEST(PessimisticTerrain, LevelOrEvenlySlopedGroundAddsNoLossAtAnyDistance) {
  for (const double slope : {0.0, 0.25}) {
    Terrain terrain = make_terrain([=](double east_m) { return 500 + slope * east_m; });
    terrain.antenna_height_m = 1.5;
    for (const double distance_m : {0.0, 30.0, 2500.0, 9000.0, 25'000.0}) {
      EXPECT_NEAR(compute_terrain_loss_db(terrain, {}, {distance_m, 0}), 0, 1e-3) << distance_m;
    }
  }
}

TEST(PessimisticTerrain, SingleRidgeMatchesTheKnifeEdgeFormula) {
  // The Earth's curvature raises the midpoint by 0.059 m.
  for (const double height_m : {-4.0, 0.0, 10.0, 100.0}) {
    EXPECT_NEAR(compute_terrain_loss_db(make_ridge(30 + height_m), {}, {2000, 0}),
                get_expected_loss_db(height_m + 0.059, 1000), 0.01)
        << height_m;
  }
  EXPECT_EQ(compute_terrain_loss_db(make_ridge(10), {}, {2000, 0}), 0);
}

TEST(PessimisticTerrain, TwoRidgesActAsOneAtTheBullingtonPoint) {
  // Rays with slopes 0.1 and 0.025 meet 400 m from the first antenna, 40 m above the line of sight.
  const Terrain terrain =
      make_terrain([](double east_m) { return east_m == 200 ? 50 : (east_m == 1200 ? 50 : 0); });
  const double expected_db = get_expected_loss_db(40, 400);
  EXPECT_NEAR(compute_terrain_loss_db(terrain, {}, {2000, 0}), expected_db, 0.03);
  EXPECT_NEAR(compute_terrain_loss_db(terrain, {2000, 0}, {}), expected_db, 0.03);
}

/// `ridge` must have the grid of `make_ridge(130)`.
void expect_ridge_loss_until_crossing(const Terrain& level, const Terrain& ridge) {
  std::vector<Vector2> positions_m = {{0, 0}, {2000, 0}, {500, 0}};
  Scenario scenario = make_static_scenario(positions_m);
  scenario.terrain = level;
  const LinkModel level_links(scenario);
  scenario.terrain = ridge;
  LinkModel links(scenario);
  EXPECT_NEAR(level_links.get_margin_db(0, 1) - links.get_margin_db(0, 1),
              get_expected_loss_db(100.059, 1000), 0.01);
  EXPECT_EQ(links.get_margin_db(1, 0), links.get_margin_db(0, 1));
  EXPECT_EQ(links.get_margin_db(0, 2), level_links.get_margin_db(0, 2));

  positions_m[1] = {0, 2000};
  links.move_radios(1, positions_m);
  EXPECT_EQ(links.get_margin_db(0, 1), level_links.get_margin_db(0, 1));
  EXPECT_EQ(links.get_margin_db(1, 0), level_links.get_margin_db(0, 1));
}

TEST(PessimisticTerrain, RidgeBlocksALinkUntilTheRadioCrossesIt) {
  expect_ridge_loss_until_crossing({}, make_ridge(130));
}

TEST(DeltaBullingtonTerrain, LevelOrEvenlySlopedGroundKeepsTheRange) {
  for (const double slope : {0.0, 0.25}) {
    const Terrain terrain = make_terrain([=](double east_m) { return 500 + slope * east_m; });
    for (const double distance_m : {1.0, 30.0, 300.0, 2500.0, 9000.0, 25'000.0}) {
      EXPECT_NEAR(compute_margin_db(terrain, 1.5, distance_m), 35 * std::log10(2500 / distance_m),
                  0.02)
          << distance_m;
    }
  }
}

TEST(DeltaBullingtonTerrain, DoublingBothAntennaHeightsGainsAboutAsMuchAsOverPlaneEarth) {
  const Terrain terrain = make_ridge(0);
  EXPECT_NEAR(compute_margin_db(terrain, 3, 2500), 40 * std::log10(2), 1);
  EXPECT_LT(compute_margin_db(terrain, 0, 2500), compute_margin_db(terrain, 0.5, 2500));
}

TEST(DeltaBullingtonTerrain, SummitsInLineOfSightHaveALinkThatNeverExceedsFreeSpace) {
  const auto make_summits = [](double distance_m) {
    return make_terrain(
        [=](double east_m) { return east_m == 0 || east_m == distance_m ? 300 : 0; });
  };
  // The log-distance model gives -10.5 dB at 5 km, and includes a level-ground loss of 34.4 dB.
  EXPECT_NEAR(compute_margin_db(make_summits(5000), 10, 5000), 23.9, 0.02);
  EXPECT_NEAR(compute_margin_db(make_summits(30'000), 10, 30'000), get_free_space_margin_db(30'000),
              0.02);
}

TEST(DeltaBullingtonTerrain, RidgeReplacesTheLossOfLevelGround) {
  const Terrain terrain = make_ridge(101.5);
  const double level_ground_loss_db = 25.48;
  EXPECT_NEAR(
      compute_margin_db(terrain, 1.5, 2000),
      35 * std::log10(2500 / 2000.0) + level_ground_loss_db - get_expected_loss_db(100.059, 1000),
      0.1);
}

TEST(DeltaBullingtonTerrain, TwoRidgesActAsOneAtTheBullingtonPointInBothDirections) {
  // Rays with slopes 0.1 and 0.025 meet 400 m from the first antenna, 40 m above the line of sight.
  const Terrain terrain{
      make_terrain([](double east_m) { return east_m == 200 || east_m == 1200 ? 50 : 0; }).grid,
      30};
  const double level_ground_loss_db = 25.48;
  const double expected_db = get_expected_loss_db(40, 400) - level_ground_loss_db;
  EXPECT_NEAR(compute_terrain_loss_db(terrain, {}, {2000, 0}), expected_db, 0.03);
  EXPECT_NEAR(compute_terrain_loss_db(terrain, {2000, 0}, {}), expected_db, 0.03);
}

TEST(DeltaBullingtonTerrain, RidgeBlocksALinkUntilTheRadioCrossesIt) {
  expect_ridge_loss_until_crossing({make_ridge(0).grid, 30}, {make_ridge(130).grid, 30});
}

}  // namespace
}  // namespace ridgeline
