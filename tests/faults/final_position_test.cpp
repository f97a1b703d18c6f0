// People die while others are out of contact. Every map must get their final positions later.
#include <gtest/gtest.h>

#include <string>
#include <tuple>

#include "faults/suite_case.hpp"
#include "fuzz/fault_search.hpp"
#include "simulator/simulation.hpp"

namespace ridgeline {
namespace {

/// The parameters are the fault that interrupts the contact, and the seed.
using DeathOutOfContactTest = testing::TestWithParam<std::tuple<std::string, int>>;

TEST_P(DeathOutOfContactTest, FinalPositionsReachEveryConnectedMap) {
  const auto& [fault_kind, seed] = GetParam();
  const Scenario scenario = load_scenario(
      RIDGELINE_FAULT_SCENARIO_DIRECTORY "/../quick.toml",
      std::vector<std::string>{"seed=" + std::to_string(seed),
                               "fault=[{kind='" + fault_kind +
                                   "', radios=[10, 11, 12, 13, 14, 20], at_s=150, duration_s=250}, "
                                   "{kind='crash', radios=[1, 12, 41], at_s=300}]"});
  for (const SearchFailure& failure : find_failures(simulate_scenario(scenario))) {
    ADD_FAILURE() << failure.description;
  }
}

INSTANTIATE_TEST_SUITE_P(FaultsAndSeeds, DeathOutOfContactTest,
                         testing::Combine(testing::Values("partition", "pause", "gnss_outage"),
                                          testing::Range(1, 4)));

}  // namespace
}  // namespace ridgeline
