#include "protocol/harness/frame_inspector.hpp"
#include "protocol/mesh_test.hpp"

namespace ridgeline::harness {
namespace {

/// The subject falls silent at 295 s, and the observer restarts with its storage of 240 s: too
/// recent for its times to reveal the loss.
class RecentStorageTest : public MeshTest {
 protected:
  static constexpr double boot_s = 310;

  void SetUp() override {
    subject_radio.track = make_patrol_track(subject_start_m, 600);
    warm_up_mesh();
    mesh.run_until(240);
    const Bytes old_storage = mesh.get_radio(observer).platform.get_durable_storage();
    const IncidentTimeS old_fix_time_s = get_subject_entry().fix_time_s;
    mesh.run_until(295);
    mesh.crash_radio(subject);
    mesh.run_until(boot_s - 1);
    fix_time_s = get_subject_entry().fix_time_s;
    ASSERT_GT(fix_time_s, old_fix_time_s);
    restart_radio(observer, 1, old_storage);
  }
  void expect_newest_position() {
    EXPECT_EQ(get_subject_entry().status, EntryStatus::recovered);
    EXPECT_EQ(get_subject_entry().fix_time_s, fix_time_s);
  }

  IncidentTimeS fix_time_s = 0;
};

TEST_F(RecentStorageTest, ShowsTheNeighborsNewerPositionInTime) {
  mesh.loss = 0.15;
  mesh.run_until(boot_s + 120);
  expect_newest_position();
}

TEST_F(RecentStorageTest, LostAnswersAreNoAgreement) {
  FrameInspector inspector(subject_radio.provisioning);
  mesh.filter_frame = [&](const AirFrame& frame, RadioId receiver) {
    return receiver != observer || mesh.get_time_s() > boot_s + 80 ||
           inspector.inspect_frame(frame).is_plain_report();
  };
  mesh.run_until(boot_s + 120);
  expect_newest_position();
}

TEST_F(RecentStorageTest, RadioThatIsNotHeardShowsItsStoredPositionAtTheTimeout) {
  FrameInspector inspector(subject_radio.provisioning);
  mesh.get_radio(observer).is_view_checked = false;
  mesh.record_event(observer, RadioEvent::gnss_outage_begin);
  mesh.filter_frame = [&](const AirFrame& frame, RadioId receiver) {
    return frame.sender != observer &&
           (receiver != observer || inspector.inspect_frame(frame).is_plain_report());
  };
  mesh.run_until(boot_s + 600);
  EXPECT_EQ(get_subject_entry().status, EntryStatus::unknown);
  mesh.run_until(boot_s + 720);
  EXPECT_EQ(get_subject_entry().status, EntryStatus::recovered);
}

TEST_F(RecentStorageTest, EmptyRadioAsksTheNeighborsThatItMeetsAfterItsRecovery) {
  mesh.get_radio(observer).is_isolated = true;
  restart_radio(observer, 1, Bytes{});
  mesh.run_until(boot_s + 200);
  EXPECT_EQ(get_subject_entry().status, EntryStatus::unknown);
  mesh.get_radio(observer).is_isolated = false;
  mesh.run_until(boot_s + 260);
  expect_newest_position();
}

}  // namespace
}  // namespace ridgeline::harness
