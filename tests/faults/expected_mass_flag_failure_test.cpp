#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <filesystem>
#include <string>
#include <vector>

#include "fuzz/random_scenario.hpp"
#include "medium/test_scenario.hpp"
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

/// Six crews of ten stand 900 m apart, and every second crew has no GNSS time.
TEST(ExpectedFailureMassFlagTest, FortyRaisesCrossCrewsWithoutGnssWithin120Seconds) {
  std::vector<Vector2> positions_m;
  std::vector<RadioId> radios_without_gnss;
  std::vector<RadioId> subjects;
  for (RadioId radio = 0; radio < 60; ++radio) {
    const int crew_index = radio / 10;
    positions_m.push_back({crew_index * 900.0 + radio % 10 * 15.0, radio * 47 % 150 * 1.0});
    if (crew_index % 2 == 1) {
      radios_without_gnss.push_back(radio);
    }
    if (radio % 3 != 0) {
      subjects.push_back(radio);
    }
  }
  Scenario scenario = make_static_scenario(positions_m, 300);
  scenario.channel.range_m = 1500;
  scenario.channel.loss = 0.15;
  scenario.faults = {make_fault(FaultKind::gnss_outage, radios_without_gnss, 0, 400),
                     make_fault(FaultKind::emergency, subjects, 45, 400)};
  SimulationOptions options;
  options.thread_count = 1;
  double worst_delay_s = 0;
  for (scenario.seed = 1; scenario.seed <= 20; ++scenario.seed) {
    const Report report = run_simulation(scenario, Protocol(default_protocol_name), options);
    ASSERT_TRUE(report.everyone.undelivered_flags.empty());
    worst_delay_s = std::max(worst_delay_s, report.everyone.flag_latency.worst_s);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(worst_delay_s, 120), "worst_delay_s");
}

/// In both scenarios, over 350 radios raise their flags and then clear them together.
TEST(ExpectedFailureMassFlagTest, HundredsOfClearsReachAllMapsWithin120Seconds) {
  SimulationOptions options;
  options.thread_count = 1;
  std::uint64_t late_count = 0;
  for (const std::uint64_t seed : {32'000'025, 32'000'362}) {
    const Report report =
        run_simulation(draw_scenario(seed), Protocol(default_protocol_name), options);
    late_count += report.violations.get_count(Check::emergency);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late_count, 0), "late_count");
}

}  // namespace
}  // namespace ridgeline
