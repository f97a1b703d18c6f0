#include <gmock/gmock.h>

#include <map>

#include "medium/test_scenario.hpp"
#include "simulator/scoring_inputs.hpp"
#include "simulator/simulation.hpp"
#include "support/input_error_matcher.hpp"

namespace ridgeline {
namespace {

void add_repeater(Scenario& scenario, Vector2 position_m, double mast_height_m,
                  double tx_power_dbm) {
  const Repeater repeater{"", LocalProjection(scenario.origin).to_geodetic(position_m),
                          mast_height_m, tx_power_dbm, 100};
  append_repeaters(scenario, {&repeater, 1});
}

/// Two people in valleys 2 km apart, with a ridge 150 m high along `east_m` = 0.
Scenario make_ridge_scenario() {
  Scenario scenario = make_static_scenario({{-1000, 0}, {1000, 0}}, 400);
  ElevationGrid grid{41, 2, {50, 1000}, {-1000, -500}, {}};
  for (int index = 0; index < 82; ++index) {
    grid.elevations_m.push_back(
        static_cast<float>(std::max(0, 150 - 15 * std::abs(index % 41 - 20))));
  }
  scenario.terrain.grid = std::make_shared<ElevationGrid>(grid);
  scenario.channel.range_m = 1500;
  return scenario;
}

struct PowerObserver : SimulationObserver {
  void handle_frame(const SentFrame& frame) override {
    max_power_dbm[frame.radio] = std::max(max_power_dbm[frame.radio], frame.power_dbm);
  }
  void begin_second(const SecondSnapshot& snapshot) override {
    battery_shares.assign(snapshot.battery_shares.begin(), snapshot.battery_shares.end());
  }

  std::map<RadioId, double> max_power_dbm;
  std::vector<double> battery_shares;
};

TEST(Repeater, MastGivesRangeOverLevelGroundAndOtherLinksAreUnchanged) {
  Scenario scenario = make_static_scenario({{0, 0}, {4000, 0}});
  const float margin_db = LinkModel(scenario).get_margin_db(0, 1);
  add_repeater(scenario, {4000, 0}, 15, 30);
  const LinkModel links(scenario);
  EXPECT_EQ(links.get_margin_db(0, 1), margin_db);
  // Over a plane, the received power is proportional to the square of the antenna height.
  EXPECT_NEAR(links.get_margin_db(0, 2) - margin_db, 20, 2);
}

TEST(Repeater, ScoredLinkNeedsTheMarginInItsWeakerDirection) {
  // The margins at 30 dBm are 1.9 dB over 2,200 m and 13.9 dB over 1,000 m.
  Scenario scenario = make_static_scenario({{0, 0}});
  add_repeater(scenario, {2200, 0}, 1.5, 40);
  add_repeater(scenario, {4400, 0}, 1.5, 40);
  add_repeater(scenario, {-1000, 0}, 1.5, 18);
  BitMatrix matrix(4);
  fill_scored_links(LinkModel(scenario), 4, matrix);
  EXPECT_THAT(matrix.get_row(0), testing::ElementsAre(0));
  EXPECT_THAT(matrix.get_row(1), testing::ElementsAre(0b100));
}

TEST(Repeater, BatteryThatCannotLastTheShiftIsRefusedByName) {
  Scenario scenario = make_static_scenario({{0, 0}});
  const Repeater repeater{"Knob", scenario.origin, 6, 30, 1};
  append_repeaters(scenario, {&repeater, 1});
  EXPECT_THAT([&] { run_simulation(scenario, Protocol("ridgeline", {})); },
              throws_input_error("repeater \"Knob\": budget: battery_wh = 1 "));
}

TEST(Repeater, RidgeSeparatesTheValleysWithoutRepeaters) {
  EXPECT_EQ(run_simulation(make_ridge_scenario(), Protocol("ridgeline", {})).everyone.live_share,
            0);
}

TEST(Repeater, MeshSurvivesTheLossOfEitherOfTwoRepeaters) {
  for (const RadioId lost_radio : {2, 3}) {
    Scenario scenario = make_ridge_scenario();
    add_repeater(scenario, {0, -200}, 6, 33);
    add_repeater(scenario, {0, 200}, 6, 33);
    scenario.faults = {make_fault(FaultKind::crash, {lost_radio}, 200, until_end_s)};
    PowerObserver observer;
    SimulationOptions options;
    options.observers = {&observer};
    const Report report = run_simulation(scenario, Protocol("ridgeline", {}), options);
    EXPECT_EQ(report.violations.get_total_count(), 0);
    // The lost repeater is not a person, so it is not missing.
    EXPECT_GE(report.everyone.live_share, 0.98);
    EXPECT_THAT(report.everyone.cut_off_people, testing::IsEmpty());
    EXPECT_EQ(observer.max_power_dbm[0], 30);
    EXPECT_EQ(observer.max_power_dbm[lost_radio], 33);
    // Listening for 400 s takes 0.53% of 4.4 Wh, and 0.023% of 100 Wh.
    EXPECT_LT(observer.battery_shares[0], 0.996);
    EXPECT_GT(observer.battery_shares[5 - lost_radio], 0.999);
  }
}

}  // namespace
}  // namespace ridgeline
