// Scheduled key changes; see docs/security.md.
#include <gmock/gmock.h>

#include "protocol/mesh_test.hpp"
#include "protocol/wire/flag_frame.hpp"

namespace ridgeline::harness {
namespace {

constexpr IncidentTimeS change_s = 300;
constexpr IncidentKey next_key{2};

KeySchedule make_schedule(IncidentTimeS time_s = change_s, const IncidentKey& key = next_key) {
  KeySchedule schedule;
  schedule.append_change({time_s, key});
  return schedule;
}

class KeyScheduleTest : public MeshTest {
 protected:
  void give_schedule(RadioId radio, const KeySchedule& schedule = make_schedule()) {
    mesh.get_radio(radio).provisioning.key_schedule = schedule;
    if (mesh.get_radio(radio).node) {
      mesh.call_node(radio, [&](Node& node, auto now) { node.handle_key_schedule(now, schedule); });
    }
  }
  void give_schedule_below(RadioId end_radio) {
    for (RadioId radio = 0; radio < end_radio; ++radio) {
      give_schedule(radio);
    }
  }
  void restart_subject_without_gnss(double downtime_s) {
    subject_radio.filter_sample = [](GnssSample) { return std::nullopt; };
    restart_radio(subject, downtime_s);
    mesh.record_event(subject, RadioEvent::gnss_outage_begin);
  }
  void run_for(double duration_s) { mesh.run_until(mesh.get_time_s() + duration_s); }
  /// Returns a flag frame under the first key that raises the flag of radio 2.
  static core::FlagFrame forge_raise() {
    return core::FlagFrameCodec(make_provisioning(6))
        .seal_message({core::FlagMessageKind::echo, 2, {100, true}}, 1);
  }
};

TEST_F(KeyScheduleTest, EveryEntryStaysLiveWhileRadiosGetTheKeyAndAcrossTheChange) {
  mesh.get_radio(observer).provisioning.command_post_index = 0;
  subject_radio.track = make_patrol_track(subject_start_m, 600);
  warm_up_mesh();
  mesh.set_emergency(neighbor, true);
  mesh.call_node(observer, [](Node& node, auto now) { node.give_order(now, {}); });
  const auto expect_live_entries = [&] { ASSERT_EQ(mesh.count_entries_not_live(), 0); };
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    give_schedule(radio);
    mesh.run_until(mesh.get_time_s() + 25, expect_live_entries);
  }
  mesh.run_until(change_s + 130, expect_live_entries);
  restart_radio(subject, 1);
  std::array<Order, max_order_count> orders;
  run_for(1);
  EXPECT_EQ(subject_radio.node->get_orders(orders), 1U);
  EXPECT_TRUE(mesh.get_entry(subject, neighbor).has_emergency);
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    EXPECT_EQ(mesh.get_status(radio).missing_key_time_s, std::nullopt);
  }
}

TEST_F(KeyScheduleTest, RadioThatIsOffAtTwoChangesJoinsAtItsNextStart) {
  KeySchedule schedule = make_schedule();
  schedule.append_change({change_s + 50, {3}});
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    give_schedule(radio, schedule);
  }
  warm_up_mesh();
  restart_radio(subject, 300);
  run_for(warm_up_s);
  EXPECT_EQ(mesh.count_entries_not_live(), 0);
}

TEST_F(KeyScheduleTest, RadioWithoutGnssTimeGetsItsRaiseThroughBeforeAnyNeighborHasTheKey) {
  give_schedule(subject);
  warm_up_mesh();
  restart_subject_without_gnss(1);
  mesh.set_emergency(subject, true);
  run_for(15);
  EXPECT_TRUE(get_subject_entry().has_emergency);
}

class RaiseWithoutTimeTest : public KeyScheduleTest, public testing::WithParamInterface<int> {};

TEST_P(RaiseWithoutTimeTest, IsEchoedAndUnreadableUnderTheOldKey) {
  give_schedule_below(mesh.get_radio_count());
  warm_up_mesh();
  restart_subject_without_gnss(GetParam());
  mesh.set_emergency(subject, true);
  run_for(15);
  EXPECT_TRUE(get_subject_entry().has_emergency);
  EXPECT_EQ(mesh.get_status(subject).emergency_delivery, EmergencyDelivery::echoed);
  core::FlagFrameCodec old_codec(make_provisioning(6));
  for (const AirFrame& frame : mesh.get_frames()) {
    EXPECT_FALSE(frame.sender == subject && old_codec.open_message(frame.payload));
  }
}

TEST_P(RaiseWithoutTimeTest, RadioGetsTheTimeAndThenTheFlagsFromTheMesh) {
  give_schedule_below(mesh.get_radio_count());
  warm_up_mesh();
  restart_subject_without_gnss(GetParam());
  mesh.set_emergency(observer, true);
  run_for(90);
  EXPECT_EQ(mesh.get_status(subject).time_source, TimeSource::mesh);
  EXPECT_TRUE(mesh.get_entry(subject, observer).has_emergency);
}

// The boot is before the change, and after it.
INSTANTIATE_TEST_SUITE_P(Downtimes, RaiseWithoutTimeTest, testing::Values(1, 300));

