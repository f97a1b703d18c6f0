#include "scenario/scenario.hpp"

#include "support/input_error_matcher.hpp"
#include "support/temporary_directory.hpp"

namespace ridgeline {
namespace {

/// Lines 1 and 2 of a valid scenario.
const std::string prefix = "duration_s = 60\ntracks = \"tracks.csv\"\n";

const std::string full_scenario = prefix + R"(seed = 9223372036854775807
roster = "roster.csv"
origin = { latitude_deg = -33.5, longitude_deg = 151 }
terrain = { grid = "grid.asc", origin_x_m = 50, origin_y_m = 60, antenna_height_m = 2, model = "pessimistic" }
protocol = { full_fix = true, flood = { period_s = 2.5 } }
[radio]
bitrate_bps = 9600
overhead_bytes = 8.0
max_payload_bytes = 200
turnaround_ms = 2
tx_power_dbm = [10, 27.5, 10]
sensitivity_dbm = -110
carrier_sense_us = 250
rssi_bias_db = 2
rssi_noise_db = 1
late_capture = true
[channel]
range_m = 1000
path_loss_exponent = 3
shadowing_db = 8
shadowing_distance_m = 50
capture_db = 6
loss = 0.3
loss_burst_s = 2
corruption = 0.5
max_scored_loss = 0.6
bit_error_rate = 0.001
mid_frame_fades = true
carrier_miss = 0.1
carrier_margin_db = 3
tx_power_spread_db = 4
sensitivity_spread_db = 5
noise_rise_db = 6
[gnss]
accuracy_m = 9
error_sigma_m = 2
error_correlation_s = 30
velocity_accuracy_mps = 1
first_fix_s = 5
time_error_us = 10
drift_ppm = 40
latency_ms = 250
[motion]
foot_speed_mps = 4
vehicle_speed_mps = 30
vehicle_acceleration_mps2 = 2
boarding_s = 0
[budget]
airtime = 0.2
battery_wh = 5
reserve = 0.1
shift_s = 1000
base_mw = 10
receive_mw = 20
transmit_mw = 30
amplifier_efficiency = 0.5
initial_charge = 0.75
hourly_airtime = 0.02
[storage]
sync_ms = 150
[[fault]]
at_s = 1.5
kind = "crash"
radios = [1, 0, 1]
duration_s = 45
storage = "old"
[[fault]]
at_s = 2
kind = "loss"
radios = "all"
loss = 0.9
[[fault]]
at_s = 3
kind = "helicopter_lift"
busiest = 1
duration_s = 10
east_m = 400
[[fault]]
at_s = 4
kind = "emergency"
random = 2
)";

void expect_full_parameters(const Scenario& scenario) {
  using testing::ElementsAre;
  using testing::FieldsAre;
  EXPECT_EQ(scenario.seed, 9223372036854775807U);
  EXPECT_THAT(scenario.origin, FieldsAre(-33.5, 151));
  EXPECT_THAT(scenario.radio, FieldsAre(9600, 8, 200, 2, ElementsAre(27.5, 10, 0, 0, 0, 0, 0, 0), 2,
                                        -110, 250, 2, 1, true, 0, 5, 8, 0));
  EXPECT_THAT(scenario.channel,
              FieldsAre(1000, 3, 8, 50, 6, 0.3, 2, 0.5, 0.6, 0.001, true, 0.1, 3, 4, 5, 6));
  EXPECT_THAT(scenario.gnss, FieldsAre(9, 1, 10, 40, 250));
  EXPECT_THAT(scenario.gnss_error, FieldsAre(2, 30, 5));
  EXPECT_THAT(scenario.motion, FieldsAre(4, 30, 2, 0));
  EXPECT_THAT(scenario.budget, FieldsAre(0.2, 5, 0.1, 1000, 10, 20, 30, 0.5, 0.75, 0.02));
  EXPECT_EQ(scenario.storage.sync_ms, 150);
  EXPECT_THAT(scenario.protocol_settings, ElementsAre(FieldsAre("flood.period_s", 2.5, testing::_),
                                                      FieldsAre("full_fix", 1, testing::_)));
  EXPECT_EQ(scenario.terrain.antenna_height_m, 2);
  EXPECT_EQ(scenario.terrain.model, TerrainModel::pessimistic);
  EXPECT_THAT(*scenario.terrain.grid, FieldsAre(1, 1, Vector2{100, 100}, Vector2{0, -10},
                                                ElementsAre(321.5), testing::IsEmpty()));
  EXPECT_EQ(scenario.roster, (Roster{{}, {"Ada", "", ""}}));
}

class ScenarioFile : public testing::Test {
 protected:
  ScenarioFile() {
    directory.write_file("tracks.csv",
                         "time_s,radio,east_m,north_m,aboard\n0,0,0,0,0\n0,1,9,0,0\n");
    directory.write_file("roster.csv", "radio,name\n1,Ada\n");
    directory.write_file("grid.asc", "ncols 1 nrows 1 xllcorner 0 yllcorner 0 cellsize 100 321.5");
  }

