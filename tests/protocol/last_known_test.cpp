// A restarted radio shows a last known position only after its neighbors' statements.
#include <gtest/gtest.h>

#include "protocol/harness/frame_codec.hpp"
#include "protocol/mesh_test.hpp"

namespace ridgeline::harness {
namespace {

class LastKnownTest : public MeshTest {
 protected:
  void SetUp() override {
    subject_radio.track = make_patrol_track(subject_start_m, 4000);
    warm_up_mesh();
    old_storage = mesh.get_radio(observer).platform.get_durable_storage();
  }

  /// Crashes the subject at `time_s`, and rolls the observer back to `old_storage` 20 s later.
  void roll_back_observer(double time_s) {
    mesh.run_until(time_s);
    mesh.crash_radio(subject);
    mesh.run_until(time_s + 20);
    newest_fix_s = get_subject_entry().fix_time_s;
    restart_radio(observer, 1, old_storage);
  }

  [[nodiscard]] bool is_uplink(const AirFrame& frame) const {
    const std::optional<core::Slot> slot = codec.get_schedule().find_slot(frame.start_us, 0);
    return slot && slot->kind == core::SlotKind::uplink;
  }

  /// Expects no position for 700 s, and the newest one once `filter_frame` has been removed.
  void expect_withheld_until_repair() {
    mesh.get_radio(observer).is_view_checked = false;
    mesh.run_until(mesh.get_time_s() + 700, [&] {
      ASSERT_EQ(get_subject_entry().status, EntryStatus::unknown) << "time_s=" << mesh.get_time_s();
    });
    mesh.filter_frame = {};
    mesh.run_until(mesh.get_time_s() + 60);
    EXPECT_EQ(get_subject_entry().status, EntryStatus::recovered);
    EXPECT_EQ(get_subject_entry().fix_time_s, newest_fix_s);
  }

  FrameCodec codec{mesh.get_radio(observer).provisioning};
  Bytes old_storage;
  IncidentTimeS newest_fix_s = 0;
};

TEST_F(LastKnownTest, LostRepliesAreNoAgreement) {
  roll_back_observer(400);
  mesh.filter_frame = [&](const AirFrame& frame, RadioId receiver) {
    return receiver != observer || is_uplink(frame);
  };
  expect_withheld_until_repair();
}

TEST_F(LastKnownTest, RecentStorageIsNotTrustedWhileQueriesAreLost) {
  roll_back_observer(warm_up_s + 70);
  mesh.filter_frame = [&](const AirFrame& frame, RadioId receiver) {
    return (receiver != observer && frame.sender != observer) || is_uplink(frame);
  };
  expect_withheld_until_repair();
}

TEST_F(LastKnownTest, TrackNewerThanStorageIsNotTakenForTheNewest) {
  // Radio 1 misses the subject's last reports, and then exchanges digests with the observer only.
  mesh.run_until(250);
  mesh.get_radio(1).is_view_checked = false;
  mesh.filter_frame = [&](const AirFrame& frame, RadioId receiver) {
    return frame.sender != 1 && receiver != 1;
  };
  roll_back_observer(400);
  mesh.filter_frame = [&](const AirFrame& frame, RadioId receiver) {
    return (frame.sender <= 1) == (receiver <= 1) || is_uplink(frame);
  };
  expect_withheld_until_repair();
}

TEST_F(LastKnownTest, OlderDurableTrackIsNotShownDuringTheSyncOfTheNewest) {
  mesh.get_radio(observer).is_view_checked = false;
  roll_back_observer(400);
  mesh.get_radio(observer).sync_duration_us = 100 * microseconds_per_second;
  mesh.run_until(800, [&] {
    const MapEntry entry = get_subject_entry();
    ASSERT_TRUE(entry.status == EntryStatus::unknown || entry.fix_time_s == newest_fix_s)
        << "time_s=" << mesh.get_time_s();
  });
  EXPECT_EQ(get_subject_entry().status, EntryStatus::recovered);
}

}  // namespace
}  // namespace ridgeline::harness
