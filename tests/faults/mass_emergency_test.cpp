#include <gtest/gtest.h>

#include <algorithm>
#include <string>
#include <vector>

#include "faults/suite_case.hpp"
#include "fuzz/random_scenario.hpp"
#include "medium/test_scenario.hpp"
#include "simulator/simulation.hpp"

namespace ridgeline {
namespace {

/// 83 of 84 radios raise their flags, and 83 then restart with empty storage.
TEST(MassEmergencyTest, SoleHolderReturnsAllFlagsToEveryMap) {
  const Report report = simulate_scenario(draw_scenario(131'679));
  EXPECT_EQ(report.violations.get_count(Check::emergency), 0);
}

/// Six crews of ten stand 900 m apart, and every second crew has no GNSS time.
TEST(MassEmergencyTest, FortyRaisesCrossCrewsWithoutGnssWithin120Seconds) {
  std::vector<Vector2> positions_m;
  std::vector<RadioId> radios_without_gnss;
  std::vector<RadioId> subjects;
  for (RadioId radio = 0; radio < 60; ++radio) {
    const int crew_index = radio / 10;
    positions_m.push_back({crew_index * 900.0 + radio % 10 * 15.0, radio * 47 % 150 * 1.0});
    if (crew_index % 2 == 1) {
      radios_without_gnss.push_back(radio);
    }
    if (radio % 3 != 0) {
      subjects.push_back(radio);
    }
  }
  Scenario scenario = make_static_scenario(positions_m, 300);
  scenario.channel.range_m = 1500;
  scenario.channel.loss = 0.15;
  scenario.faults = {make_fault(FaultKind::gnss_outage, radios_without_gnss, 0, 400),
                     make_fault(FaultKind::emergency, subjects, 45, 400)};
  double worst_delay_s = 0;
  for (scenario.seed = 1; scenario.seed <= 20; ++scenario.seed) {
    const Report report = simulate_scenario(scenario);
    ASSERT_TRUE(report.everyone.undelivered_flags.empty());
    worst_delay_s = std::max(worst_delay_s, report.everyone.flag_latency.worst_s);
  }
  EXPECT_LE(worst_delay_s, 120);
}

/// 400 radios at six to eight hops raise `raise_count` flags two minutes into the mass departure.
Report simulate_raises_during_departure(std::uint32_t raise_count) {
  return simulate_suite_case(
      "range-1500.toml",
      {"duration_s=440", "generator.departure_s=240",
       "fault=[{at_s=360,kind='emergency',random=" + std::to_string(raise_count) + "}]"});
}

TEST(DepartureEmergencyTest, RaiseIsOn99PercentOfTheConnectedMapsWithin10Seconds) {
  const Report report = simulate_raises_during_departure(10);
  EXPECT_GT(report.emergency_latency.count, 3800);
  EXPECT_LE(report.emergency_latency.p99_s, 10);
}

TEST(DepartureEmergencyTest, RaisesOfAllRadiosAreOnEveryConnectedMapWithin60Seconds) {
  const Report report = simulate_raises_during_departure(400);
  EXPECT_GT(report.emergency_latency.count, 150'000);
  EXPECT_LE(report.emergency_latency.worst_s, 60);
  EXPECT_GE(report.accuracy.worst_minute_live_share, 0.99);
}

}  // namespace
}  // namespace ridgeline