  Scenario load_text(const std::string& text, const std::vector<std::string>& overrides = {}) {
    return load_scenario(directory.write_file("s.toml", text), overrides);
  }

  void expect_error(const std::string& text, const std::string& message,
                    const std::vector<std::string>& overrides = {}) {
    EXPECT_THAT([&] { load_text(text, overrides); }, throws_input_error(message)) << text;
  }

  TemporaryDirectory directory;
};

TEST_F(ScenarioFile, AppliesTheDefaults) {
  const Scenario scenario = load_text(prefix);
  EXPECT_EQ(scenario.seed, 1U);
  EXPECT_EQ(scenario.roster.size(), 2U);
  EXPECT_THAT(scenario.channel, testing::FieldsAre(2500, 3.5, 4, 100, 10, 0.15, 0.2, 0.01, 0.3, 0,
                                                   false, 0, 0, 0, 0, 0));
  EXPECT_THAT(scenario.gnss_error, testing::FieldsAre(1.5, 60, 30));
}

TEST_F(ScenarioFile, ReadsEveryKey) {
  const Scenario scenario = load_text(full_scenario);
  expect_full_parameters(scenario);
  const double forever_s = Fault{}.duration_s;
  const std::vector<Fault> expected = {
      {1.5, 45, FaultKind::crash, RadioSelection::listed, {0, 1}, 0, CrashStorage::old, {}, 0, {}},
      {2, forever_s, FaultKind::loss, RadioSelection::all, {}, 0, {}, {}, 0.9, {}},
      {3, 10, FaultKind::helicopter_lift, RadioSelection::busiest, {}, 1, {}, {}, 0, {400, 0}},
      {4, forever_s, FaultKind::emergency, RadioSelection::random, {}, 2, {}, {}, 0, {}}};
  EXPECT_EQ(scenario.faults, expected);
  EXPECT_THAT(scenario.protocol_settings[0].location, testing::EndsWith("s.toml:7"));
}

TEST_F(ScenarioFile, ListsEveryInputPath) {
  const std::filesystem::path root = directory.get_path();
  EXPECT_THAT(load_text(full_scenario).input_paths,
              testing::UnorderedElementsAre(root / "s.toml", root / "tracks.csv",
                                            root / "roster.csv", root / "grid.asc"));
}

TEST_F(ScenarioFile, WrittenScenarioLoadsToEqualValues) {
  const Scenario original = load_text(full_scenario);
  const Scenario copy = load_scenario(write_scenario(original, directory.get_path() / "a" / "b"));
  expect_full_parameters(copy);
  EXPECT_EQ(copy.faults, original.faults);
  EXPECT_EQ(*copy.tracks, *original.tracks);
  EXPECT_THAT([&] { write_scenario(original, directory.get_path() / "tracks.csv"); },
              throws_input_error("cannot create the directory"));
}

TEST_F(ScenarioFile, ARadioLoadsItWithoutGroundTruth) {
  const std::filesystem::path path = directory.write_file("s.toml", full_scenario);
  std::filesystem::remove(directory.get_path() / "tracks.csv");
  const Scenario scenario = load_scenario_without_tracks(path, {}, 2);
  expect_full_parameters(scenario);
  EXPECT_TRUE(scenario.faults.empty());
  const Provisioning provisioning = make_provisioning(scenario, 1, {}, 1000);
  EXPECT_EQ(provisioning.radio_count, 2U);
  EXPECT_EQ(provisioning.motion.vehicle_speed_mps, 30);
}

TEST_F(ScenarioFile, OverridesReplaceAndAddKeys) {
  const Scenario scenario = load_text(
      full_scenario,
      {"seed=7", "channel.loss = 0.5", "fault.0.storage=empty", "radio.tx_power_dbm=[20, 5, 0]"});
  EXPECT_EQ(scenario.seed, 7U);
  EXPECT_EQ(scenario.channel.loss, 0.5);
  EXPECT_EQ(scenario.faults[0].storage, CrashStorage::empty);
  EXPECT_EQ(scenario.radio.power_level_count, 3U);
  EXPECT_EQ(load_text(prefix, {"gnss.first_fix_s=1"}).gnss_error.first_fix_s, 1);
  expect_error(prefix, "override \"channel.loss=2\": channel.loss = 2: expected",
               {"channel.loss=2"});
  expect_error(prefix, "expected KEY=VALUE", {"seed"});
  expect_error(full_scenario, "no such table", {"fault.4.at_s=1"});
}

TEST_F(ScenarioFile, RepeatsAFaultUntilTheEndOrItsCount) {
  const std::string fault = prefix + "[[fault]]\nkind = 'crash'\nradios = [0]\nat_s = 10\n";
  const auto list_times_s = [&](const std::string& keys) {
    std::vector<double> times_s;
    for (const Fault& element : load_text(fault + keys).faults) {
      times_s.push_back(element.at_s);
    }
    return times_s;
  };
  EXPECT_EQ(list_times_s("duration_s = 5\nperiod_s = 25"), (std::vector<double>{10, 35, 60}));
  EXPECT_EQ(list_times_s("duration_s = 5\nperiod_s = 25\ncount = 2"),
            (std::vector<double>{10, 35}));
  expect_error(fault + "period_s = 25", "needs a duration_s below its period_s");
  expect_error(fault + "count = 2", "needs period_s");
  expect_error(fault + "duration_s = 0\nperiod_s = 1", "exceed the limit of 100000 faults",
               {"duration_s=3456000"});
}

TEST_F(ScenarioFile, KeepsKeyChangesAndBatteryChangesInItsCopy) {
  const std::string change = "[[key_change]]\nat_s = 20\n";
  const Scenario scenario =
      load_text(prefix + change + "excluded_radios = [0]\n[[key_change]]\nat_s = 30\n" +
                "[[fault]]\nkind = 'crash'\nradios = [0]\nat_s = 10\nbattery_change = true");
  const Scenario copy = load_text(format_scenario(scenario, false));
  EXPECT_EQ(copy.key_changes, (std::vector<KeyChangeEvent>{{20, {0}}, {30, {}}}));
  EXPECT_TRUE(copy.faults.at(0).changes_battery);
  expect_error(prefix + change + change, "after the previous change at 20");
  expect_error(prefix + change + "excluded_radios = [99]", "excluded_radios");
}

TEST_F(ScenarioFile, NamesFileLineAndKeyOfEachError) {
  expect_error("tracks = \"tracks.csv\"", "s.toml:1: duration_s: this key is required");
  expect_error("duration_s = 1.5", "s.toml:1: duration_s = 1.5: expected an integer");
  expect_error("duration_s = 3456001", "from 1 to 3456000 s, which is 40 days, because");
  expect_error("duration_s = 1", "exactly one of tracks, [generator] and [incident]");
  expect_error(prefix + "[generator]", "exactly one of tracks, [generator] and [incident]");
  expect_error("duration_s = 1\ntracks = \"x.csv\"", "s.toml:2: tracks = \"x.csv\": cannot read");
  expect_error("duration_s = 1\ntracks = \".\"", "Is a directory");
  expect_error(prefix + "sed = 1", "s.toml:3: sed = 1: unknown key");
  expect_error(prefix + "seed = ", "s.toml:3: invalid TOML");
  expect_error(prefix + "channel = 1", "expected a table");
  expect_error(prefix + "[channel]\nlos = 1", "s.toml:4: channel.los = 1: unknown key");
  expect_error(prefix + "[channel]\nloss = 15", "s.toml:4: channel.loss = 15: expected a number");
  expect_error(prefix + "[channel]\nloss = nan", "channel.loss = nan");
  expect_error(prefix + "[channel]\nloss = true", "channel.loss = true");
  expect_error(prefix + "[radio]\ntx_power_dbm = []", "at least one element");
  expect_error(prefix + "[radio]\ntx_power_dbm = [1,2,3,4,5,6,7,8,9]", "at most 8 levels");
  expect_error(prefix + "[motion]\nvehicle_speed_mps = 4", "at least foot_speed_mps = 5");
  expect_error(prefix + "[protocol]\nround_s = \"x\"", "s.toml:4: protocol.round_s = \"x\"");
  expect_error(prefix + "[terrain]", "s.toml:3: terrain.grid: this key is required");
  expect_error(prefix + "[terrain]\ngrid = \"grid.asc\"\norigin_x_m = 95",
               "radio 1 is at (9, 0) at time_s = 0, outside the grid");
  EXPECT_THAT([&] { load_scenario(directory.get_path() / "none.toml"); },
              throws_input_error("none.toml: cannot read: No such file"));
}

TEST_F(ScenarioFile, NamesTheKeyOfEachFaultError) {
  const auto expect_fault_error = [&](const std::string& keys, const std::string& message) {
    expect_error(prefix + "fault = [{ at_s = 1, " + keys + " }]", message);
  };
  expect_error(prefix + "[fault]", "each written [[fault]]");
  expect_fault_error("kind = 'fire', radios = [0]", "expected one of crash, pause");
  expect_fault_error("kind = 'crash'", "exactly one of radios, busiest and random");
  expect_fault_error("kind = 'crash', radios = [0], random = 1", "exactly one of");
  expect_fault_error("kind = 'crash', radios = [0, 2]", "from 0 to 1, found 2");
  expect_fault_error("kind = 'crash', radios = 'some'", "expected \"all\"");
  expect_fault_error("kind = 'crash', busiest = 3", "fault.busiest = 3");
  expect_fault_error("kind = 'pause', random = 1, storage = 'old'", "fault.storage = \"old\"");
  expect_fault_error("kind = 'loss', random = 1", "fault.loss: this key is required");
  expect_fault_error("kind = 'gnss_jump', random = 1", "nonzero east_m or north_m");
  expect_fault_error("kind = 'helicopter_lift', random = 1, east_m = 9", "duration_s: this key");
  expect_fault_error("kind = 'airborne', random = 1", "fault.altitude_m: this key is required");
  expect_fault_error("kind = 'foreign_carrier', random = 1", "fault.random = 1: unknown key");
  expect_fault_error("kind = 'foreign_carrier', duty = 0", "fault.duty = 0: expected");
  expect_fault_error("kind = 'second_incident', random = 1, delay_s = 0", "fault.delay_s = 0");
}

TEST(HelicopterLift, DisplacementGrowsLinearlyAndRemains) {
  Fault fault;
  fault.at_s = 10;
  fault.duration_s = 20;
  fault.offset_m = {1000, 0};
  EXPECT_THAT(get_lift_state(fault, 10), testing::FieldsAre(Vector2{}, Vector2{}));
  EXPECT_THAT(get_lift_state(fault, 15), testing::FieldsAre(Vector2{250, 0}, Vector2{50, 0}));
  EXPECT_THAT(get_lift_state(fault, 31), testing::FieldsAre(Vector2{1000, 0}, Vector2{}));
}

}  // namespace
}  // namespace ridgeline
