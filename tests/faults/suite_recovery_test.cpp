// The cold start and the recovery from a blackout under the conditions of scenarios/suite.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <span>
#include <string>

#include "faults/suite_case.hpp"
#include "fuzz/random_scenario.hpp"

namespace ridgeline {
namespace {

using ColdStartTest = testing::TestWithParam<std::string>;

TEST_P(ColdStartTest, EveryMapIsCompleteWithinTwoMinutes) {
  const Report report = simulate_suite_case(GetParam(), {"duration_s=130"});
  EXPECT_EQ(report.violations.get_total_count(), 0) << format_summary(report);
  EXPECT_GT(report.scored_share, 0);
}

INSTANTIATE_TEST_SUITE_P(Files, ColdStartTest,
                         testing::Values("ridges-c.toml", "bitrate-10k.toml"));

// The backlog of a cold start is no overload, so load control must not answer it with more slack.
// The late first fix moves the end of that backlog to the first scored minute.
TEST(ColdStartRadiusTest, RadiiAfterAColdStartAreThoseOfTheSteadyState) {
  const Report report =
      simulate_suite_case("reference.toml", {"duration_s=300", "gnss.first_fix_s=75"});
  const MinuteReport& first = report.minutes.at(2);
  const MinuteReport& steady = report.minutes.at(4);
  EXPECT_LE(first.foot_radius_p50_m, 1.02 * steady.foot_radius_p50_m);
  EXPECT_LE(first.foot_radius_p95_m, 1.05 * steady.foot_radius_p95_m);
  EXPECT_LE(first.aboard_radius_p95_m, 1.2 * steady.aboard_radius_p95_m);
  EXPECT_LE(steady.foot_radius_p95_m, 120);
}

TEST(ExpectedFailureRebuildTest, EveryMapIsCompleteWithinTwoMinutesOnAnOverloadedChannel) {
  const Report report =
      simulate_suite_case("ridges-c.toml", {"duration_s=130", "radio.bitrate_bps=5000"});
  const std::uint64_t rebuild_count = report.violations.get_count(Check::rebuild);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rebuild_count, 0), "rebuild_count");
}

/// Runs the fault search's scenario `seed` on up to `run_count` consecutive channel seeds.
void expect_late_rebuild(std::uint64_t seed, IncidentTimeS duration_s, int run_count = 1) {
  Scenario scenario = draw_scenario(seed);
  scenario.duration_s = duration_s;
  std::uint64_t rebuild_count = 0;
  for (; run_count > 0 && rebuild_count == 0; --run_count, ++scenario.seed) {
    rebuild_count = simulate_scenario(scenario).violations.get_count(Check::rebuild);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rebuild_count, 0), "rebuild_count");
}

// 252 radios raise their flags for the second time while they restart.
TEST(ExpectedFailureRebuildTest, EveryMapIsCompleteAfterAllFlagsChangeDuringARestart) {
  expect_late_rebuild(30001259, 305);
}

// 232 radios start at a path loss exponent of 2.5 and a capture threshold of 14 dB.
TEST(ExpectedFailureRebuildTest, EveryMapIsCompleteWhereInterferenceReachesFar) {
  expect_late_rebuild(30001635, 125);
}

// 160 radios with 16 neighbors each resume after a partition, while half of the frames are corrupt.
TEST(ExpectedFailureRebuildTest, EveryMapIsCompleteInASparseSmallRosterAtHighLoss) {
  expect_late_rebuild(30003230, 700, /*run_count=*/8);
}

TEST(BlackoutTest, TrafficDoesNotRiseWhileNoFrameArrivesAndReturnsAMinuteLater) {
  const Report report = simulate_suite_case("blackout.toml", {"duration_s=540"});
  // The blackout lasts from 390 s to 420 s.
  const double max_bytes = 1.2 * report.minutes.at(5).bytes_per_radio_minute;
  EXPECT_LT(report.minutes.at(6).bytes_per_radio_minute, max_bytes);
  EXPECT_LT(report.minutes.at(7).bytes_per_radio_minute, 600);
  EXPECT_LT(report.minutes.at(8).bytes_per_radio_minute, max_bytes);
}

TEST(TrafficRecoveryTest, TrafficIsWithin20PercentFromFiveMinutesAfterABlackout) {
  const auto get_late_bytes = [](const std::string& fault_override) {
    const Report report = simulate_suite_case("blackout.toml", {"duration_s=1320", fault_override});
    // The blackout ends with minute 6.
    double bytes = 0;
    for (const MinuteReport& minute : std::span(report.minutes).subspan(12)) {
      bytes += minute.bytes_per_radio_minute;
    }
    return bytes;
  };
  const double traffic_ratio = get_late_bytes("fault.0.loss=1") / get_late_bytes("fault=[]");
  EXPECT_LE(traffic_ratio, 1.2);
}

}  // namespace
}  // namespace ridgeline
