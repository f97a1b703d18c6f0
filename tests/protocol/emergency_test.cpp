#include <gtest/gtest.h>

#include "protocol/emergency_fixture.hpp"

namespace ridgeline::harness {
namespace {

TEST_F(EmergencyTest, FlagReachesEveryMapWithin15SecondsAtEveryPhase) {
  warm_up_mesh();
  for (int round = 0; round < 20; ++round) {
    set_flag_and_expect_delivery(true, 15);
    EXPECT_FALSE(mesh.get_entry(observer, neighbor).has_emergency);
    set_flag_and_expect_delivery(false, 49.9);
  }
}

TEST_F(EmergencyTest, FlagRaisedBeforeTheClockIsVerifiedSurvivesASecondRestart) {
  raise_flag_after_warm_up();
  set_flag_and_expect_delivery(false, 30);
  subject_radio.is_isolated = true;
  restart_radio(subject, 1, Bytes{});
  mesh.set_emergency(subject, true);
  mesh.run_until(mesh.get_time_s() + 2);
  restart_radio(subject, 1);
  subject_radio.is_isolated = false;
  mesh.run_until(mesh.get_time_s() + 30);
  expect_flag_on_all_maps_for(100);
}

TEST_F(EmergencyTest, EchoOfAnOlderNoticeDoesNotAcknowledgeAFlagRaisedInTheSameCycle) {
  raise_flag_after_warm_up();
  for (int round = 0; round < 20; ++round) {
    // The relays echo the cleared notice in every frame. Each round shifts the phase in the cycle.
    set_flag_and_expect_delivery(false, 12.3);
    // The first transmissions of the new notice are lost, so delivery depends on its repeats.
    subject_radio.is_isolated = true;
    mesh.set_emergency(subject, true);
    mesh.run_until(mesh.get_time_s() + 10);
    subject_radio.is_isolated = false;
    // Receiving the older notice again would also trigger a repeat.
    mesh.filter_frame = [](const AirFrame&, RadioId receiver) { return receiver != subject; };
    mesh.run_until(mesh.get_time_s() + 15);
    ASSERT_EQ(count_maps_with_flag(), 5) << "round=" << round;
    mesh.filter_frame = {};
    mesh.run_until(mesh.get_time_s() + 60);
  }
}

TEST_F(EmergencyTest, FlagStaysUntilCleared) {
  subject_radio.track = make_patrol_track(subject_start_m, 1000);
  raise_flag_after_warm_up();
  expect_flag_on_all_maps_for(600);
  set_flag_and_expect_delivery(false, 45);
}

TEST_F(EmergencyTest, LastOfManyChangesInOneSecondWins) {
  warm_up_mesh();
  for (int round = 0; round < 40; ++round) {
    mesh.set_emergency(subject, true);
    mesh.set_emergency(subject, false);
  }
  set_flag_and_expect_delivery(true, 15);
  expect_flag_on_all_maps_for(120);
  EXPECT_EQ(mesh.count_entries_not_live(), 0);
}

TEST_F(EmergencyTest, RepeatedRaiseDoesNotDelayTheFlag) {
  warm_up_mesh();
  for (int round = 0; round < 100; ++round) {
    mesh.set_emergency(subject, true);
  }
  set_flag_and_expect_delivery(true, 15);
}

TEST_F(EmergencyTest, FlagIsDeliveredByARadioThatHasNeverHadAPosition) {
  // The receiver has the time, but its accuracy is too poor for any report.
  subject_radio.filter_sample = [](GnssSample sample) {
    sample.accuracy_cm = 5'000'000;
    return sample;
  };
  mesh.run_until(0);
  mesh.record_event(subject, RadioEvent::gnss_outage_begin);
  mesh.run_until(warm_up_s);
  set_flag_and_expect_delivery(true, 15);
}

TEST_F(EmergencyTest, FlagSurvivesARestartOfItsRadio) {
  raise_flag_after_warm_up();
  restart_radio(subject, 20);
  expect_flag_on_all_maps_for(200);
  EXPECT_TRUE(mesh.get_entry(subject, subject).has_emergency);
  EXPECT_EQ(get_subject_entry().status, EntryStatus::live);
}

TEST_F(EmergencyTest, FlagSurvivesARestartOfItsRadioWithEmptyStorage) {
  raise_flag_after_warm_up();
  restart_radio(subject, 20, Bytes{});
  expect_flag_on_all_maps_for(200);
  set_flag_and_expect_delivery(false, 45);
}

TEST_F(EmergencyTest, FlagRaisedJustBeforeACrashIsDelivered) {
  warm_up_mesh();
  mesh.run_until(warm_up_s + 0.2);
  mesh.set_emergency(subject, true);
  mesh.run_until(warm_up_s + 1.3);
  restart_radio(subject, 20);
  mesh.run_until(mesh.get_time_s() + 45);
  EXPECT_EQ(count_maps_with_flag(), 5);
}

TEST_F(EmergencyTest, ClearedFlagStaysClearedAfterARestart) {
  raise_flag_after_warm_up();
  set_flag_and_expect_delivery(false, 45);
  restart_radio(subject, 20);
  restart_radio(neighbor, 5);
  mesh.run_until(mesh.get_time_s() + 200, [&] { ASSERT_EQ(count_maps_with_flag(), 0); });
}

TEST_F(EmergencyTest, DeadRadiosFlagReachesObserversThatRestart) {
  raise_flag_after_warm_up();
  mesh.crash_radio(subject);
  mesh.run_until(400);
  restart_radio(observer, 5, Bytes{});
  restart_radio(neighbor, 5);
  mesh.run_until(mesh.get_time_s() + 120);
  expect_flag_on_all_maps_for(200);
}

TEST_F(EmergencyTest, FlagRaisedOutOfRangeIsDeliveredOverAOneWayLink) {
  subject_radio.track = make_patrol_track(subject_start_m, 1000);
  warm_up_mesh();
  subject_radio.is_isolated = true;
  mesh.set_emergency(subject, true);
  mesh.run_until(warm_up_s + 60);
  mesh.filter_frame = [](const AirFrame&, RadioId receiver) { return receiver != subject; };
  subject_radio.is_isolated = false;
  mesh.run_until(mesh.get_time_s() + 45);
  EXPECT_EQ(count_maps_with_flag(), 5);
}

TEST_F(EmergencyTest, EchoOfAFlagFromOldStorageDoesNotOverrideItsClear) {
  raise_flag_after_warm_up();
  mesh.run_until(200);
  const Bytes old_storage = subject_radio.platform.get_durable_storage();
  set_flag_and_expect_delivery(false, 200);
  mesh.filter_frame = [](const AirFrame& frame, RadioId receiver) {
    return (frame.sender >= neighbor) == (receiver >= neighbor);
  };
  restart_radio(neighbor, 1, Bytes{});
  restart_radio(subject, 1, old_storage);
  mesh.run_until(500);
  mesh.filter_frame = {};
  mesh.run_until(700);
  EXPECT_EQ(count_maps_with_flag(), 0);
}

TEST_F(EmergencyTest, ClearFromOldStorageDoesNotOverrideAFlagLearnedAfterARestart) {
  raise_flag_after_warm_up();
  set_flag_and_expect_delivery(false, 45);
  const Bytes old_storage = subject_radio.platform.get_durable_storage();
  set_flag_and_expect_delivery(true, 100);
  for (RadioId radio = 0; radio < subject; ++radio) {
    restart_radio(radio, 2, Bytes{});
    mesh.run_until(mesh.get_time_s() + 100);
  }
  restart_radio(subject, 1, old_storage);
  expect_flag_on_all_maps_for(200);
}

TEST_F(EmergencyTest, FlagReturnsFromItsOnlyHolder) {
  raise_flag_after_warm_up();
  for (RadioId holder = 0; holder < subject; ++holder) {
    mesh.get_radio(holder).is_isolated = true;
    for (RadioId radio = 0; radio <= subject; ++radio) {
      if (radio != holder) {
        mesh.crash_radio(radio);
        mesh.boot_radio(radio, Bytes{});
      }
    }
    mesh.run_until(mesh.get_time_s() + 200);
    mesh.get_radio(holder).is_isolated = false;
    mesh.run_until(mesh.get_time_s() + 110);
    ASSERT_EQ(count_maps_with_flag(), 5) << "holder=" << holder;
  }
}

/// The parameter is the length of an interruption in seconds.
class InterruptedEmergencyTest : public EmergencyTest, public testing::WithParamInterface<int> {
 protected:
  /// Changes the flag at the start of an interval in which `radio` is isolated.
  void change_flag_during_isolation(RadioId radio, bool is_raised) {
    mesh.get_radio(radio).is_isolated = true;
    mesh.set_emergency(subject, is_raised);
    mesh.run_until(mesh.get_time_s() + GetParam());
    mesh.get_radio(radio).is_isolated = false;
    mesh.run_until(mesh.get_time_s() + 60);
    EXPECT_EQ(count_maps_with_flag(), is_raised ? 5 : 0)
        << "isolated radio=" << radio << " is_raised=" << is_raised;
  }
};

TEST_P(InterruptedEmergencyTest, ChangeThatARadioMissedReachesItWithinAMinute) {
  warm_up_mesh();
  for (RadioId radio = 0; radio <= subject; ++radio) {
    change_flag_during_isolation(radio, true);
    change_flag_during_isolation(radio, false);
  }
}

TEST_P(InterruptedEmergencyTest, FlagIsDeliveredDuringAGnssOutage) {
  warm_up_mesh();
  subject_radio.filter_sample = [](const GnssSample&) { return std::nullopt; };
  mesh.record_event(subject, RadioEvent::gnss_outage_begin);
  mesh.run_until(warm_up_s + GetParam());
  set_flag_and_expect_delivery(true, 15);
}

INSTANTIATE_TEST_SUITE_P(Lengths, InterruptedEmergencyTest, testing::Values(10, 25, 40, 150, 900));

}  // namespace
}  // namespace ridgeline::harness
