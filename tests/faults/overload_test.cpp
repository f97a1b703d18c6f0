// 400 radios that all drive on a slow channel. See journal/overload.md.
#include <gtest/gtest.h>

#include "faults/suite_case.hpp"

namespace ridgeline {
namespace {

void expect_live_map(const Report& report) {
  EXPECT_GE(report.accuracy.live_share, 0.99) << format_summary(report);
  EXPECT_EQ(report.violations.get_total_count(), 0U) << format_summary(report);
}

TEST(OverloadTest, EvacuationStaysLiveAtFiveKilobits) {
  expect_live_map(simulate_suite_case(
      "evacuation.toml",
      {"duration_s=540", "generator.departure_s=150", "radio.bitrate_bps=5000"}));
}

TEST(OverloadTest, EvacuationStaysLiveAtTenKilobitsAndSixHops) {
  expect_live_map(
      simulate_suite_case("evacuation.toml", {"duration_s=540", "generator.departure_s=150",
                                              "radio.bitrate_bps=10000", "channel.range_m=1500"}));
}

}  // namespace
}  // namespace ridgeline
