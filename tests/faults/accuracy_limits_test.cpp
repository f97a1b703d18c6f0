// The limits of scenarios/suite that the protocols are known to miss.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <stdexcept>
#include <string_view>

#include "faults/suite_case.hpp"

namespace ridgeline {
namespace {

bool is_limit_met(const Report& report, std::string_view key) {
  const auto row = std::ranges::find(report.contract, key, &ContractRow::key);
  if (row == report.contract.end() || std::isnan(row->value)) {
    throw std::logic_error("the report has no value for " + std::string(key));
  }
  return row->is_met;
}

void expect_kept_limit(const Report& report, std::string_view key) {
  EXPECT_TRUE(is_limit_met(report, key)) << format_summary(report);
}

void expect_missed_limit(const Report& report, std::string_view key) {
  EXPECT_NONFATAL_FAILURE(expect_kept_limit(report, key), "is_limit_met");
}

TEST(AccuracyTest, RadiiKeepTheirLimitAtSixHops) {
  expect_kept_limit(
      simulate_suite_case("range-1500.toml", {"duration_s=600", "generator.departure_s=300"}),
      "foot_radius_p95_m");
}

TEST(AccuracyTest, MedianRadiusKeepsItsLimitOverRidges) {
  expect_kept_limit(simulate_suite_case("ridges-c.toml", {"duration_s=420"}), "foot_radius_p50_m");
}

TEST(AccuracyTest, CrewBehindFiveSingleRelaysStaysLive) {
  expect_kept_limit(simulate_suite_case("lookout-chain.toml", {"duration_s=420"}),
                    "worst_subject_live_share");
}

TEST(AccuracyTest, RadiiKeepTheirLimitAmongTwoThousandRadios) {
  expect_kept_limit(
      simulate_suite_case("roster-2000.toml", {"duration_s=420", "generator.departure_s=420"}),
      "foot_radius_p95_m");
}

TEST(AccuracyTest, TrafficKeepsItsLimitOnFlatGround) {
  expect_kept_limit(simulate_suite_case("reference.toml", {}), "bytes_per_radio_minute");
}

TEST(ExpectedFailureAccuracyTest, TrafficKeepsItsLimitOverRidges) {
  expect_missed_limit(simulate_suite_case("ridges-c.toml", {"duration_s=420"}),
                      "bytes_per_radio_minute");
}

TEST(AccuracyTest, EveryMapIsCompleteWithinTwoMinutesBehindSingleRelays) {
  const Report report = simulate_suite_case("lookout-chain.toml", {"duration_s=130"});
  const std::uint64_t rebuild_count = report.violations.get_count(Check::rebuild);
  EXPECT_EQ(rebuild_count, 0);
}

TEST(AccuracyTest, NoEntryTurnsStaleIfAllBatteriesAreLow) {
  const auto count_stale_entries = [](const std::string& charge) {
    const std::vector<std::string> overrides = {"duration_s=900", "generator.departure_s=800",
                                                "budget.initial_charge=" + charge};
    return simulate_suite_case("reference.toml", overrides).recovery.connected_stale.count;
  };
  // Frame loss makes a few entries stale with full batteries too.
  const auto control_count = count_stale_entries("1");
  const auto stale_count = count_stale_entries("0.5");
  EXPECT_LE(stale_count, control_count);
}

}  // namespace
}  // namespace ridgeline
