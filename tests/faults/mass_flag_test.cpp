#include <gtest/gtest.h>

#include <filesystem>
#include <string>
#include <vector>

#include "faults/suite_case.hpp"
#include "fuzz/random_scenario.hpp"
#include "simulator/simulation.hpp"

namespace ridgeline {
namespace {

/// All 400 radios raise their flags at 5 s, before the first fix, and clear them after
/// `flag_duration_s`.
Report simulate_early_flags(int duration_s, double flag_duration_s) {
  const std::vector<std::string> overrides = {"duration_s=" + std::to_string(duration_s)};
  Scenario scenario = load_scenario(
      std::filesystem::path(RIDGELINE_FAULT_SCENARIO_DIRECTORY).parent_path() / "lumen-ridge.toml",
      overrides);
  Fault flags;
  flags.kind = FaultKind::emergency;
  flags.at_s = 5;
  flags.duration_s = flag_duration_s;
  flags.selection = RadioSelection::all;
  scenario.faults = {flags};
  return simulate_scenario(scenario);
}

TEST(MassFlagTest, AllMapsAreBuiltAfter400FlagsBeforeTheFirstFix) {
  const std::uint64_t rebuild_count =
      simulate_early_flags(125, 200).violations.get_count(Check::rebuild);
  EXPECT_EQ(rebuild_count, 0);
}

TEST(MassClearTest, ClearsOf400ProvisionalRaisesReachAllMapsWithin120Seconds) {
  const std::uint64_t late_count =
      simulate_early_flags(275, 145).violations.get_count(Check::emergency);
  EXPECT_EQ(late_count, 0);
}

/// In both scenarios, over 350 radios raise their flags and then clear them together.
TEST(MassClearTest, HundredsOfClearsReachAllMapsWithin120Seconds) {
  std::uint64_t late_count = 0;
  for (const std::uint64_t seed : {32'000'025, 32'000'362}) {
    const Report report = simulate_scenario(draw_scenario(seed));
    late_count += report.violations.get_count(Check::emergency);
  }
  EXPECT_EQ(late_count, 0);
}

}  // namespace
}  // namespace ridgeline
