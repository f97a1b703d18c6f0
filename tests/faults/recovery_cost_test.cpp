// The time and the traffic that a merge or a restart takes among 400 radios.
#include <gtest/gtest.h>

#include <string>

#include "faults/suite_case.hpp"

namespace ridgeline {
namespace {

/// Returns the `fault` key for restarts of one random radio each, every 25 s from 130 s on.
std::string format_restarts(int restart_count) {
  std::string key = "fault=[";
  for (int index = 0; index < restart_count; ++index) {
    key += "{kind='crash', random=1, duration_s=2, at_s=" + std::to_string(130 + 25 * index) + "},";
  }
  return key + "]";
}

TEST(RecoveryCostTest, MapsAreLiveWithin45SecondsOfAMerge) {
  const Report report = simulate_suite_case(
      "reference.toml", {"duration_s=370", "generator.departure_s=360",
                         "fault=[{kind='partition', random=200, at_s=130, duration_s=100}]"});
  EXPECT_EQ(report.recovery.partition_heal.count, 400);
  EXPECT_LE(report.recovery.partition_heal.p99_s, 45);
}

TEST(RecoveryCostTest, RestartedRadioHasItsMapWithin30SecondsAtSixHops) {
  const Report report = simulate_suite_case(
      "range-1500.toml", {"duration_s=440", "generator.departure_s=430", format_restarts(8)});
  EXPECT_EQ(report.recovery.restart.count, 8);
  EXPECT_LE(report.recovery.restart.p50_s, 16);
  EXPECT_LE(report.recovery.restart.p99_s, 30);
}

}  // namespace
}  // namespace ridgeline
