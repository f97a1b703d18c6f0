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

}  // namespace
}  // namespace ridgeline
