// Key changes and battery changes in a scenario.
#include <gmock/gmock.h>

#include "baselines/registry.hpp"
#include "simulator/scripted_node.hpp"
#include "support/input_error_matcher.hpp"

namespace ridgeline {
namespace {

Report simulate_protocol(const Scenario& scenario, std::string_view name = default_protocol_name) {
  SimulationOptions options;
  options.thread_count = 1;
  return run_simulation(scenario, Protocol(name), options);
}

TEST(KeyChangeScenarioTest, OnlyAnExcludedRadioLeavesTheMaps) {
  Scenario scenario = make_exact_scenario(3, 420, {});
  scenario.key_changes = {{200, {}}};
  EXPECT_EQ(simulate_protocol(scenario).minutes.back().live_share, 1);
  scenario.key_changes = {{200, {2}}};
  const Report report = simulate_protocol(scenario);
  EXPECT_EQ(report.minutes.at(2).live_share, 1);
  EXPECT_NEAR(report.minutes.back().live_share, 2.0 / 6, 1e-9);
  EXPECT_THAT([&] { simulate_protocol(scenario, "flood"); },
              throws_input_error("cannot change its key"));
}

TEST(BatteryChangeScenarioTest, RevivesAnEmptyRadioAndStartsItsShift) {
  Fault change = make_fault(FaultKind::crash, {0}, 100, 1000);
  change.changes_battery = true;
  Scenario scenario = make_exact_scenario(1, 1200, {change});
  scenario.budget.initial_charge = 1e-4;
  std::vector<double> boot_shares;
  Script script;
  script.on_boot = [&](ScriptedNode& node) {
    boot_shares.push_back(node.platform.get_battery_share());
  };
  const Report report = run_script(scenario, script);
  EXPECT_THAT(boot_shares, testing::ElementsAre(1e-4, 1));
  EXPECT_NEAR(report.minutes.back().lowest_battery_share, 1 - 100 * 150 / (4.4 * 3.6e6), 1e-6);

  // This draw exceeds the pro rata share of the new battery's shift, but not that of 1,200 s.
  scenario.budget = {.battery_wh = 0.1, .shift_s = 1800, .base_mw = 0, .receive_mw = 400};
  script.on_boot = [boot_count = 0](ScriptedNode& node) mutable {
    node.platform.set_listening(++boot_count == 2);
  };
  EXPECT_GT(run_script(scenario, script).violations.get_count(Check::energy), 0U);
}

}  // namespace
}  // namespace ridgeline
