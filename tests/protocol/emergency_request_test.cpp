#include <gtest/gtest.h>

#include "protocol/emergency_fixture.hpp"
#include "protocol/harness/frame_inspector.hpp"

namespace ridgeline::harness {
namespace {

/// The acknowledgement and the order of a radio's own requests.
class EmergencyRequestTest : public EmergencyTest {
 protected:
  void expect_own_state(bool is_requested, bool is_shown, EmergencyDelivery delivery) const {
    const NodeStatus status = mesh.get_status(subject);
    EXPECT_EQ(status.is_emergency_requested, is_requested);
    EXPECT_EQ(status.is_emergency_acknowledged, is_requested == is_shown);
    EXPECT_EQ(mesh.get_entry(subject, subject).has_emergency, is_shown);
    EXPECT_EQ(status.emergency_delivery, delivery);
  }

  /// Restarts the subject out of range and without GNSS, and makes requests that are only synced.
  void make_provisional_requests(std::optional<Bytes> storage, std::initializer_list<bool> flags) {
    subject_radio.is_isolated = true;
    disable_gnss(subject);
    restart_radio(subject, 1, std::move(storage));
    for (const bool is_raised : flags) {
      mesh.set_emergency(subject, is_raised);
      run_for(5);
    }
  }

  void reconnect_subject() {
    subject_radio.is_isolated = false;
    enable_gnss(subject);
  }

