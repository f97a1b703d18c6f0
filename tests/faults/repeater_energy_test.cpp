// A repeater whose power is too high for its battery to cover more than its own reports.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "faults/suite_case.hpp"
#include "simulator/simulation.hpp"
#include "support/temporary_directory.hpp"

namespace ridgeline {
namespace {

/// Simulates three people and a repeater of 44 dBm. All raise their flag after 1,000 s.
Report simulate_repeater(const std::string& battery_wh) {
  TemporaryDirectory directory;
  directory.write_file(
      "tracks.csv",
      "time_s,radio,east_m,north_m,aboard\n0,0,-2000,0,0\n0,1,2000,0,0\n0,2,2100,0,0\n");
  const Scenario scenario = load_scenario(directory.write_file(
      "scenario.toml",
      "duration_s = 3600\ntracks = 'tracks.csv'\n"
      "[[fault]]\nkind = 'emergency'\nradios = 'all'\nat_s = 1000\n"
      "[[repeater]]\nlatitude_deg = 39.5\nlongitude_deg = -121\ntx_power_dbm = 44\nbattery_wh = " +
          battery_wh));
  return simulate_scenario(scenario);
}

TEST(RepeaterEnergyTest, StrongRepeaterWithALargeBatteryKeepsItsBudget) {
  EXPECT_EQ(simulate_repeater("100").violations.get_count(Check::energy), 0);
}

TEST(RepeaterEnergyTest, StrongRepeaterWithAHandheldBatteryKeepsItsBudget) {
  const std::uint64_t energy_count = simulate_repeater("4.4").violations.get_count(Check::energy);
  EXPECT_EQ(energy_count, 0);
}

TEST(ExpectedFailureRepeaterTest, StrongRepeaterWithAHandheldBatteryKeepsForwarding) {
  ASSERT_GE(simulate_repeater("100").everyone.live_share, 0.99);
  const double live_share = simulate_repeater("4.4").everyone.live_share;
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(live_share, 0.99), "live_share");
}

}  // namespace
}  // namespace ridgeline
