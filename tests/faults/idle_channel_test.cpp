// A few radios whose provisioning is far from the default one.
#include <gtest/gtest.h>

#include <numeric>

#include "faults/suite_case.hpp"
#include "medium/test_scenario.hpp"
#include "simulator/simulation.hpp"

namespace ridgeline {
namespace {

/// Returns a roster of 700 at 15% loss, of which only the radios at `positions_m` ever run.
Scenario make_mostly_absent_roster(std::vector<Vector2> positions_m, IncidentTimeS duration_s) {
  std::vector<RadioId> absent_radios(700 - positions_m.size());
  std::iota(absent_radios.begin(), absent_radios.end(), positions_m.size());
  positions_m.resize(700);
  Scenario scenario = make_static_scenario(positions_m, duration_s);
  scenario.channel.loss = 0.15;
  scenario.faults = {make_fault(FaultKind::crash, absent_radios, 0, until_end_s)};
  return scenario;
}

TEST(MostlyAbsentRosterTest, TwelveRadiosStayLiveOverFiveHops) {
  std::vector<Vector2> positions_m(12);
  for (int radio = 0; radio < 12; ++radio) {
    positions_m[radio] = {1700.0 * (radio % 6), 50.0 * radio};
  }
  Scenario scenario = make_mostly_absent_roster(positions_m, 900);
  constexpr int seed_count = 8;
  double mean_live_share = 0;
  for (scenario.seed = 1; scenario.seed <= seed_count; ++scenario.seed) {
    mean_live_share += simulate_scenario(scenario).accuracy.live_share / seed_count;
  }
  EXPECT_GE(mean_live_share, 0.99);
}

TEST(MostlyAbsentRosterTest, StoredPositionsAreShownInTimeAfterARestart) {
  Scenario scenario = make_mostly_absent_roster(make_star_positions(5, 200), 260);
  scenario.faults.push_back(make_fault(FaultKind::crash, {0}, 125, 2));
  scenario.faults.push_back(make_fault(FaultKind::crash, {3, 4, 5}, 100, until_end_s));
  for (scenario.seed = 1; scenario.seed <= 4; ++scenario.seed) {
    EXPECT_EQ(simulate_scenario(scenario).violations.get_count(Check::vanished), 0)
        << "seed=" << scenario.seed;
  }
}

TEST(LowBitRateTest, ThreeRadiosStayLiveAt1200BitsPerSecond) {
  Scenario scenario = make_static_scenario(make_star_positions(2, 50), 900);
  scenario.radio.bitrate_bps = 1200;
  EXPECT_GE(simulate_scenario(scenario).accuracy.live_share, 0.995);
}

}  // namespace
}  // namespace ridgeline
