// A host that knows that its storage is no backup needs no neighbor to confirm it.
#include <gtest/gtest.h>

#include "protocol/mesh_test.hpp"
#include "protocol/state/track_store.hpp"

namespace ridgeline::harness {
namespace {

using OriginalStorageTest = MeshTest;

TEST_F(OriginalStorageTest, PositionIsShownInTimeAfterALongOutageOfAllRadiosWithScarceAirtime) {
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    mesh.get_radio(radio).provisioning.budget.airtime = 0.005;
  }
  warm_up_mesh();
  mesh.run_until(300);
  const IncidentTimeS shown_s = get_subject_entry().fix_time_s;
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    mesh.crash_radio(radio);
  }
  mesh.run_until(430);
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    if (radio != subject) {
      mesh.boot_radio(radio);
    }
  }
  mesh.run_until(550);
  EXPECT_EQ(get_subject_entry().status, EntryStatus::recovered);
  EXPECT_EQ(get_subject_entry().fix_time_s, shown_s);
}

TEST_F(OriginalStorageTest, DamageThatTheHostReportsIsStoredAsAPossibleLoss) {
  warm_up_mesh();
  TestRadio& radio = mesh.get_radio(observer);
  const core::Context context(radio.provisioning, core::resolve_settings(radio.provisioning, {}),
                              radio.platform);
  for (const bool is_damaged : {false, true}) {
    radio.platform.reports_damage = is_damaged;
    restart_radio(observer, 1);
    mesh.run_until(mesh.get_time_s() + 3);
    core::TrackStore store(context);
    store.scan_records();
    EXPECT_EQ(store.load_record(observer).is_incomplete, is_damaged);
  }
}

}  // namespace
}  // namespace ridgeline::harness
