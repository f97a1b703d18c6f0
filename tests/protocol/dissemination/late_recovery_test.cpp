// Small meshes with coded gossip whose maps recover late from a restart or a time correction.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "protocol/harness/test_mesh.hpp"
#include "protocol/harness/time_error.hpp"

namespace ridgeline::harness {
namespace {

/// Restarts one of 30 radios during an emergency. Returns how many others are not live on its map
/// 120 s later.
int count_missing_entries_after_restart(double airtime, std::uint64_t seed) {
  constexpr RadioId radio_count = 30;
  Provisioning provisioning = make_listen_before_talk_provisioning(radio_count);
  provisioning.budget.airtime = airtime;
  TestMesh mesh(provisioning, 0, seed);
  mesh.loss = 0.15;
  for (RadioId radio = 0; radio < radio_count; ++radio) {
    mesh.get_radio(radio).track = make_patrol_track({radio * 200.0, 0}, 400);
  }
  mesh.run_until(200);
  mesh.set_emergency(1, true);
  mesh.run_until(250);
  mesh.crash_radio(0);
  mesh.boot_radio(0);
  mesh.run_until(370);
  int missing_count = 0;
  for (RadioId subject = 1; subject < radio_count; ++subject) {
    missing_count += mesh.get_entry(0, subject).status == EntryStatus::live ? 0 : 1;
  }
  return missing_count;
}

/// Three receivers correct a shared time that was 3 s behind, beside `post_count` radios without a
/// fix. Returns the number of seconds in which the second is not live on the map of the first.
int count_stale_seconds_after_correction(RadioId post_count) {
  constexpr RadioId receiver_count = 3;
  constexpr int correction_s = 80;
  TestMesh mesh(make_provisioning(receiver_count + post_count));
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    add_time_error(mesh, radio, -3, correction_s);
    if (radio >= receiver_count) {
      mesh.get_radio(radio).provisioning.uses_mesh_time = true;
      mesh.get_radio(radio).filter_sample = [](GnssSample) { return std::optional<GnssSample>(); };
    }
  }
  mesh.run_until(correction_s);
  int stale_s = 0;
  mesh.run_until(300, [&] { stale_s += mesh.get_entry(0, 1).status == EntryStatus::live ? 0 : 1; });
  EXPECT_EQ(mesh.get_entry(0, 1).status, EntryStatus::live);
  return stale_s;
}

TEST(LateRecoveryTest, RestartedRadioRebuildsItsMapAtOnePercentOfAirtime) {
  EXPECT_EQ(count_missing_entries_after_restart(0.01, 1), 0);
}

TEST(LateRecoveryTest, RestartedRadioRebuildsItsMapAtThreePerMilleOfAirtime) {
  int missing_count = 0;
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    missing_count += count_missing_entries_after_restart(0.003, seed);
  }
  EXPECT_EQ(missing_count, 0);
}

TEST(LateRecoveryTest, MapsStayLiveAcrossAForwardTimeCorrection) {
  EXPECT_LE(count_stale_seconds_after_correction(0), 15);
}

TEST(LateRecoveryTest, RadiosWithoutAFixDelayNoTimeCorrection) {
  EXPECT_LE(count_stale_seconds_after_correction(2), 15);
}

}  // namespace
}  // namespace ridgeline::harness
