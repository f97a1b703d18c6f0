#include <gtest/gtest.h>

#include <filesystem>
#include <string>

#include "faults/fault_scenario.hpp"
#include "faults/suite_case.hpp"
#include "fuzz/fault_search.hpp"
#include "simulator/simulation.hpp"

namespace ridgeline {
namespace {

std::string get_test_name(const testing::TestParamInfo<std::filesystem::path>& info) {
  return get_scenario_name(info.param);
}

class FaultScenarioTest : public testing::TestWithParam<std::filesystem::path> {};

TEST_P(FaultScenarioTest, KeepsEveryPromiseAndRecovers) {
  const Scenario scenario = load_scenario(GetParam());
  const Report report = simulate_scenario(scenario);
  for (const SearchFailure& failure : find_failures(report)) {
    ADD_FAILURE() << failure.description;
  }
  EXPECT_EQ(report.radio_count, 400);
  EXPECT_GE(report.minutes.back().live_share, 0.97);
  EXPECT_EQ(report.emergency_latency.unfinished_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Files, FaultScenarioTest, testing::ValuesIn(list_scenario_paths()),
                         get_test_name);

}  // namespace
}  // namespace ridgeline
