#include <gtest/gtest.h>

#include <filesystem>
#include <string>
#include <vector>

#include "faults/suite_case.hpp"
#include "simulator/simulation.hpp"

namespace ridgeline {
namespace {

/// The parameter is a seed of `overlapping.toml` with which a radio with old storage must fetch
/// hundreds of last known positions from its only connected neighbor, which has restarted too.
using LastKnownOrderingTest = testing::TestWithParam<int>;

// The run ends after the catch-up of the radios that boot at 460 s.
TEST_P(LastKnownOrderingTest, NoPositionMovesBackInASparsePartition) {
  const std::filesystem::path path =
      std::filesystem::path(RIDGELINE_FAULT_SCENARIO_DIRECTORY) / "overlapping.toml";
  const std::vector<std::string> overrides = {"seed=" + std::to_string(GetParam()),
                                              "duration_s=601"};
  const Report report = simulate_scenario(load_scenario(path, overrides));
  EXPECT_EQ(report.violations.get_count(Check::ordering), 0) << format_summary(report);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LastKnownOrderingTest, testing::Values(5008, 5017, 5050));

}  // namespace
}  // namespace ridgeline
