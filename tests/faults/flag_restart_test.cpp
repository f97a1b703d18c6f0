// Scenarios of the fault search in which restarts delayed or returned flags, each on many channels.
#include <gtest/gtest.h>

#include "faults/suite_case.hpp"
#include "fuzz/random_scenario.hpp"
#include "simulator/simulation.hpp"

namespace ridgeline {
namespace {

void expect_right_flags(std::uint64_t seed, int run_count) {
  Scenario scenario = draw_scenario(seed);
  for (; run_count > 0; --run_count, ++scenario.seed) {
    const Report report = simulate_scenario(scenario);
    EXPECT_EQ(report.violations.get_count(Check::emergency), 0) << format_summary(report);
  }
}

// A backup holds a provisional raise, and its subject has lost its storage since the clear.
TEST(FlagRestartTest, RestoredRaiseDoesNotReturnAfterAClearWithAnotherLineage) {
  expect_right_flags(96, 20);
}

// After the restart, no report states the raises of its subject.
TEST(FlagRestartTest, FlagsOfRestartedSubjectsReachAllMaps) { expect_right_flags(42'001'312, 20); }

// 308 of 369 radios raise their flags, and all restart. The repair of the clears competes with the
// catch-up of the tracks.
TEST(FlagRestartTest, MapsAreRebuiltWhileHundredsOfClearsSpread) {
  Scenario scenario = draw_scenario(12);
  scenario.duration_s = 215;
  const Report report = simulate_scenario(scenario);
  EXPECT_EQ(report.violations.get_failure_count(), 0) << format_summary(report);
}

}  // namespace
}  // namespace ridgeline
