// The limits of scenarios/suite that the protocols are known to miss.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <string_view>

#include "faults/suite_case.hpp"

namespace ridgeline {
namespace {

void expect_missed_limit(const Report& report, std::string_view key) {
  const auto row = std::ranges::find(report.contract, key, &ContractRow::key);
  ASSERT_NE(row, report.contract.end());
  ASSERT_FALSE(std::isnan(row->value));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(row->is_met) << "value=" << row->value, "row->is_met");
}

TEST(ExpectedFailureAccuracyTest, RadiiKeepTheirLimitAtSixHops) {
  expect_missed_limit(
      simulate_suite_case("range-1500.toml", {"duration_s=600", "generator.departure_s=300"}),
      "foot_radius_p95_m");
}

TEST(ExpectedFailureAccuracyTest, MedianRadiusKeepsItsLimitOverRidges) {
  expect_missed_limit(simulate_suite_case("ridges-c.toml", {"duration_s=420"}),
                      "foot_radius_p50_m");
}

TEST(ExpectedFailureAccuracyTest, CrewBehindFiveSingleRelaysStaysLive) {
  expect_missed_limit(simulate_suite_case("lookout-chain.toml", {"duration_s=420"}),
                      "worst_subject_live_share");
}

TEST(ExpectedFailureAccuracyTest, RadiiKeepTheirLimitAmongTwoThousandRadios) {
  expect_missed_limit(
      simulate_suite_case("roster-2000.toml", {"duration_s=420", "generator.departure_s=420"}),
      "foot_radius_p95_m");
}

TEST(ExpectedFailureAccuracyTest, TrafficKeepsItsLimitOnFlatGround) {
  expect_missed_limit(simulate_suite_case("reference.toml", {}), "bytes_per_radio_minute");
}

TEST(ExpectedFailureAccuracyTest, TrafficKeepsItsLimitOverRidges) {
  expect_missed_limit(simulate_suite_case("ridges-c.toml", {"duration_s=420"}),
                      "bytes_per_radio_minute");
}

TEST(ExpectedFailureSuiteTest, EveryMapIsCompleteWithinTwoMinutesBehindSingleRelays) {
  const Report report = simulate_suite_case("lookout-chain.toml", {"duration_s=130"});
  const std::uint64_t rebuild_count = report.violations.get_count(Check::rebuild);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rebuild_count, 0), "rebuild_count");
}

TEST(ExpectedFailureSuiteTest, NoEntryTurnsStaleIfAllBatteriesAreLow) {
  const auto count_stale_entries = [](const std::string& charge) {
    const std::vector<std::string> overrides = {"duration_s=900", "generator.departure_s=800",
                                                "budget.initial_charge=" + charge};
    return simulate_suite_case("reference.toml", overrides).recovery.connected_stale.count;
  };
  // Frame loss makes a few entries stale with full batteries too.
  const auto control_count = count_stale_entries("1");
  const auto stale_count = count_stale_entries("0.5");
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(stale_count, control_count), "stale_count");
}

}  // namespace
}  // namespace ridgeline
