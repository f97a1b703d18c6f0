#include "scenario/generator/ridges.hpp"

#include <cmath>

#include "scenario/scenario.hpp"
#include "support/input_error_matcher.hpp"
#include "support/temporary_directory.hpp"

namespace ridgeline {
namespace {

const std::filesystem::path ridges_path = SCENARIO_DIRECTORY "/suite/ridges-a.toml";

/// Returns the root mean square of the elevation difference over `column_step` cells.
double get_roughness_m(const ElevationGrid& grid, std::size_t column_step) {
  double square_sum = 0;
  for (std::size_t row = 0; row < grid.row_count; ++row) {
    for (std::size_t column = column_step; column < grid.column_count; ++column) {
      const std::size_t index = row * grid.column_count + column;
      square_sum += std::pow(grid.elevations_m[index] - grid.elevations_m[index - column_step], 2);
    }
  }
  return std::sqrt(square_sum /
                   static_cast<double>(grid.row_count * (grid.column_count - column_step)));
}

TEST(Ridges, DefaultsAreAsRoughAsTheCumberlandMountains) {
  for (const std::uint32_t seed : {1, 2, 3}) {
    const ElevationGrid grid = generate_ridges({.seed = seed});
    // Measured on SRTM data, over 75, 300 and 1,200 m.
    for (const auto& [column_step, expected_m] : {std::pair{1, 16.0}, {4, 55.0}, {16, 127.0}}) {
      EXPECT_NEAR(get_roughness_m(grid, column_step), expected_m, 0.15 * expected_m);
    }
  }
}

TEST(Ridges, ReliefScalesTheHeightsAndSpacingTheDistances) {
  const double roughness_m = get_roughness_m(generate_ridges({}), 2);
  EXPECT_NEAR(get_roughness_m(generate_ridges({.relief_m = 560}), 2), 2 * roughness_m, 0.01);
  EXPECT_NEAR(get_roughness_m(generate_ridges({.size_m = 60'000, .ridge_spacing_m = 4800}), 4),
              roughness_m, 0.5);
}

TEST(Ridges, DependOnTheirOwnSeedButNotOnTheSizeOrTheScenarioSeed) {
  const auto get_elevation_m = [](const std::string& override_text) {
    return load_scenario(ridges_path, {"duration_s=1", override_text})
        .terrain.grid->get_elevation_m({1234, -567});
  };
  const double elevation_m = get_elevation_m("seed=1");
  EXPECT_EQ(get_elevation_m("seed=2"), elevation_m);
  EXPECT_FLOAT_EQ(get_elevation_m("terrain.generator.size_m=12345"), elevation_m);
  EXPECT_NE(get_elevation_m("terrain.generator.seed=999"), elevation_m);
}

TEST(Ridges, ReachARadioAndAWrittenScenario) {
  const Scenario scenario = load_scenario(ridges_path, {"duration_s=1"});
  const std::vector<float>& expected_m = scenario.terrain.grid->elevations_m;
  EXPECT_EQ(load_scenario_without_tracks(ridges_path, {}, 2).terrain.grid->elevations_m,
            expected_m);
  const TemporaryDirectory directory;
  const Scenario copy = load_scenario(write_scenario(scenario, directory.get_path()));
  EXPECT_EQ(copy.terrain.grid->elevations_m, expected_m);
  EXPECT_EQ(copy.contract.accuracy, AccuracyColumn::hard);
  EXPECT_EQ(copy.contract.max_bytes_per_radio_minute, 240);
}

TEST(Ridges, RefuseInvalidSettings) {
  const auto expect_error = [](const std::string& override_text, const std::string& text) {
    EXPECT_THAT(([&] {
                  load_scenario(ridges_path, {"duration_s=1", override_text});
                }),
                throws_input_error(text));
  };
  expect_error("terrain.generator.size_m=5000", "to cover the tracks");
  expect_error("terrain.generator.ridge_spacing_m=100", "from 600 to");
  expect_error("terrain.generator.height_m=1", "unknown key");
  expect_error("terrain.origin_x_m=5", "cannot be combined with [terrain.generator]");
}

}  // namespace
}  // namespace ridgeline
