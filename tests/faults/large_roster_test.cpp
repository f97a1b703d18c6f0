// The rules that apply from 616 radios, which the fault scenarios and the fault search do not
// reach.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <string>
#include <vector>

#include "faults/suite_case.hpp"
#include "fuzz/fault_search.hpp"
#include "simulator/simulation.hpp"

namespace ridgeline {
namespace {

TEST(LargeRosterTest, ThousandRadiosKeepEveryPromiseThroughStartAndDeparture) {
  const std::filesystem::path path =
      std::filesystem::path(RIDGELINE_FAULT_SCENARIO_DIRECTORY).parent_path() / "lumen-ridge.toml";
  const std::vector<std::string> overrides = {"generator.radio_count=1000",
                                              "generator.min_drive_m=0",
                                              "generator.departure_s=300", "duration_s=540"};
  const Report report = simulate_scenario(load_scenario(path, overrides), /*thread_count=*/2);
  for (const SearchFailure& failure : find_failures(report)) {
    ADD_FAILURE() << failure.description;
  }
  EXPECT_EQ(report.radio_count, 1000);
  EXPECT_GE(report.minutes.back().live_share, 0.99);
}

TEST(LargeRosterTest, RestartedRadiosShowTheirStoredPositionsOfDeadRadiosInTime) {
  const std::filesystem::path path =
      std::filesystem::path(RIDGELINE_FAULT_SCENARIO_DIRECTORY) / "restart-kept.toml";
  const std::vector<std::string> overrides = {"generator.radio_count=1000", "duration_s=300",
                                              "fault.0.at_s=120",           "fault.1.at_s=170",
                                              "fault.1.random=10",          "fault.1.duration_s=5"};
  const Report report = simulate_scenario(load_scenario(path, overrides), /*thread_count=*/2);
  EXPECT_EQ(report.violations.get_count(Check::vanished), 0) << format_summary(report);
}

// The run ends just after the `rebuild` deadlines of the start, at 300 s, and of the restarts.
void expect_no_violation_through_hundred_restarts(int seed) {
  const std::filesystem::path path =
      std::filesystem::path(RIDGELINE_FAULT_SCENARIO_DIRECTORY) / "restart-empty.toml";
  const std::vector<std::string> overrides = {"generator.radio_count=2000",
                                              "generator.departure_s=385",
                                              "duration_s=385",
                                              "fault.0.at_s=380",
                                              "fault.1.at_s=250",
                                              "fault.1.random=100",
                                              "fault.1.duration_s=10",
                                              "seed=" + std::to_string(seed)};
  const Report report = simulate_scenario(load_scenario(path, overrides), /*thread_count=*/4);
  EXPECT_EQ(report.violations.get_total_count(), 0) << format_summary(report);
  EXPECT_EQ(report.radio_count, 2000);
}

TEST(LargeRosterTest, TwoThousandRadiosKeepEveryPromiseThroughHundredRestarts) {
  expect_no_violation_through_hundred_restarts(/*seed=*/1);
}

// With a 28 s round and unaligned peer exchanges, this seed has 138,381 violations.
TEST(LargeRosterTest, TwoThousandRadiosKeepEveryPromiseInASecondDeployment) {
  expect_no_violation_through_hundred_restarts(/*seed=*/7);
}

Report simulate_two_thousand_radios(const std::vector<std::string>& overrides) {
  const std::filesystem::path path =
      std::filesystem::path(RIDGELINE_FAULT_SCENARIO_DIRECTORY).parent_path() / "suite" /
      "evacuation-2000.toml";
  return simulate_scenario(load_scenario(path, overrides), /*thread_count=*/4);
}

// The codewords are longest in the last minute.
TEST(LargeRosterTest, TwoThousandRadiosStayLiveThroughAnEvacuation) {
  const Report report =
      simulate_two_thousand_radios({"duration_s=420", "generator.departure_s=170"});
  EXPECT_EQ(report.violations.get_total_count(), 0) << format_summary(report);
  EXPECT_GE(report.minutes.back().live_share, 0.99);
}

/// Applies a fault from 90 to 250 s. Its pairs are scored in the last minute, from 370 s on.
Report simulate_long_fault(const std::string& kind, int radio_count) {
  return simulate_two_thousand_radios({"duration_s=420", "generator.departure_s=420",
                                       "fault=[{at_s=90, duration_s=160, kind='" + kind +
                                           "', random=" + std::to_string(radio_count) + "}]"});
}

// With anchors in place of a keyframe round, 40% of the entries are live in that minute.
TEST(LargeRosterTest, TwoThousandRadiosAreLiveAfterAMergeOfTwoHalves) {
  const Report report = simulate_long_fault("partition", 1000);
  EXPECT_EQ(report.violations.get_total_count(), 0) << format_summary(report);
  EXPECT_GE(report.minutes.back().live_share, 0.99);
}

// With single requests for anchors, their maps are then half full.
TEST(LargeRosterTest, HundredPausedRadiosAmongTwoThousandRefillTheirMaps) {
  const Report report = simulate_long_fault("pause", 100);
  EXPECT_EQ(report.violations.get_total_count(), 0) << format_summary(report);
  EXPECT_GE(report.minutes.back().live_share, 0.99);
}

Report simulate_area(int duration_s) {
  const std::string end_s = std::to_string(duration_s);
  return simulate_two_thousand_radios({"duration_s=" + end_s, "generator.departure_s=" + end_s,
                                       "generator.layout=area", "generator.length_m=11000",
                                       "generator.width_m=9000", "generator.camp_share=0.15"});
}

// Without batches, the backlog of the cold start never ends, and a fifth of the entries are live.
TEST(LargeRosterTest, TwoThousandRadiosSpreadOverAnAreaDrainTheirColdStart) {
  EXPECT_GE(simulate_area(360).minutes.back().live_share, 0.9);
}

TEST(ExpectedFailureLargeRosterTest, TwoThousandRadiosSpreadOverAnAreaAreLive) {
  const Report report = simulate_area(180);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(report.minutes.back().live_share, 0.95), "live_share");
}

}  // namespace
}  // namespace ridgeline
