// A restarted radio hears its neighbors, but they do not hear it.
#include <gtest/gtest.h>

#include "protocol/harness/frame_inspector.hpp"
#include "protocol/mesh_test.hpp"

namespace ridgeline::harness {
namespace {

class OneWayLinkTest : public MeshTest {
 protected:
  /// Lets the subject walk and die, and returns the observer's storage of 300 s before that.
  Bytes lose_subject() {
    subject_radio.track = make_patrol_track(subject_start_m, 4000);
    warm_up_mesh();
    Bytes old_storage = mesh.get_radio(observer).platform.get_durable_storage();
    mesh.run_until(warm_up_s + 300);
    mesh.crash_radio(subject);
    mesh.run_until(mesh.get_time_s() + 200);
    return old_storage;
  }
  /// The observer also misses all frames but uplinks, since those could repeat the subject's track.
  void restrict_links() {
    mesh.filter_frame = [this](const AirFrame& frame, RadioId receiver) {
      return frame.sender != observer &&
             (receiver != observer || inspector.inspect_frame(frame).is_plain_report());
    };
    mesh.get_radio(observer).is_view_checked = false;
  }

  FrameInspector inspector{subject_radio.provisioning};
};

TEST_F(OneWayLinkTest, PositionFromOldStorageIsWithheldUntilANeighborHearsTheQueries) {
  const Bytes old_storage = lose_subject();
  const IncidentTimeS shown_s = get_subject_entry().fix_time_s;
  restrict_links();
  restart_radio(observer, 1, old_storage);
  mesh.run_until(mesh.get_time_s() + 200);
  EXPECT_EQ(get_subject_entry().status, EntryStatus::unknown);

  mesh.filter_frame = {};
  mesh.run_until(mesh.get_time_s() + 30);
  EXPECT_EQ(get_subject_entry().status, EntryStatus::recovered);
  EXPECT_GE(get_subject_entry().fix_time_s, shown_s);
}

TEST_F(OneWayLinkTest, PositionFromOldStorageIsShownAtTheTimeout) {
  const Bytes old_storage = lose_subject();
  restrict_links();
  restart_radio(observer, 1, old_storage);
  mesh.run_until(mesh.get_time_s() + 640);
  EXPECT_EQ(get_subject_entry().status, EntryStatus::recovered);
}

TEST_F(OneWayLinkTest, PositionFromOriginalStorageIsShownInTimeAfterALongOutage) {
  lose_subject();
  const IncidentTimeS shown_s = get_subject_entry().fix_time_s;
  restrict_links();
  restart_radio(observer, 200);
  mesh.run_until(mesh.get_time_s() + 120);
  EXPECT_EQ(get_subject_entry().status, EntryStatus::recovered);
  EXPECT_EQ(get_subject_entry().fix_time_s, shown_s);
}

}  // namespace
}  // namespace ridgeline::harness
