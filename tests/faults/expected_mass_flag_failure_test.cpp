#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <string>
#include <vector>

#include "simulator/simulation.hpp"

namespace ridgeline {
namespace {

TEST(ExpectedFailureMassFlagTest, SlottedFloodBuildsAllMapsAfter400FlagsBeforeTheFirstFix) {
  const std::vector<std::string> overrides = {"duration_s=125"};
  Scenario scenario = load_scenario(
      std::filesystem::path(RIDGELINE_FAULT_SCENARIO_DIRECTORY).parent_path() / "lumen-ridge.toml",
      overrides);
  Fault flags;
  flags.kind = FaultKind::emergency;
  flags.at_s = 5;
  flags.duration_s = 200;
  flags.selection = RadioSelection::all;
  scenario.faults = {flags};
  SimulationOptions options;
  options.thread_count = 1;
  const Report report = run_simulation(scenario, Protocol("slotted"), options);
  const std::uint64_t rebuild_count = report.violations.get_count(Check::rebuild);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rebuild_count, 0), "rebuild_count");
}

}  // namespace
}  // namespace ridgeline
