#include "cluster/recorded_scenario.hpp"

#include <gmock/gmock.h>

#include "scenario/input_error.hpp"
#include "support/temporary_directory.hpp"

namespace ridgeline {
namespace {

using testing::FieldsAre;

class RecordedScenarioTest : public testing::Test {
 protected:
  Scenario load_tables(const std::string& tables, std::uint8_t format_version,
                       const std::vector<std::string>& overrides = {}) {
    directory_.write_file("tracks.csv", "time_s,radio,east_m,north_m,aboard\n0,0,0,0,0\n");
    return load_recorded_scenario(
        directory_.write_file("run.toml", "duration_s = 60\ntracks = 'tracks.csv'\n" + tables),
        overrides, format_version);
  }

  static auto get_transceiver_keys(const Scenario& scenario) {
    const RadioParameters& radio = scenario.radio;
    return std::tuple(radio.carrier_sense_us, radio.rssi_bias_db, radio.rssi_noise_db,
                      radio.late_capture);
  }

  TemporaryDirectory directory_;
};

TEST_F(RecordedScenarioTest, Versions2And3HaveAnIdealTransceiverAndAFixedRange) {
  for (const std::uint8_t version : {2, 3}) {
    const Scenario scenario = load_tables("[radio]\ntx_power_dbm = [0]\n", version);
    EXPECT_THAT(get_transceiver_keys(scenario), FieldsAre(0, 0, 0, true));
    EXPECT_EQ(scenario.channel.range_m, 2500);
  }
}

TEST_F(RecordedScenarioTest, Version3HasThePessimisticTerrainModel) {
  directory_.write_file("grid.asc",
                        "ncols 2\nnrows 2\nxllcorner -50\nyllcorner -50\ncellsize 50\n0 0\n0 0\n");
  const std::string table = "[terrain]\ngrid = 'grid.asc'\n";
  EXPECT_EQ(load_tables(table, 3).terrain.model, TerrainModel::pessimistic);
  EXPECT_NE(load_tables(table, 4).terrain.model, TerrainModel::pessimistic);
}

TEST_F(RecordedScenarioTest, Version5ReadsAProjectedGridWithoutACoordinateSystemAsLocal) {
  directory_.write_file("grid.asc",
                        "ncols 1\nnrows 1\nxllcenter 6e5\nyllcenter 4e6\ncellsize 50\n7\n");
  const std::string table = "[terrain]\ngrid = 'grid.asc'\norigin_x_m = 6e5\norigin_y_m = 4e6\n";
  EXPECT_EQ(load_tables(table, 5).terrain.grid->get_elevation_m({}), 7);
  EXPECT_THROW(load_tables(table, 6), MissingCrsError);
}

TEST_F(RecordedScenarioTest, Version4HasTheIncidentTracksOfItsRelease) {
  directory_.write_file("fire.geojson",
                        R"({"type": "LineString", "coordinates": [[-121, 39.5], [-121, 39.501]]})");
  directory_.write_file("crews.csv", "crew,division,people,location\nStaff,,1,39.5 -121.0\n");
  const auto path = directory_.write_file(
      "run.toml",
      "duration_s = 60\n[incident]\nperimeter = 'fire.geojson'\ncrews = 'crews.csv'\n"
      "command_post = '39.5 -121.0'\n");
  const Scenario scenario = load_recorded_scenario(path, {}, 4);
  // As `ridgeline generate` of commit 81be83c writes it.
  const Vector2 expected_m{-38.74, -56.32};
  EXPECT_LT(get_length(scenario.get_track_state(1 - scenario.command_post.value(), 60).position_m -
                       expected_m),
            0.01);
}

TEST_F(RecordedScenarioTest, StatedKeysTakePrecedenceOverFormerDefaults) {
  EXPECT_EQ(load_tables("[channel]\nrange_m = 900\n", 3).channel.range_m, 900);
  EXPECT_EQ(load_tables("", 3, {"channel.range_m=700"}).channel.range_m, 700);
}

// If a default changes, increment `record_version` and add the old value to `former_defaults`.
TEST_F(RecordedScenarioTest, Version4KeepsItsDefaults) {
  const Scenario scenario = load_tables("", 4);
  EXPECT_THAT(get_transceiver_keys(scenario), FieldsAre(400, 3, 1.5, false));
  const ChannelParameters& channel = scenario.channel;
  EXPECT_THAT(std::tie(channel.range_m, channel.path_loss_exponent, channel.shadowing_db,
                       channel.shadowing_distance_m, channel.loss, channel.max_scored_loss),
              FieldsAre(2500, 3.5, 4, 100, 0.15, 0.30));
  EXPECT_THAT(scenario.gnss_error, FieldsAre(1.5, 60, 30));
  EXPECT_EQ(scenario.gnss.accuracy_m, 5);
}

}  // namespace
}  // namespace ridgeline