TEST_F(KeyScheduleTest, OldKeyIsAcceptedUntilTheChange) {
  give_schedule_below(mesh.get_radio_count());
  mesh.get_radio(observer).is_view_checked = false;
  mesh.run_until(change_s - 3);
  mesh.get_radio(observer).is_isolated = true;
  mesh.deliver_frame(observer, mesh.get_time_us(), forge_raise());
  run_for(2);
  EXPECT_TRUE(mesh.get_entry(observer, 2).has_emergency);
}

TEST_F(KeyScheduleTest, OldKeyForgesNothingAfterTheChangeEvenAtARadioWithoutTime) {
  give_schedule_below(mesh.get_radio_count());
  warm_up_mesh();
  restart_subject_without_gnss(change_s - warm_up_s);
  for (const RadioId radio : {observer, subject}) {
    mesh.deliver_frame(radio, mesh.get_time_us(), forge_raise());
    run_for(5);
    EXPECT_FALSE(mesh.get_entry(radio, 2).has_emergency);
  }
}

TEST_F(KeyScheduleTest, RadioWithAnotherTimeOrKeyForTheChangeIsWarned) {
  give_schedule_below(subject);
  for (const KeySchedule& schedule : {make_schedule(change_s + 1), make_schedule(change_s, {3})}) {
    give_schedule(subject, schedule);
    run_for(100);
    EXPECT_EQ(mesh.get_status(subject).missing_key_time_s, change_s);
  }
  give_schedule(subject);
  run_for(90);
  EXPECT_EQ(mesh.get_status(subject).missing_key_time_s, std::nullopt);
}

TEST_F(KeyScheduleTest, WarningEndsAfterTheChangeIsWithdrawn) {
  give_schedule(neighbor, make_schedule(5000));
  warm_up_mesh();
  EXPECT_EQ(mesh.get_status(subject).missing_key_time_s, 5000);
  give_schedule(neighbor, {});
  run_for(900);
  EXPECT_EQ(mesh.get_status(subject).missing_key_time_s, std::nullopt);
}

/// The scorer takes all radios in range as connected, so this test ignores it.
TEST(MissedKeyTest, CrewWithoutTheKeyIsCutOffAndKnowsIt) {
  TestMesh mesh(make_provisioning(5));
  for (const RadioId radio : {0, 1, 2}) {
    mesh.get_radio(radio).provisioning.key_schedule = make_schedule();
  }
  mesh.run_until(warm_up_s);
  EXPECT_EQ(mesh.get_status(3).missing_key_time_s, change_s);
  // Radio 4 learns of the change only after it.
  mesh.crash_radio(4);
  mesh.run_until(change_s);
  mesh.boot_radio(4);
  mesh.set_emergency(0, true);
  mesh.set_emergency(3, true);
  mesh.run_until(change_s + 150);
  EXPECT_EQ(mesh.get_entry(3, 4).status, EntryStatus::live);
  EXPECT_TRUE(mesh.get_entry(4, 3).has_emergency);
  EXPECT_EQ(mesh.get_status(3).emergency_delivery, EmergencyDelivery::sent);
  EXPECT_EQ(mesh.get_status(4).missing_key_time_s, change_s);
  for (const auto& [observer, subject] : {std::pair<RadioId, RadioId>{3, 0}, {0, 3}}) {
    const MapEntry entry = mesh.get_entry(observer, subject);
    EXPECT_GE(entry.age_ms, 150'000U);
    EXPECT_FALSE(entry.has_emergency);
  }
  EXPECT_EQ(mesh.get_status(0).missing_key_time_s, std::nullopt);
  EXPECT_EQ(mesh.get_status(0).emergency_delivery, EmergencyDelivery::echoed);

  for (const RadioId radio : {3, 4}) {
    mesh.call_node(radio,
                   [](Node& node, auto now) { node.handle_key_schedule(now, make_schedule()); });
  }
  mesh.run_until(change_s + 270);
  EXPECT_EQ(mesh.count_entries_not_live(), 0);
  EXPECT_TRUE(mesh.get_entry(0, 3).has_emergency);
  EXPECT_TRUE(mesh.get_entry(3, 0).has_emergency);
}

TEST(MissedKeyTest, OldKeyRaisesNoWarningAfterTheChange) {
  TestMesh mesh(make_provisioning(4));
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    mesh.get_radio(radio).provisioning.key_schedule =
        radio < 2 ? make_schedule(1) : make_schedule(5000, {3});
  }
  mesh.run_until(300);
  EXPECT_EQ(mesh.get_status(0).missing_key_time_s, std::nullopt);
  EXPECT_EQ(mesh.get_status(2).missing_key_time_s, 1);
}

TEST(KeyScheduleErrorTest, RefusesRepeatedKeysAndUnorderedTimes) {
  const auto find_error = [](const ScheduledKey& second_change) {
    Provisioning provisioning = make_provisioning(6);
    provisioning.key_schedule = make_schedule();
    provisioning.key_schedule.append_change(second_change);
    return std::string(find_configuration_error(provisioning, {}));
  };
  EXPECT_EQ(find_error({change_s + 1, {3}}), "");
  EXPECT_THAT(find_error({change_s, {3}}), testing::HasSubstr("after the previous change"));
  for (const IncidentKey& key : {IncidentKey{}, next_key, make_provisioning(6).key}) {
    EXPECT_THAT(find_error({change_s + 1, key}), testing::HasSubstr("needs a new key"));
  }
}

}  // namespace
}  // namespace ridgeline::harness
