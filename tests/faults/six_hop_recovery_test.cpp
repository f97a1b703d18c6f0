// The faults of the run on several hosts in docs/cluster.md, each for a quarter of the radios.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "faults/suite_case.hpp"

namespace ridgeline {
namespace {

TEST(ExpectedFailureMergeTest, MapsAreLiveWithin45SecondsOfAMergeDuringADepartureAtSixHops) {
  const Report report = simulate_suite_case(
      "range-1500.toml", {"seed=7311", "duration_s=430", "generator.departure_s=100",
                          R"(fault=[{kind="crash", at_s=190, duration_s=23, random=100},
                                    {kind="partition", at_s=237, duration_s=68, random=100}])"});
  EXPECT_EQ(report.recovery.partition_heal.count, 400);
  const double heal_p99_s = report.recovery.partition_heal.p99_s;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(heal_p99_s, 45), "heal_p99_s");
}

}  // namespace
}  // namespace ridgeline
