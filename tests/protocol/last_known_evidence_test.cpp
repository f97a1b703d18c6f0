// The evidence that a radio requires before it shows a last known position after a storage loss.
#include "protocol/harness/frame_inspector.hpp"
#include "protocol/reconciliation/reconciler_fixture.hpp"

namespace ridgeline::harness {
namespace {

/// Radio `peer` has as old a track of the subject as the observer.
class LastKnownEvidenceTest : public ReconcilerTest {
 protected:
  static constexpr RadioId peer = 1;

  LastKnownEvidenceTest() {
    for (RadioId radio = 0; radio <= subject; ++radio) {
      mesh.get_radio(radio).is_view_checked = false;
    }
  }

  /// `observer` and `peer` hear each other, and only the plain reports of radios that do not hear
  /// them.
  void restrict_links() {
    mesh.filter_frame = [this](const AirFrame& frame, RadioId receiver) {
      return (frame.sender <= peer) == (receiver <= peer) ||
             (receiver <= peer && !frame.is_relayed &&
              inspector.inspect_frame(frame).is_plain_report());
    };
  }
  void expect_withheld_for(double duration_s, RadioId radio = subject) {
    int shown_count = 0;
    mesh.run_until(mesh.get_time_s() + duration_s, [&] {
      shown_count += mesh.get_entry(observer, radio).status == EntryStatus::unknown ? 0 : 1;
    });
    EXPECT_EQ(shown_count, 0);
  }

  FrameInspector inspector{subject_radio.provisioning};
};

TEST_F(LastKnownEvidenceTest, EqualTrackFromOldStorageReleasesNothingBeforeTheDeadline) {
  warm_up_mesh();
  const Bytes peer_storage = mesh.get_radio(peer).platform.get_durable_storage();
  const Bytes old_storage = lose_subject();
  restrict_links();
  restart_radio(peer, 0, peer_storage);
  restart_radio(observer, 1, old_storage);
  expect_withheld_for(115);
  mesh.filter_frame = {};
  run_for(50);
  expect_final_position();
}

TEST_F(LastKnownEvidenceTest, OffersThatAreNeverDeliveredWithholdATrackOnlyUntilTheTimeout) {
  const Bytes old_storage = lose_subject();
  mesh.filter_frame = [this](const AirFrame& frame, RadioId receiver) {
    return receiver != observer || !inspector.inspect_frame(frame).has_anchor(subject);
  };
  restart_radio(observer, 1, old_storage);
  expect_withheld_for(300);
  run_for(330);
  EXPECT_EQ(get_subject_entry().status, EntryStatus::recovered);
}

TEST_F(LastKnownEvidenceTest, FirstTrackThatArrivesBeforeTheDeadlineIsShownByThen) {
  lose_subject();
  mesh.get_radio(observer).is_isolated = true;
  restart_radio(observer, 1, Bytes{});
  const double boot_s = mesh.get_time_s();
  run_for(60);
  mesh.get_radio(observer).is_isolated = false;
  while (!mesh.get_radio(observer).node->find_held_position(subject)) {
    ASSERT_LT(mesh.get_time_s(), boot_s + 115);
    run_for(0.1);
  }
  mesh.run_until(boot_s + 120);
  expect_final_position();
}

TEST_F(LastKnownEvidenceTest, LossyRadioWaitsForANeighborThatItHears) {
  const Bytes old_storage = lose_subject();
  mesh.loss = 0.5;
  mesh.filter_frame = [this](const AirFrame& frame, RadioId receiver) {
    return frame.sender != observer &&
           (receiver != observer || inspector.inspect_frame(frame).is_plain_report());
  };
  restart_radio(observer, 1, old_storage);
  expect_withheld_for(130);
}

TEST_F(LastKnownEvidenceTest, TrackFromAPeerIsWithheldWhileLaterStepsOfItsSubjectArrive) {
  // The observer hears this radio, and the peer then does not.
  constexpr RadioId walker = 2;
  mesh.get_radio(walker).track = make_patrol_track({walker * spacing_m, 0}, 4000);
  warm_up_mesh();
  mesh.get_radio(peer).is_isolated = true;
  run_for(300);
  const IncidentTimeS shown_s = mesh.get_entry(observer, walker).fix_time_s;
  mesh.get_radio(peer).is_isolated = false;
  mesh.filter_frame = [this](const AirFrame& frame, RadioId receiver) {
    return (frame.sender <= peer) == (receiver <= peer) ||
           (receiver == observer && frame.sender == walker &&
            inspector.inspect_frame(frame).is_plain_report());
  };
  restart_radio(observer, 1, Bytes{});
  expect_withheld_for(130, walker);
  ASSERT_TRUE(mesh.get_radio(observer).node->find_held_position(walker));
  mesh.filter_frame = {};
  run_for(60);
  EXPECT_GE(mesh.get_entry(observer, walker).fix_time_s, shown_s);
}

}  // namespace
}  // namespace ridgeline::harness
