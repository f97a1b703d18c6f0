#include "protocol/platform/position_parameters.hpp"

#include <gtest/gtest.h>

#include "protocol/harness/test_mesh.hpp"
#include "protocol/tracking/track.hpp"

namespace ridgeline::harness {
namespace {

/// One difference between two radios' configurations.
struct Difference {
  const char* name;
  void (*change_provisioning)(Provisioning&) = [](Provisioning&) {};
  std::vector<SettingValue> settings = {};
};

void PrintTo(const Difference& difference, std::ostream* stream) { *stream << difference.name; }

/// Returns the status of radio 1 on radio 0's map, where only radio 0 has the `difference`.
EntryStatus get_received_status(const Difference& difference) {
  TestMesh mesh(make_provisioning(2));
  mesh.run_until(1);
  mesh.crash_radio(0);
  difference.change_provisioning(mesh.get_radio(0).provisioning);
  mesh.settings = difference.settings;
  mesh.boot_radio(0);
  mesh.run_until(150);
  return mesh.get_entry(0, 1).status;
}

/// Returns the status of the silent radio 1 after radio 0 has restarted with the `difference`.
EntryStatus get_stored_status(const Difference& difference) {
  TestMesh mesh(make_provisioning(2));
  mesh.run_until(150);
  mesh.crash_radio(0);
  mesh.crash_radio(1);
  difference.change_provisioning(mesh.get_radio(0).provisioning);
  mesh.settings = difference.settings;
  mesh.boot_radio(0);
  mesh.run_until(400);
  return mesh.get_entry(0, 1).status;
}

TEST(PositionParametersTest, EqualValuesAreAccepted) {
  const Difference negative_zero{"negative_zero",
                                 [](Provisioning& other) { other.origin.longitude_deg = -0.0; }};
  EXPECT_EQ(get_received_status(negative_zero), EntryStatus::live);
  EXPECT_EQ(get_stored_status(negative_zero), EntryStatus::recovered);
}

// State files and record checksums are bound to these values.
TEST(PositionParametersTest, DefaultsKeepTheMeaningOfStoredTracks) {
  struct Row {
    std::uint32_t radio_count;
    double bitrate_bps;
    int cycle_s;
    int shard_count;
  };
  for (const Row row : {Row{3, 1200, 43, 2}, Row{400, 20'000, 5, 3}, Row{1000, 20'000, 4, 7},
                        Row{1500, 20'000, 4, 7}, Row{2000, 20'000, 4, 7}}) {
    SCOPED_TRACE(testing::Message() << "radio_count=" << row.radio_count);
    Provisioning provisioning = make_provisioning(row.radio_count);
    provisioning.radio.bitrate_bps = row.bitrate_bps;
    const core::Settings settings = core::resolve_settings(provisioning, {});
    const auto parameters = core::list_track_parameters(settings);
    EXPECT_EQ(parameters[0].value, row.cycle_s);
    EXPECT_EQ(parameters[1].value, row.shard_count);
    const core::Track track{.fix_time_s = 0, .confirmed_time_s = 0, .drift = {4, 0}};
    EXPECT_EQ(core::TrackModel(provisioning, settings).get_fix(track).velocity.east_cmps,
              core::get_cell_center(track.drift).east_cm / (row.cycle_s * row.shard_count));
  }
}

using PositionParameterTest = testing::TestWithParam<Difference>;

TEST_P(PositionParameterTest, FramesOfAnotherValueAreRefused) {
  EXPECT_EQ(get_received_status(GetParam()), EntryStatus::unknown);
}

TEST_P(PositionParameterTest, RecordsOfAnotherValueAreRefused) {
  EXPECT_EQ(get_stored_status(GetParam()), EntryStatus::unknown);
}

INSTANTIATE_TEST_SUITE_P(
    Parameters, PositionParameterTest,
    testing::Values(
        Difference{"latitude", [](Provisioning& other) { other.origin.latitude_deg += 0.01; }},
        Difference{"longitude", [](Provisioning& other) { other.origin.longitude_deg += 1e-7; }},
        Difference{"accuracy", [](Provisioning& other) { ++other.gnss.accuracy_m; }},
        Difference{"foot_speed", [](Provisioning& other) { --other.motion.foot_speed_mps; }},
        Difference{"vehicle_speed", [](Provisioning& other) { --other.motion.vehicle_speed_mps; }},
        Difference{"acceleration",
                   [](Provisioning& other) { --other.motion.vehicle_acceleration_mps2; }},
        Difference{"boarding", [](Provisioning& other) { ++other.motion.boarding_s; }},
        Difference{.name = "cycle", .settings = {{"cycle_s", 6}}},
        Difference{.name = "shard_count", .settings = {{"shard_count", 4}}},
        Difference{.name = "error_bound", .settings = {{"error_bound_m", 6}}},
        Difference{.name = "velocity_delay", .settings = {{"velocity_delay", 0}}}));

}  // namespace
}  // namespace ridgeline::harness
