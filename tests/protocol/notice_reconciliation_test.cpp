#include <gtest/gtest.h>

#include "protocol/emergency_fixture.hpp"
#include "protocol/harness/time_error.hpp"
#include "protocol/state/notice.hpp"
#include "protocol/wire/flag_frame.hpp"

namespace ridgeline::harness {
namespace {

class NoticeReconciliationTest : public EmergencyTest {
 protected:
  /// Makes `neighbor` the only link of `subject`.
  void connect_through_neighbor() {
    mesh.filter_frame = [](const AirFrame& frame, RadioId receiver) {
      return std::max(frame.sender, receiver) != subject ||
             std::min(frame.sender, receiver) == neighbor;
    };
  }

  void restart_all_radios() {
    for (RadioId radio = 0; radio <= subject; ++radio) {
      restart_radio(radio, 0);
    }
  }

  void expect_flag_on_no_map_for(double duration_s) {
    mesh.run_until(mesh.get_time_s() + duration_s,
                   [&] { ASSERT_EQ(count_maps_with_flag(), 0) << "time_s=" << mesh.get_time_s(); });
  }
};

TEST_F(NoticeReconciliationTest, ObserverThatWasAwayGetsEachRequestOfADeadRadio) {
  warm_up_mesh();
  for (const bool is_raised : {true, false, true}) {
    mesh.get_radio(observer).is_isolated = true;
    mesh.set_emergency(subject, is_raised);
    run_for(40);
    mesh.crash_radio(subject);
    run_for(150);
    mesh.get_radio(observer).is_isolated = false;
    run_for(60);
    EXPECT_EQ(count_maps_with_flag(), is_raised ? 5 : 0);
    mesh.boot_radio(subject);
    run_for(120);
  }
}

TEST_F(NoticeReconciliationTest, RestartedObserverGetsAMissedClearWithin10Seconds) {
  warm_up_mesh();
  for (int index = 0; index < 10; ++index) {
    set_flag_and_expect_delivery(true, 60);
    mesh.crash_radio(observer);
    request_flags_until_echoed({false});
    disable_gnss(observer);
    mesh.boot_radio(observer);
    run_for(10);
    EXPECT_FALSE(get_subject_entry().has_emergency) << "index=" << index;
    enable_gnss(observer);
  }
}

TEST_F(NoticeReconciliationTest, RadioWithoutGnssGetsTheFlagOfADeadRadio) {
  raise_flag_after_warm_up();
  mesh.crash_radio(subject);
  run_for(1000);
  restart_empty_without_gnss(observer);
  run_for(60);
  EXPECT_TRUE(get_subject_entry().has_emergency);
}

TEST_F(NoticeReconciliationTest, NeighborForwardsAFlagAfterItsHoldoverAndARestart) {
  warm_up_mesh();
  disable_gnss(subject);
  disable_gnss(neighbor);
  for (const bool is_raised : {true, false}) {
    start_partition();
    request_flag_until_echoed(is_raised);
    run_for(150);
    if (!is_raised) {
      restart_radio(neighbor, 1);
    }
    connect_through_neighbor();
    run_for(60);
    EXPECT_EQ(count_maps_with_flag(), is_raised ? 5 : 0);
  }
}

TEST_F(NoticeReconciliationTest, ClearWithoutGnssOutlivesTheRadioThatEchoedIt) {
  warm_up_mesh();
  restart_empty_without_gnss(subject);
  set_flag_and_expect_delivery(true, 30);
  start_partition();
  request_flag_until_echoed(false);
  restart_radio(neighbor, 20, Bytes{});
  mesh.filter_frame = {};
  run_for(60);
  expect_flag_on_no_map_for(100);
}

TEST_F(NoticeReconciliationTest, ProvisionalRaiseOfADeadRadioReplacesAClearThatItDidNotKnow) {
  raise_flag_after_warm_up();
  set_flag_and_expect_delivery(false, 45);
  start_partition();
  restart_empty_without_gnss(subject);
  restart_empty_without_gnss(neighbor);
  request_flag_until_echoed(true);
  mesh.crash_radio(subject);
  mesh.filter_frame = {};
  run_for(60);
  expect_flag_on_all_maps_for(100);
}

TEST_F(NoticeReconciliationTest, StoredClearReplacesItsRaiseThatHasOvertakenAnOlderClear) {
  raise_flag_after_warm_up();
  set_flag_and_expect_delivery(false, 45);
  start_partition();
  restart_empty_without_gnss(subject);
  restart_empty_without_gnss(neighbor);
  request_flag_until_echoed(true);
  subject_radio.is_isolated = true;
  mesh.set_emergency(subject, false);
  mesh.filter_frame = {};
  run_for(60);
  ASSERT_EQ(count_maps_with_flag(), 5);
  restart_radio(subject, 1);
  subject_radio.is_isolated = false;
  run_for(60);
  expect_flag_on_no_map_for(100);
}

TEST_F(NoticeReconciliationTest, RaiseThatWasSentButNeverSyncedDoesNotUndoALaterClear) {
  warm_up_mesh();
  disable_gnss(subject);
  restart_radio(subject, 1);
  run_for(5);
  const std::int64_t sync_duration_us = std::exchange(subject_radio.sync_duration_us, 900'000);
  mesh.set_emergency(subject, true);
  run_for(0.8);
  ASSERT_FALSE(mesh.get_status(subject).is_emergency_acknowledged);
  subject_radio.sync_duration_us = sync_duration_us;
  subject_radio.is_isolated = true;
  restart_radio(subject, 60);
  ASSERT_EQ(count_maps_with_flag(), 5);
  for (const bool is_raised : {true, false}) {
    mesh.set_emergency(subject, is_raised);
    run_for(2);
  }
  restart_radio(subject, 1);
  subject_radio.is_isolated = false;
  run_for(60);
  expect_flag_on_no_map_for(100);
}

TEST_F(NoticeReconciliationTest, ClearedProvisionalRaiseFromBeforeAStorageLossDoesNotReturn) {
  mesh.run_until(1);
  disable_gnss(subject);
  restart_radio(subject, 0);
  // Without an echo, the raise stays provisional.
  mesh.filter_frame = [](const AirFrame&, RadioId receiver) { return receiver != subject; };
  set_flag_and_expect_delivery(true, 100);
  mesh.get_radio(observer).is_isolated = true;
  mesh.filter_frame = {};
  request_flag_until_echoed(false);
  run_for(30);
  restart_empty_without_gnss(subject);
  for (const bool is_raised : {true, false}) {
    request_flag_until_echoed(is_raised);
  }
  restart_radio(subject, 30);
  mesh.get_radio(observer).is_isolated = false;
  run_for(60);
  expect_flag_on_no_map_for(100);
}

TEST_F(NoticeReconciliationTest, ProvisionalRaiseSurvivesAnOlderRaiseAndThenItsClear) {
  raise_flag_after_warm_up();
  mesh.get_radio(neighbor).is_isolated = true;
  request_flag_until_echoed(false);
  run_for(30);
  start_partition();
  restart_empty_without_gnss(subject);
  disable_gnss(neighbor);
  restart_radio(neighbor, 0);
  mesh.get_radio(neighbor).is_isolated = false;
  mesh.filter_frame = [](const AirFrame& frame, RadioId receiver) {
    return frame.sender == subject && receiver == neighbor;
  };
  mesh.set_emergency(subject, true);
  run_for(10);
  mesh.crash_radio(subject);
  mesh.filter_frame = {};
  run_for(60);
  expect_flag_on_all_maps_for(100);
}

TEST_F(NoticeReconciliationTest, RestoredProvisionalRaiseYieldsToAClearMadeAfterAStorageLoss) {
  warm_up_mesh();
  subject_radio.is_isolated = true;
  restart_empty_without_gnss(subject);
  mesh.set_emergency(subject, true);
  run_for(5);
  const Bytes old_storage = subject_radio.platform.get_durable_storage();
  subject_radio.is_isolated = false;
  run_for(60);
  restart_radio(subject, 1, Bytes{});
  run_for(60);
  set_flag_and_expect_delivery(false, 45);
  restart_radio(subject, 1, old_storage);
  expect_flag_on_no_map_for(100);
}

TEST_F(NoticeReconciliationTest, ProvisionalRaiseYieldsToAClearMadeAfterARadioHeldIt) {
  warm_up_mesh();
  clear_flag_unaware_of_provisional_raise();
  // The bound must come from storage, and reach the others on air.
  disable_gnss(neighbor);
  restart_radio(neighbor, 1);
  mesh.get_radio(neighbor).is_isolated = false;
  mesh.run_until(mesh.get_time_s() + 60, [&] { ASSERT_LE(count_maps_with_flag(), 1); });
  expect_flag_on_no_map_for(100);
}

TEST_F(NoticeReconciliationTest, ProvisionalRaiseReplacesTheClearOfSeveralUnsyncedRaises) {
  start_mesh_without_gnss();
  request_flags_until_echoed({true, false});
  restart_radio(subject, 1);
  subject_radio.platform.is_sync_failing = true;
  request_flags_until_echoed({true, false, true, false, true, false});
  raise_flag_in_partition_and_crash(std::nullopt);
  expect_flag_on_all_maps_for(100);
}

TEST_F(NoticeReconciliationTest, ProvisionalRaiseReplacesAnOlderClearWhileSyncsFailOrHang) {
  start_mesh_without_gnss();
  for (const bool is_failing : {true, false}) {
    request_flags_until_echoed({true, false});
    subject_radio.platform.is_sync_failing = is_failing;
    subject_radio.sync_duration_us = is_failing ? 5'000 : 1'000'000'000;
    raise_flag_in_partition_and_crash(Bytes{});
    EXPECT_EQ(count_maps_with_flag(), 5) << "is_failing=" << is_failing;
    mesh.boot_radio(subject);
    run_for(60);
  }
}

TEST_F(NoticeReconciliationTest, FirstAnnouncementOfAProvisionalRaiseReplacesAnOlderClear) {
  raise_flag_after_warm_up();
  set_flag_and_expect_delivery(false, 45);
  restart_empty_without_gnss(subject);
  mesh.set_emergency(subject, true);
  run_for(0.9);
  ASSERT_EQ(mesh.get_status(subject).emergency_delivery, EmergencyDelivery::sent);
  mesh.crash_radio(subject);
  run_for(60);
  expect_flag_on_all_maps_for(100);
}

TEST_F(NoticeReconciliationTest, ProvisionalRaiseReplacesAClearFromBetweenTwoStorageLosses) {
  start_mesh_without_gnss();
  for (int boot_index = 0; boot_index < 2; ++boot_index) {
    restart_radio(subject, 1, Bytes{});
    request_flags_until_echoed({true, false});
  }
  raise_flag_in_partition_and_crash(Bytes{});
  expect_flag_on_all_maps_for(100);
}

TEST_F(NoticeReconciliationTest, ProvisionalRaiseSurvivesAnOlderProvisionalRaiseAndThenItsClear) {
  constexpr RadioId stale_holder = 3;
  start_mesh_without_gnss();
  request_flags_until_echoed({true, false, true});
  mesh.crash_radio(stale_holder);
  request_flags_until_echoed({false});
  for (RadioId radio = 0; radio < stale_holder; ++radio) {
    mesh.crash_radio(radio);
  }
  raise_flag_in_partition_and_crash(Bytes{});
  for (const RadioId radio : {3, 2, 1, 0}) {
    mesh.boot_radio(radio);
    run_for(60);
  }
  expect_flag_on_all_maps_for(100);
  // The subject can still clear both raises.
  mesh.boot_radio(subject);
  run_for(60);
  request_flag_until_echoed(false);
  restart_radio(subject, 1);
  run_for(60);
  expect_flag_on_no_map_for(100);
}

TEST_F(NoticeReconciliationTest, ProvisionalRaiseYieldsToTheClearOfALaterBootWithoutAnyTime) {
  start_mesh_without_gnss();
  request_flags_until_echoed({true, false, true});
  mesh.get_radio(observer).is_isolated = true;
  for (int boot_index = 0; boot_index < 3; ++boot_index) {
    restart_radio(subject, 1);
    request_flags_until_echoed({false, true, false});
  }
  mesh.crash_radio(subject);
  mesh.get_radio(observer).is_isolated = false;
  run_for(60);
  expect_flag_on_no_map_for(100);
}

TEST_F(NoticeReconciliationTest, StoredReportDoesNotUndoAClearMadeBeforeTheFirstFix) {
  raise_flag_after_warm_up();
  subject_radio.is_view_checked = false;
  // The subject's reports become newer than all that it holds.
  mesh.filter_frame = [](const AirFrame&, RadioId receiver) { return receiver != subject; };
  run_for(40);
  mesh.filter_frame = {};
  for (RadioId radio = 0; radio <= subject; ++radio) {
    disable_gnss(radio);
  }
  restart_all_radios();
  set_flag_and_expect_delivery(false, 30);
  restart_all_radios();
  expect_flag_on_no_map_for(100);
  EXPECT_FALSE(mesh.get_status(subject).is_emergency_requested);
}

TEST_F(NoticeReconciliationTest, ProvisionalRaiseReplacesAClearOfTwoBootsThatStorageMissed) {
  start_mesh_without_gnss();
  request_flags_until_echoed({true, false});
  subject_radio.platform.is_sync_failing = true;
  for (int boot_index = 0; boot_index < 2; ++boot_index) {
    restart_radio(subject, 1);
    run_for(60);
    request_flags_until_echoed({true, false});
  }
  raise_flag_in_partition_and_crash(std::nullopt);
  EXPECT_EQ(count_maps_with_flag(), 5);
}

TEST_F(NoticeReconciliationTest, FirstAnnouncementReplacesAnOlderClearDespiteASlowSync) {
  raise_flag_after_warm_up();
  set_flag_and_expect_delivery(false, 45);
  restart_empty_without_gnss(subject);
  run_for(0.2);
  subject_radio.sync_duration_us = 500'000;
  mesh.set_emergency(subject, true);
  run_for(0.9);
  ASSERT_TRUE(mesh.get_status(subject).is_emergency_acknowledged);
  mesh.crash_radio(subject);
  run_for(60);
  EXPECT_EQ(count_maps_with_flag(), 5);
}

TEST_F(NoticeReconciliationTest, ClearOfAMergedRaiseEndsTheRaiseOfItsOwnBoot) {
  start_mesh_without_gnss();
  request_flags_until_echoed({true, false, true});
  start_partition();
  restart_empty_without_gnss(neighbor);
  restart_empty_without_gnss(subject);
  request_flags_until_echoed({true});
  mesh.crash_radio(neighbor);
  mesh.filter_frame = {};
  run_for(60);
  request_flags_until_echoed({false});
  ASSERT_FALSE(mesh.get_entry(0, subject).has_emergency);
  restart_radio(subject, 1);
  mesh.boot_radio(neighbor);
  run_for(120);
  EXPECT_EQ(count_maps_with_flag(), 0);
}

TEST_F(NoticeReconciliationTest,
       EchoDuringASlowSyncAcknowledgesOnlyARaiseThatReplacesAnOlderClear) {
  start_mesh_without_gnss();
  request_flags_until_echoed({true, false});
  start_partition();
  restart_empty_without_gnss(neighbor);
  restart_empty_without_gnss(subject);
  run_for(5);
  subject_radio.sync_duration_us = 10'000'000;
  run_for(0.05);
  request_flag_until_echoed(true);
  mesh.crash_radio(subject);
  mesh.filter_frame = {};
  run_for(60);
  expect_flag_on_all_maps_for(100);
}

TEST_F(NoticeReconciliationTest, ClearOnAFullDiskEndsTheFirstProvisionalRaiseOfAnEarlierBoot) {
  start_mesh_without_gnss();
  subject_radio.platform.is_sync_failing = true;
  clear_flag_in_the_boot_after_a_holder_left();
  EXPECT_EQ(count_maps_with_flag(), 0);
}

TEST_F(NoticeReconciliationTest, ClearOnAFullDiskEndsALaterProvisionalRaiseOfAnEarlierBoot) {
  start_mesh_without_gnss();
  subject_radio.platform.is_sync_failing = true;
  request_flags_until_echoed({true, false});
  clear_flag_in_the_boot_after_a_holder_left();
  EXPECT_EQ(count_maps_with_flag(), 0);
}

TEST_F(NoticeReconciliationTest, ReissuedClearIsSyncedWithoutWaitingForTheNextTick) {
  raise_flag_after_warm_up();
  subject_radio.is_isolated = true;
  restart_empty_without_gnss(subject);
  mesh.set_emergency(subject, false);
  run_for(2.5);
  ASSERT_FALSE(mesh.get_status(subject).is_emergency_acknowledged);
  const core::FlagMessage echo{core::FlagMessageKind::echo, subject, {135, true}};
  mesh.deliver_frame(subject, mesh.get_time_us(),
                     core::FlagFrameCodec(subject_radio.provisioning).seal_message(echo, 1));
  run_for(0.1);
  restart_radio(subject, 1);
  subject_radio.is_isolated = false;
  run_for(60);
  EXPECT_EQ(count_maps_with_flag(), 0);
}

/// The merge takes the clock value of the later raise, and then stands for it.
TEST_F(NoticeReconciliationTest, StoredClearDoesNotEndAMergeThatReplacedALaterRaise) {
  clear_flag_after_a_holder_of_a_merge_left();
  for (const RadioId radio : {0, 1, 2, 3, 5}) {
    enable_gnss(radio);
  }
  subject_radio.platform.is_sync_failing = true;
  run_for(120);
  request_flags_until_echoed({true});
  mesh.crash_radio(subject);
  mesh.boot_radio(neighbor);
  run_for(60);
  mesh.boot_radio(subject);
  expect_flag_on_all_maps_for(120);
}

/// The merge absorbs the later raise without a change, so the stored clear must not end it.
TEST_F(NoticeReconciliationTest, RaiseOfABootWithoutStorageSurvivesAMergeThatTheSubjectHadCleared) {
  constexpr RadioId holder = 3;
  clear_flag_after_a_holder_of_a_merge_left();
  const Bytes old_storage = subject_radio.platform.get_durable_storage();
  for (RadioId radio = 0; radio < holder; ++radio) {
    mesh.crash_radio(radio);
  }
  restart_empty_without_gnss(holder);
  restart_empty_without_gnss(subject);
  request_flags_until_echoed({true});
  mesh.crash_radio(subject);
  mesh.boot_radio(neighbor);
  run_for(60);
  mesh.boot_radio(subject, old_storage);
  run_for(120);
  EXPECT_TRUE(mesh.get_entry(holder, subject).has_emergency);
}

TEST(LineageTest, MergedRaiseReplacesTheClearOfAnEarlierMergedRaise) {
  core::Notice clear =
      core::merge_notices({1, true, 0, 0x5'0101, 5, true}, {1, true, 0, 0x6'0101, 6, true});
  clear = {1, false, 5, clear.lineage, clear.lineage_root};
  const core::Notice later_raise =
      core::merge_notices({1, true, 0, 0x7'0101, 7, true}, {1, true, 0, 0x8'0101, 8, true});
  EXPECT_TRUE(core::merge_notices(clear, later_raise).is_raised);
}

/// The earlier raise has the higher clock value, from a history that storage has lost.
TEST(LineageTest, RaiseSurvivesItsOwnAncestorAndThenThatOnesClear) {
  const core::Notice joined =
      core::merge_notices({900, true, 0, 0x5'0101, 5, true}, {1, true, 2, 0x6'0202, 5, true});
  EXPECT_TRUE(core::merge_notices(joined, {900, false, 1, 0x5'0101, 5}).is_raised);
}

TEST(LineageTest, MergeOfTheLatestRaiseSurvivesAStaleRaiseAndTheClearOfThatOnesMerge) {
  const core::Notice stale{1, true, 0, 0x5'0101, 5, true};
  const core::Notice clear{1, false, 9, stale.lineage, 5 | core::merged_root_bit};
  const core::Notice merged =
      core::merge_notices({1, true, 0, 0x6'0101, 6, true}, {1, true, 2, 0x7'0101, 7, true});
  EXPECT_TRUE(core::merge_notices(core::merge_notices(merged, stale), clear).is_raised);
}

TEST(FlagTimeTest, ClearWhoseTimeWasAheadEndsAnEarlierRaise) {
  TestMesh mesh(make_provisioning(4));
  mesh.run_until(60);
  mesh.set_emergency(0, true);
  mesh.run_until(75);
  mesh.filter_frame = [](const AirFrame& frame, RadioId receiver) {
    return frame.sender / 2 == receiver / 2;
  };
  for (const RadioId radio : {0, 1}) {
    mesh.crash_radio(radio);
    add_time_error(mesh, radio, 3600, 1000);
    mesh.boot_radio(radio);
  }
  mesh.run_until(200);
  mesh.set_emergency(0, false);
  mesh.run_until(215);
  ASSERT_GT(mesh.get_entry(1, 0).flag_version, core::Notice{3600}.get_version());
  mesh.crash_radio(0);
  mesh.filter_frame = {};
  mesh.run_until(335);
  EXPECT_FALSE(mesh.get_entry(2, 0).has_emergency);
}

TEST(LongShiftTest, EachRequestCrossesThreeHopsWithoutGnssWithin30Seconds) {
  Provisioning provisioning = make_provisioning(4);
  provisioning.budget.shift_s = 59'760;
  TestMesh mesh(provisioning, 1700);
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    mesh.get_radio(radio).filter_sample = [](const GnssSample&) { return std::nullopt; };
  }
  mesh.run_until(1);
  int late_count = 0;
  for (int index = 0; index < 6; ++index) {
    const bool is_raised = index % 2 == 0;
    mesh.set_emergency(3, is_raised);
    mesh.run_until(mesh.get_time_s() + 30);
    late_count += mesh.get_entry(0, 3).has_emergency == is_raised ? 0 : 1;
  }
  EXPECT_EQ(late_count, 0);
}

TEST(SmallAirtimeTest, RadiosWithOldStorageGetTheFlagOfADeadRadioWithin120Seconds) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Provisioning provisioning = make_provisioning(4);
    provisioning.budget.airtime = 0.002;
    TestMesh mesh(provisioning, 60, seed);
    mesh.run_until(150);
    const std::array old_storages = {mesh.get_radio(0).platform.get_durable_storage(),
                                     mesh.get_radio(1).platform.get_durable_storage()};
    mesh.run_until(200);
    mesh.set_emergency(3, true);
    mesh.run_until(280);
    mesh.crash_radio(3);
    ASSERT_TRUE(mesh.get_entry(2, 3).has_emergency);
    for (const RadioId radio : {0, 1}) {
      mesh.crash_radio(radio);
      mesh.boot_radio(radio, old_storages.at(radio));
    }
    mesh.run_until(400);
    EXPECT_TRUE(mesh.get_entry(0, 3).has_emergency) << "seed=" << seed;
  }
}

/// The parameters are the number of flags and the seed.
class CrewWithoutGnssTest : public testing::TestWithParam<std::tuple<int, int>> {};

TEST_P(CrewWithoutGnssTest, FlagsCrossItsOnlyLinkWithin120Seconds) {
  const auto [flag_count, seed] = GetParam();
  constexpr RadioId bridge = 16;
  constexpr RadioId observer = 18;
  TestMesh mesh(make_provisioning(observer + 1), 50, seed);
  mesh.loss = 0.15;
  mesh.filter_frame = [](const AirFrame& frame, RadioId receiver) {
    return std::max(frame.sender, receiver) <= bridge || std::min(frame.sender, receiver) >= bridge;
  };
  for (RadioId radio = 0; radio <= bridge; ++radio) {
    mesh.get_radio(radio).filter_sample = [](const GnssSample&) { return std::nullopt; };
  }
  for (int radio = 0; radio < flag_count; ++radio) {
    mesh.run_until(100 + 0.2 * radio);
    mesh.set_emergency(radio, true);
  }
  mesh.run_until(220);
  for (int radio = 0; radio < flag_count; ++radio) {
    EXPECT_TRUE(mesh.get_entry(observer, radio).has_emergency) << "radio=" << radio;
  }
}

INSTANTIATE_TEST_SUITE_P(Cases, CrewWithoutGnssTest,
                         testing::Combine(testing::Values(1, 16), testing::Range(1, 11)));

}  // namespace
}  // namespace ridgeline::harness
