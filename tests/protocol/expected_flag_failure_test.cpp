#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "protocol/emergency_fixture.hpp"
#include "protocol/harness/frame_inspector.hpp"
#include "protocol/harness/time_error.hpp"
#include "protocol/sole_holder.hpp"
#include "protocol/wire/flag_frame.hpp"

namespace ridgeline::harness {
namespace {

/// See journal/bugs/flags-after-storage-loss.md.
class ExpectedFailureFlagTest : public EmergencyTest {};

TEST_F(ExpectedFailureFlagTest, SyncedRaiseSurvivesTheLossOfItsOnlyCopy) {
  warm_up_mesh();
  subject_radio.is_isolated = true;
  mesh.set_emergency(subject, true);
  run_for(2);
  ASSERT_TRUE(mesh.get_status(subject).is_emergency_acknowledged);
  restart_radio(subject, 1, Bytes{});
  subject_radio.is_isolated = false;
  run_for(120);
  ASSERT_EQ(mesh.get_status(subject).emergency_delivery, EmergencyDelivery::none);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_maps_with_flag(), 5), "count_maps_with_flag");
}

TEST_F(ExpectedFailureFlagTest, EchoedRaiseSurvivesARestartOfAllRadiosDuringSlowSyncs) {
  warm_up_mesh();
  for (RadioId radio = 0; radio <= subject; ++radio) {
    mesh.get_radio(radio).sync_duration_us = 60'000'000;
  }
  run_for(6);
  request_flag_until_echoed(true);
  ASSERT_TRUE(mesh.get_status(subject).is_emergency_acknowledged);
  for (RadioId radio = 0; radio <= subject; ++radio) {
    mesh.get_radio(radio).sync_duration_us = 5'000;
    restart_radio(radio, 0);
  }
  run_for(120);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_maps_with_flag(), 5), "count_maps_with_flag");
}

TEST_F(ExpectedFailureFlagTest, RaiseAndClearWithoutStorageTimeAndNeighborsSurviveARestart) {
  raise_flag_after_warm_up();
  subject_radio.is_isolated = true;
  restart_radio(subject, 1, Bytes{});
  mesh.set_emergency(subject, true);
  mesh.set_emergency(subject, false);
  run_for(2);
  ASSERT_TRUE(mesh.get_status(subject).is_emergency_acknowledged);
  restart_radio(subject, 1);
  subject_radio.is_isolated = false;
  run_for(120);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_maps_with_flag(), 0), "count_maps_with_flag");
}

TEST_F(ExpectedFailureFlagTest, ProvisionalRaiseReplacesAClearOfTwoBootsThatABackupLacks) {
  start_mesh_without_gnss();
  request_flags_until_echoed({true, false});
  const Bytes old_storage = subject_radio.platform.get_durable_storage();
  for (int boot_index = 0; boot_index < 2; ++boot_index) {
    restart_radio(subject, 1);
    request_flags_until_echoed({true, false});
  }
  raise_flag_in_partition_and_crash(old_storage);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_maps_with_flag(), 5), "count_maps_with_flag");
}

TEST_F(ExpectedFailureFlagTest, ProvisionalRaiseHeldWithoutTimeYieldsToAClearAfterAStorageLoss) {
  disable_gnss(neighbor);
  mesh.run_until(warm_up_s);
  clear_flag_unaware_of_provisional_raise();
  mesh.get_radio(neighbor).is_isolated = false;
  run_for(60);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_maps_with_flag(), 0), "count_maps_with_flag");
}

TEST_F(ExpectedFailureFlagTest, ClearEchoedWithoutNoticesAndTimeSurvivesARestart) {
  raise_flag_after_warm_up();
  start_partition();
  restart_empty_without_gnss(subject);
  restart_empty_without_gnss(neighbor);
  request_flag_until_echoed(false);
  ASSERT_TRUE(mesh.get_status(subject).is_emergency_acknowledged);
  restart_radio(subject, 1);
  mesh.filter_frame = {};
  run_for(120);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_maps_with_flag(), 0), "count_maps_with_flag");
}

TEST_F(ExpectedFailureFlagTest, OlderRaiseNeverFollowsAClearWithoutStorageAndTime) {
  raise_flag_after_warm_up();
  start_partition();
  restart_empty_without_gnss(subject);
  restart_empty_without_gnss(neighbor);
  request_flags_until_echoed({false});
  mesh.filter_frame = {};
  subject_radio.is_isolated = true;
  run_for(60);
  const bool has_emergency = mesh.get_entry(neighbor, subject).has_emergency;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_emergency), "has_emergency");
  subject_radio.is_isolated = false;
  run_for(120);
  EXPECT_EQ(count_maps_with_flag(), 0);
}

TEST_F(ExpectedFailureFlagTest, RestoredProvisionalRaiseYieldsToAClearAfterAllCopiesWereLost) {
  start_mesh_without_gnss();
  request_flags_until_echoed({true});
  const Bytes old_storage = subject_radio.platform.get_durable_storage();
  for (RadioId radio = 0; radio <= subject; ++radio) {
    enable_gnss(radio);
    restart_radio(radio, 0, Bytes{});
  }
  run_for(60);
  request_flags_until_echoed({false});
  restart_radio(subject, 1, old_storage);
  run_for(120);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_maps_with_flag(), 0), "count_maps_with_flag");
}

