// Small rosters with a low bit rate, a large time error or a long transmit lead.
#include <gtest/gtest.h>

#include "faults/suite_case.hpp"
#include "medium/test_scenario.hpp"
#include "simulator/simulation.hpp"

namespace ridgeline {
namespace {

constexpr int seed_count = 12;

/// Returns one report for each seed, at 15% loss.
std::vector<Report> simulate_seeds(Scenario scenario) {
  scenario.channel.loss = 0.15;
  std::vector<Report> reports;
  for (scenario.seed = 1; scenario.seed <= seed_count; ++scenario.seed) {
    reports.push_back(simulate_scenario(scenario));
  }
  return reports;
}

double get_mean_live_share(const std::vector<Report>& reports) {
  double share = 0;
  for (const Report& report : reports) {
    share += report.accuracy.live_share / seed_count;
  }
  return share;
}

Scenario make_pair_scenario() { return make_static_scenario({{0, 0}, {100, 0}}, 900); }

Scenario make_chain_scenario() {
  std::vector<Vector2> positions_m(15);
  for (int radio = 0; radio < 15; ++radio) {
    positions_m[radio] = {1500.0 * (radio % 5), 50.0 * radio};
  }
  return make_static_scenario(positions_m, 400);
}

TEST(SlowChannelTest, TwoRadiosStayLiveWithALargeTimeError) {
  Scenario scenario = make_pair_scenario();
  scenario.gnss.time_error_us = 20'000;
  const std::vector<Report> reports = simulate_seeds(scenario);
  EXPECT_GE(get_mean_live_share(reports), 0.985);
  for (const Report& report : reports) {
    EXPECT_EQ(report.refusals.contains("authentication") ? report.refusals.at("authentication") : 0,
              0);
  }
}

TEST(SlowChannelTest, TwoRadiosStayLiveAtALowBitRate) {
  Scenario scenario = make_pair_scenario();
  scenario.radio.bitrate_bps = 1200;
  EXPECT_GE(get_mean_live_share(simulate_seeds(scenario)), 0.985);
}

TEST(SlowChannelTest, MapsAreBuiltWithALongTransmitLead) {
  const Scenario scenario = load_scenario(RIDGELINE_FAULT_SCENARIO_DIRECTORY "/../quick.toml",
                                          {"generator.radio_count=120", "duration_s=130"});
  SimulationOptions options;
  options.thread_count = 1;
  options.transmit_lead_us = 1'000'000;
  EXPECT_EQ(run_simulation(scenario, make_protocol(), options).violations.get_count(Check::rebuild),
            0);
}

TEST(SlowChannelTest, MapsAreBuiltOverFourHopsAtALowBitRate) {
  Scenario scenario = make_chain_scenario();
  scenario.radio.bitrate_bps = 1200;
  std::uint64_t rebuild_count = 0;
  for (const Report& report : simulate_seeds(scenario)) {
    rebuild_count += report.violations.get_count(Check::rebuild);
  }
  EXPECT_EQ(rebuild_count, 0);
}

}  // namespace
}  // namespace ridgeline
