#include <gtest/gtest.h>

#include "faults/suite_case.hpp"
#include "fuzz/fault_search.hpp"
#include "fuzz/random_scenario.hpp"

namespace ridgeline {
namespace {

void expect_no_failure(const Scenario& scenario) {
  for (const SearchFailure& failure : find_failures(simulate_scenario(scenario))) {
    ADD_FAILURE() << failure.description;
  }
}

/// The first anchor, 26 km from the origin, was once too long for its slot.
TEST(PinnedSearchSeedTest, RestartedRadioFarFromTheOriginIsShown) {
  expect_no_failure(draw_scenario(244));
}

TEST(PinnedSearchSeedTest, PositionsAreShownInTimeAfterARestart) {
  expect_no_failure(draw_scenario(31'000'275));
}

/// The neighbor gets a silent radio's track 20 s after its last answer.
TEST(PinnedSearchSeedTest, RestartedRadioQueriesOnceMoreAtItsDeadline) {
  expect_no_failure(draw_scenario(51'001'475));
}

/// Radios receive a provisional raise 75 s before its clear, and verify their clocks only then.
TEST(PinnedSearchSeedTest, RaiseIsBoundedByTheTimeOfItsArrival) {
  expect_no_failure(draw_scenario(52'201'419));
}

/// All 191 radios raise their flags before their first fix.
TEST(PinnedSearchSeedTest, NoticesLeaveRoomForTheColdStart) {
  Scenario scenario = draw_scenario(45'001'071);
  scenario.duration_s = 180;
  EXPECT_GE(simulate_scenario(scenario).accuracy.live_share, 0.99);
}

/// 171 radios restart with empty storage, and need a margin of 14 dB to capture a frame. Without a
/// bound, their queries take a whole channel, and 63% of the entries are live in the worst minute.
TEST(PinnedSearchSeedTest, QueriesLeaveRoomForTheReportsAfterAMassRestart) {
  EXPECT_GE(simulate_scenario(draw_scenario(51'001'474)).accuracy.worst_minute_live_share, 0.9);
}

}  // namespace
}  // namespace ridgeline