TEST_F(ExpectedFailureFlagTest, RaiseKnownOnlyFromATrackReplacesAnOlderClear) {
  core::FlagFrameCodec codec(subject_radio.provisioning);
  FrameInspector inspector(subject_radio.provisioning);
  mesh.filter_frame = [&](const AirFrame& frame, RadioId receiver) {
    return receiver != observer || (!codec.open_message(frame.payload) &&
                                    inspector.inspect_frame(frame).notice_subjects.empty());
  };
  mesh.run_until(0);
  mesh.get_radio(observer).is_isolated = true;
  mesh.set_emergency(subject, true);
  run_for(60);
  mesh.get_radio(observer).is_isolated = false;
  while (!get_subject_entry().has_emergency) {
    ASSERT_LT(mesh.get_time_s(), 180);
    run_for(0.1);
  }
  mesh.get_radio(observer).is_isolated = true;
  run_for(5);
  const core::Notice clear{1, false, 1, 0x8'0101, 8};
  mesh.deliver_frame(observer, mesh.get_time_us(),
                     codec.seal_message({core::FlagMessageKind::echo, subject, clear}, 1));
  run_for(5);
  const bool has_emergency = get_subject_entry().has_emergency;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_emergency), "has_emergency");
}

/// The merge has the lineage of the raise that storage has lost, and the clear that of the other.
TEST_F(ExpectedFailureFlagTest, ClearEndsAMergeThatOtherRadiosMadeWhileTheSubjectWasOff) {
  clear_flag_after_a_holder_of_a_merge_left();
  restart_radio(subject, 1);
  mesh.boot_radio(neighbor);
  run_for(120);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_maps_with_flag(), 0), "count_maps_with_flag");
}

/// The observer holds an earlier raise, and the clear passes it before the last raise does.
TEST_F(ExpectedFailureFlagTest, LateClearHidesNoLaterRaise) {
  raise_flag_after_warm_up();
  mesh.get_radio(observer).is_isolated = true;
  request_flags_until_echoed({false});
  mesh.get_radio(observer + 1).is_isolated = true;
  request_flags_until_echoed({true});
  ASSERT_TRUE(get_subject_entry().has_emergency);
  mesh.filter_frame = [](const AirFrame& frame, RadioId receiver) {
    return (frame.sender <= observer + 1) == (receiver <= observer + 1);
  };
  mesh.get_radio(observer).is_isolated = mesh.get_radio(observer + 1).is_isolated = false;
  run_for(60);
  const bool has_emergency = get_subject_entry().has_emergency;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_emergency), "has_emergency");
}

/// The subject has lost its storage twice, and a radio still holds the first merge.
TEST(ExpectedFailureLineageTest, RaiseSurvivesAnOlderMergedRaiseAndThenItsClear) {
  const core::Notice merged =
      core::merge_notices({1, true, 0, 0x5'0101, 5, true}, {1, true, 2, 0x6'0101, 6, true});
  const core::Notice clear{1, false, 3, merged.lineage, merged.lineage_root};
  const core::Notice joined = core::merge_notices(merged, {1, true, 0, 0x7'0101, 7, true});
  const bool is_raised = core::merge_notices(joined, clear).is_raised;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_raised), "is_raised");
}

TEST(ExpectedFailureFlagTimeTest, RaiseAfterAStorageLossReplacesAClearWhoseTimeWasAhead) {
  TestMesh mesh(make_provisioning(3));
  add_time_error(mesh, 0, 3600, 1000);
  add_time_error(mesh, 1, 3600, 1000);
  mesh.run_until(60);
  mesh.crash_radio(2);
  for (const bool is_raised : {true, false}) {
    mesh.set_emergency(0, is_raised);
    mesh.run_until(mesh.get_time_s() + 15);
  }
  mesh.crash_radio(0);
  mesh.get_radio(1).is_isolated = true;
  mesh.get_radio(0).filter_sample = {};
  mesh.boot_radio(0, Bytes{});
  mesh.boot_radio(2);
  mesh.run_until(150);
  mesh.set_emergency(0, true);
  mesh.run_until(165);
  ASSERT_EQ(mesh.get_status(0).emergency_delivery, EmergencyDelivery::echoed);
  mesh.crash_radio(0);
  mesh.get_radio(1).is_isolated = false;
  mesh.run_until(285);
  const bool has_emergency = mesh.get_entry(2, 0).has_emergency;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_emergency), "has_emergency");
}

TEST_F(ExpectedFailureFlagTest, IsolatedRadioWithOldStorageShowsNoClearedFlag) {
  raise_flag_after_warm_up();
  const Bytes old_storage = subject_radio.platform.get_durable_storage();
  set_flag_and_expect_delivery(false, 45);
  subject_radio.is_isolated = true;
  restart_radio(subject, 1, old_storage);
  run_for(10);
  const bool has_emergency = mesh.get_entry(subject, subject).has_emergency;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_emergency), "has_emergency");
}

/// See journal/bugs/bitmap-raise-lost-to-older-clear.md.
TEST(ExpectedFailureTableCrowdTest, SoleHolderPassesOn2000RaisesWithLineagesWithin60Seconds) {
  const std::ptrdiff_t flag_count =
      count_passed_flags(2000, 255, {30'000, true, 0, 0x10101, 9, false, true}, 60);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(flag_count, 1998), "flag_count");
}

}  // namespace
}  // namespace ridgeline::harness