  void expect_stable_flag(bool is_raised) {
    mesh.run_until(mesh.get_time_s() + 200, [&] {
      ASSERT_EQ(count_maps_with_flag(), is_raised ? 5 : 0) << "time_s=" << mesh.get_time_s();
    });
    expect_own_state(is_raised, is_raised, EmergencyDelivery::echoed);
  }
};

TEST_F(EmergencyRequestTest, RequestIsPendingUntilItIsSynced) {
  warm_up_mesh();
  subject_radio.is_isolated = true;
  expect_own_state(false, false, EmergencyDelivery::none);
  for (const bool is_raised : {true, false}) {
    subject_radio.platform.is_sync_failing = true;
    mesh.set_emergency(subject, is_raised);
    expect_own_state(is_raised, !is_raised, EmergencyDelivery::pending);
    run_for(30);
    expect_own_state(is_raised, !is_raised, EmergencyDelivery::sent);
    subject_radio.platform.is_sync_failing = false;
    run_for(2);
    expect_own_state(is_raised, is_raised, EmergencyDelivery::sent);
  }
  subject_radio.is_isolated = false;
  run_for(60);
  expect_own_state(false, false, EmergencyDelivery::echoed);
}

TEST_F(EmergencyRequestTest, EchoAcknowledgesARequestWithoutStorage) {
  warm_up_mesh();
  subject_radio.is_view_checked = false;
  subject_radio.platform.is_sync_failing = true;
  for (const bool is_raised : {true, false}) {
    set_flag_and_expect_delivery(is_raised, 15);
    expect_own_state(is_raised, is_raised, EmergencyDelivery::echoed);
  }
}

TEST_F(EmergencyRequestTest, ClearWithoutStorageAndTimeIsAcknowledgedOnlyByAnEcho) {
  raise_flag_after_warm_up();
  make_provisional_requests(Bytes{}, {false});
  EXPECT_FALSE(mesh.get_status(subject).is_emergency_acknowledged);
  restart_radio(subject, 1);
  run_for(5);
  EXPECT_FALSE(mesh.get_status(subject).is_emergency_acknowledged);
  make_provisional_requests({}, {false});
  EXPECT_FALSE(mesh.get_status(subject).is_emergency_acknowledged);
  subject_radio.is_isolated = false;
  request_flag_until_echoed(false);
  EXPECT_TRUE(mesh.get_status(subject).is_emergency_acknowledged);
  restart_radio(subject, 1);
  run_for(45);
  expect_stable_flag(false);
}

TEST_F(EmergencyRequestTest, RepeatedClearWithoutTimeIsEchoedAgainAfterARestart) {
  start_mesh_without_gnss();
  for (int boot_index = 0; boot_index < 2; ++boot_index) {
    request_flag_until_echoed(false);
    expect_own_state(false, false, EmergencyDelivery::echoed);
    restart_radio(subject, 1);
    run_for(15);
  }
}

TEST_F(EmergencyRequestTest, SyncThatStartedBeforeARequestDoesNotAcknowledgeIt) {
  warm_up_mesh();
  subject_radio.is_isolated = true;
  mesh.set_emergency(subject, true);
  run_for(0.001);
  mesh.set_emergency(subject, false);
  run_for(0.005);
  EXPECT_FALSE(mesh.get_status(subject).is_emergency_acknowledged);
  EXPECT_TRUE(mesh.get_entry(subject, subject).has_emergency);
  run_for(0.005);
  EXPECT_TRUE(mesh.get_status(subject).is_emergency_acknowledged);
  EXPECT_FALSE(mesh.get_entry(subject, subject).has_emergency);
}

TEST_F(EmergencyRequestTest, LastOfThreeRequestsInOneSecondSurvivesARestart) {
  warm_up_mesh();
  subject_radio.is_isolated = true;
  for (const bool is_raised : {true, false, true}) {
    run_for(0.02);
    mesh.set_emergency(subject, is_raised);
  }
  run_for(0.02);
  ASSERT_TRUE(mesh.get_status(subject).is_emergency_acknowledged);
  restart_radio(subject, 0);
  subject_radio.is_isolated = false;
  run_for(45);
  expect_stable_flag(true);
}

TEST_F(EmergencyRequestTest, ProvisionalRaiseAfterAStorageLossSurvivesARestart) {
  raise_flag_after_warm_up();
  const Bytes old_storage = subject_radio.platform.get_durable_storage();
  for (const Bytes& storage : {Bytes{}, old_storage}) {
    set_flag_and_expect_delivery(false, 100);
    make_provisional_requests(storage, {true});
    restart_radio(subject, 1);
    reconnect_subject();
    run_for(45);
    expect_stable_flag(true);
  }
}

TEST_F(EmergencyRequestTest, ProvisionalRaiseSupersedesAClearThatStorageMissed) {
  warm_up_mesh();
  make_provisional_requests({}, {true, false});
  subject_radio.is_view_checked = false;
  subject_radio.is_isolated = false;
  subject_radio.platform.is_sync_failing = true;
  set_flag_and_expect_delivery(true, 45);
  set_flag_and_expect_delivery(false, 45);
  subject_radio.platform.is_sync_failing = false;
  make_provisional_requests({}, {true});
  restart_radio(subject, 1);
  reconnect_subject();
  run_for(45);
  expect_stable_flag(true);
}

TEST_F(EmergencyRequestTest, VerifiedRaiseAfterAStorageLossSupersedesRapidRequests) {
  warm_up_mesh();
  for (int request_index = 0; request_index < 600; ++request_index) {
    mesh.set_emergency(subject, request_index % 2 == 0);
  }
  run_for(30);
  restart_radio(subject, 1, Bytes{});
  subject_radio.is_view_checked = false;
  FrameInspector inspector(subject_radio.provisioning);
  // Uplinks verify the clock of the subject without stating its last clear.
  mesh.filter_frame = [&](const AirFrame& frame, RadioId receiver) {
    return receiver != subject || inspector.inspect_frame(frame).is_plain_report();
  };
  run_for(60);
  subject_radio.is_isolated = true;
  mesh.filter_frame = {};
  mesh.set_emergency(subject, true);
  run_for(5);
  restart_radio(subject, 1);
  subject_radio.is_isolated = false;
  run_for(45);
  expect_stable_flag(true);
}

TEST_F(EmergencyRequestTest, EchoedRaiseSupersedesAnUndeliveredClearFromOldStorage) {
  warm_up_mesh();
  subject_radio.is_isolated = true;
  mesh.set_emergency(subject, true);
  mesh.set_emergency(subject, false);
  run_for(5);
  const Bytes old_storage = subject_radio.platform.get_durable_storage();
  make_provisional_requests(Bytes{}, {true});
  subject_radio.is_isolated = false;
  const double deadline_s = mesh.get_time_s() + 60;
  while (mesh.get_status(subject).emergency_delivery != EmergencyDelivery::echoed) {
    ASSERT_LT(mesh.get_time_s(), deadline_s);
    run_for(0.1);
  }
  restart_radio(subject, 1, old_storage);
  reconnect_subject();
  run_for(45);
  expect_stable_flag(true);
}

TEST_F(EmergencyRequestTest, OldProvisionalRaiseYieldsToTheClearOfALaterRaiseOfItsBoot) {
  warm_up_mesh();
  make_provisional_requests({}, {true});
  const Bytes old_storage = subject_radio.platform.get_durable_storage();
  for (const bool is_raised : {false, true, false}) {
    mesh.set_emergency(subject, is_raised);
  }
  reconnect_subject();
  run_for(60);
  restart_radio(subject, 1, old_storage);
  expect_stable_flag(false);
}

/// The parameter is the flag of the newest request.
class OutdatedRequestTest : public EmergencyRequestTest, public testing::WithParamInterface<bool> {
 protected:
  const bool is_raised = GetParam();
};

TEST_P(OutdatedRequestTest, ProvisionalRequestFromOldStorageDoesNotUndoALaterOne) {
  warm_up_mesh();
  make_provisional_requests({}, {is_raised, !is_raised});
  const Bytes old_storage = subject_radio.platform.get_durable_storage();
  reconnect_subject();
  run_for(60);
  set_flag_and_expect_delivery(is_raised, 45);
  restart_radio(subject, 1, old_storage);
  expect_stable_flag(is_raised);
}

TEST_P(OutdatedRequestTest, ProvisionalRequestFromOldStorageDoesNotUndoALaterProvisionalOne) {
  warm_up_mesh();
  make_provisional_requests({}, {!is_raised});
  const Bytes old_storage = subject_radio.platform.get_durable_storage();
  make_provisional_requests({}, {is_raised});
  reconnect_subject();
  run_for(60);
  restart_radio(subject, 1, old_storage);
  expect_stable_flag(is_raised);
}

TEST_P(OutdatedRequestTest, ProvisionalRequestDoesNotUndoALaterOneThatWasOnlyEchoed) {
  warm_up_mesh();
  make_provisional_requests({}, {is_raised, !is_raised});
  subject_radio.is_view_checked = false;
  subject_radio.platform.is_sync_failing = true;
  reconnect_subject();
  run_for(60);
  set_flag_and_expect_delivery(is_raised, 45);
  subject_radio.platform.is_sync_failing = false;
  restart_radio(subject, 0);
  expect_stable_flag(is_raised);
}

TEST_P(OutdatedRequestTest, RequestWithoutGnssOrStorageSupersedesTheHeldNotice) {
  warm_up_mesh();
  set_flag_and_expect_delivery(!is_raised, 100);
  make_provisional_requests(Bytes{}, {is_raised});
  subject_radio.is_isolated = false;
  run_for(45);
  expect_stable_flag(is_raised);
}

INSTANTIATE_TEST_SUITE_P(Flags, OutdatedRequestTest, testing::Bool());

}  // namespace
}  // namespace ridgeline::harness
