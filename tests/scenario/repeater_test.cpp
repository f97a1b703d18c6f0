#include "scenario/scenario.hpp"
#include "support/input_error_matcher.hpp"
#include "support/temporary_directory.hpp"

namespace ridgeline {
namespace {

using testing::ElementsAre;

const std::string site = "[[repeater]]\nlatitude_deg = 39.51\nlongitude_deg = -121\n";
const std::string two_repeaters = "command_post = 1\n" + site +
                                  "name = 'Bald \"Knob\"'\nmast_height_m = 12\n"
                                  "tx_power_dbm = 36\nbattery_wh = 100\n" +
                                  site;

class RepeaterTest : public testing::Test {
 protected:
  std::filesystem::path write_files(const std::string& tables) {
    directory.write_file("tracks.csv",
                         "time_s,radio,east_m,north_m,aboard\n0,0,0,0,0\n0,1,5,0,0\n");
    directory.write_file("roster.csv", "radio,name,division\n0,Ana,Division A\n");
    return directory.write_file(
        "scenario.toml",
        "duration_s = 60\ntracks = 'tracks.csv'\nroster = 'roster.csv'\n" + tables);
  }

  TemporaryDirectory directory;
};

TEST_F(RepeaterTest, RepeatersAreTheLastRadiosAndStandStill) {
  const Scenario scenario = load_scenario(write_files(two_repeaters));
  EXPECT_EQ(scenario.get_person_count(), 2);
  ASSERT_EQ(scenario.get_radio_count(), 4);
  EXPECT_EQ(scenario.command_post, 1);
  EXPECT_EQ(scenario.roster[0].division, "Division A");
  EXPECT_EQ(scenario.roster[2].name, "Bald \"Knob\"");
  EXPECT_EQ(scenario.roster[3].name, "Repeater 2");
  EXPECT_NEAR(scenario.get_track_state(2, 60).position_m.north, 1110.3, 0.1);
  EXPECT_EQ(scenario.get_antenna_height_m(1), 1.5);
  EXPECT_EQ(scenario.get_antenna_height_m(2), 12);
  EXPECT_EQ(scenario.get_antenna_height_m(3), 6);
}

TEST_F(RepeaterTest, SimulatedAndRealRepeatersGetTheirOwnPowerAndBattery) {
  const std::filesystem::path path = write_files(two_repeaters);
  for (const Scenario& scenario :
       {load_scenario(path), load_scenario_without_tracks(path, {}, 4)}) {
    const Provisioning repeater = make_provisioning(scenario, 2, {}, 0);
    EXPECT_EQ(repeater.radio_count, 4);
    EXPECT_THAT(repeater.radio.tx_power_dbm, ElementsAre(36, 26, 16, 6, 0, 0, 0, 0));
    EXPECT_EQ(repeater.budget.battery_wh, 100);
    for (const RadioId radio_id : {1, 3}) {
      EXPECT_EQ(make_provisioning(scenario, radio_id, {}, 0).radio.tx_power_dbm[0], 30);
      EXPECT_EQ(make_provisioning(scenario, radio_id, {}, 0).budget.battery_wh, 4.4);
    }
  }
  EXPECT_THAT([&] { load_scenario_without_tracks(path, {}, 2); },
              throws_input_error("must include the people and the 2 repeaters"));
}

TEST_F(RepeaterTest, WrittenScenarioLoadsToEqualValues) {
  const Scenario scenario = load_scenario(
      write_files(two_repeaters + "[[fault]]\nkind = 'crash'\nat_s = 1\nradios = [3]\n"));
  const Scenario copy = load_scenario(write_scenario(scenario, directory.get_path() / "copy"));
  EXPECT_EQ(copy.repeaters, scenario.repeaters);
  EXPECT_EQ(*copy.tracks, *scenario.tracks);
  EXPECT_EQ(copy.roster, scenario.roster);
  EXPECT_EQ(copy.command_post, 1);
  EXPECT_THAT(copy.faults.at(0).radios, ElementsAre(3));
}

TEST_F(RepeaterTest, WrittenScenarioKeepsADeleteCharacterInAName) {
  const Scenario scenario = load_scenario(
      write_files(two_repeaters), std::vector<std::string>{R"(repeater.0.name="A\u007FB")"});
  EXPECT_EQ(load_scenario(write_scenario(scenario, directory.get_path() / "copy")).repeaters,
            scenario.repeaters);
}

TEST_F(RepeaterTest, BadInputNamesItsCause) {
  directory.write_file(
      "grid.asc", "ncols 2\nnrows 2\nxllcorner -100\nyllcorner -100\ncellsize 100\n1 1\n1 1\n");
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"[[repeater]]\nlatitude_deg = 39.5\n", "longitude_deg"},
      {"[[repeater]]\nlatitude_deg = 39.5\nlongitude_deg = 121\n", "km from [origin]"},
      {site + "mast_height_m = -1\n", "repeater.mast_height_m"},
      {site + "tx_power_dbm = -100\n[radio]\nsensitivity_dbm = -90\n", "must exceed"},
      {site + "battery_wh = 0\n", "repeater.battery_wh"},
      {site + "height = 3\n", "repeater.height"},
      {site + "[terrain]\ngrid = 'grid.asc'\n", "repeater \"Repeater 1\" is at"},
      {"command_post = 3\n" + site, "command_post"}};
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { load_scenario(write_files(test_case.first)); },
                throws_input_error(test_case.second));
  }
}

}  // namespace
}  // namespace ridgeline
