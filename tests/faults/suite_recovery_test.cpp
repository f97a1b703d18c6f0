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

TEST(ExpectedFailureRebuildTest, EveryMapIsCompleteWithinTwoMinutesOnAnOverloadedChannel) {
  const Report report =
      simulate_suite_case("ridges-c.toml", {"duration_s=130", "radio.bitrate_bps=5000"});
  const std::uint64_t rebuild_count = report.violations.get_count(Check::rebuild);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rebuild_count, 0), "rebuild_count");
}

/// Expects a `rebuild` violation in the first `duration_s` of the fault search scenario `seed`.
/// Runs the fault search's scenario `seed` on up to `run_count` consecutive channel seeds.
void expect_late_rebuild(std::uint64_t seed, IncidentTimeS duration_s, int run_count = 1) {
  Scenario scenario = draw_scenario(seed);
  scenario.duration_s = duration_s;
  SimulationOptions options;
  options.thread_count = 1;
  std::uint64_t rebuild_count = 0;
  for (; run_count > 0 && rebuild_count == 0; --run_count, ++scenario.seed) {
    rebuild_count =
        run_simulation(scenario, make_protocol(), options).violations.get_count(Check::rebuild);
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
