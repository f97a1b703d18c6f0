#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <string>
#include <vector>

#include "fuzz/random_scenario.hpp"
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

/// In both scenarios, over 350 radios raise their flags and then clear them together.
TEST(MassClearTest, HundredsOfClearsReachAllMapsWithin120Seconds) {
  SimulationOptions options;
  options.thread_count = 1;
  std::uint64_t late_count = 0;
  for (const std::uint64_t seed : {32'000'025, 32'000'362}) {
    const Report report =
        run_simulation(draw_scenario(seed), Protocol(default_protocol_name), options);
    late_count += report.violations.get_count(Check::emergency);
  }
  EXPECT_EQ(late_count, 0);
}

}  // namespace
}  // namespace ridgeline
