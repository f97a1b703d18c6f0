#include <gtest/gtest.h>

#include "faults/suite_case.hpp"
#include "fuzz/random_scenario.hpp"

namespace ridgeline {
namespace {

/// Adds triangles around radio 0's middle position. The edges of the largest are reached only by
/// the circles of stale and last known positions.
void add_zones(Scenario& scenario) {
  const Vector2 center_m = scenario.get_track_state(0, scenario.duration_s / 2.0).position_m;
  for (const double size_m : {300, 2000, 20'000}) {
    const std::vector<Vector2> corners_m = {center_m + Vector2{-size_m, -size_m / 2},
                                            center_m + Vector2{size_m, -size_m / 2},
                                            center_m + Vector2{0, size_m}};
    scenario.zones.push_back({std::to_string(scenario.zones.size()),
                              "Zone",
                              ZoneKind::danger,
                              {unproject_corners(corners_m, scenario.origin)}});
  }
}

TEST(ZoneFaultsTest, NoCertaintyIsWrongUnderRandomFaults) {
  constexpr std::uint32_t max_radio_count = 40;
  ZoneTally total;
  for (std::uint64_t seed = 33'000'000; seed < 33'000'060; ++seed) {
    Scenario scenario = draw_scenario(seed);
    if (scenario.get_radio_count() > max_radio_count) {
      continue;
    }
    add_zones(scenario);
    const Report report = simulate_scenario(scenario);
    EXPECT_EQ(report.violations.get_count(Check::zone), 0) << format_summary(report);
    for (const ZoneTally& zone : report.zones) {
      total.inside_count += zone.inside_count;
      total.possibly_inside_count += zone.possibly_inside_count;
      total.outside_count += zone.outside_count;
    }
  }
  EXPECT_GT(std::min({total.inside_count, total.possibly_inside_count, total.outside_count}),
            100'000);
}

}  // namespace
}  // namespace ridgeline
