#include <gtest/gtest.h>

#include <algorithm>

#include "protocol/harness/frame_inspector.hpp"
#include "protocol/mesh_test.hpp"
#include "protocol/state/stored_record.hpp"

namespace ridgeline::harness {
namespace {

class StorageTest : public MeshTest {
 protected:
  void SetUp() override {
    for (RadioId radio = 1; radio <= subject; ++radio) {
      mesh.get_radio(radio).track = make_patrol_track({radio * spacing_m, 0}, 4000);
    }
  }

  /// Boots the isolated observer from `storage`, and returns the number of entries it recovers.
  int count_recovered_entries(const Bytes& storage) {
    observer_radio.is_isolated = true;
    restart_radio(observer, 0, storage);
    mesh.run_until(mesh.get_time_s() + 120);
    int entry_count = 0;
    for (RadioId radio = 1; radio <= subject; ++radio) {
      const MapEntry entry = mesh.get_entry(observer, radio);
      if (entry.status != EntryStatus::unknown) {
        EXPECT_EQ(entry.status, EntryStatus::recovered);
        EXPECT_TRUE(mesh.get_radio(radio).platform.has_logged_fix(entry)) << "radio=" << radio;
        ++entry_count;
      }
    }
    return entry_count;
  }

  TestRadio& observer_radio = mesh.get_radio(observer);
};

TEST_F(StorageTest, ShownFixesSurviveACrashWithoutNeighbors) {
  warm_up_mesh();
  const std::vector<MapEntry> before = mesh.get_view(observer);
  ASSERT_EQ(count_recovered_entries(observer_radio.platform.get_durable_storage()), 5);
  for (RadioId radio = 1; radio <= subject; ++radio) {
    EXPECT_GE(mesh.get_entry(observer, radio).fix_time_s, before[radio].fix_time_s);
  }
}

TEST_F(StorageTest, TornWritesLoseNoShownFix) {
  warm_up_mesh();
  for (int round = 0; round < 15; ++round) {
    const double timeout_s = mesh.get_time_s() + 120;
    while (!observer_radio.platform.is_sync_pending()) {
      mesh.run_until(mesh.get_time_s() + 0.004);
      ASSERT_LT(mesh.get_time_s(), timeout_s) << "the observer starts no sync";
    }
    const std::vector<MapEntry> before = mesh.get_view(observer);
    mesh.crash_radio(observer, /*is_torn=*/true);
    observer_radio.is_isolated = true;
    mesh.boot_radio(observer);
    mesh.run_until(mesh.get_time_s() + 120);
    for (RadioId radio = 1; radio <= subject; ++radio) {
      const MapEntry entry = mesh.get_entry(observer, radio);
      ASSERT_EQ(entry.status, EntryStatus::recovered) << "round=" << round << " radio=" << radio;
      ASSERT_GE(entry.fix_time_s, before[radio].fix_time_s);
    }
    observer_radio.is_isolated = false;
    mesh.run_until(mesh.get_time_s() + 90 + round);
  }
}

TEST_F(StorageTest, FixIsNotShownUntilItsSyncSucceeds) {
  warm_up_mesh();
  observer_radio.platform.is_sync_failing = true;
  const IncidentTimeS durable_fix_time_s = get_subject_entry().fix_time_s;
  mesh.run_until(400, [&] { ASSERT_EQ(get_subject_entry().fix_time_s, durable_fix_time_s); });
  EXPECT_EQ(get_subject_entry().status, EntryStatus::stale);

  observer_radio.platform.is_sync_failing = false;
  mesh.run_until(460);
  ASSERT_EQ(mesh.count_entries_not_live(), 0);
  const IncidentTimeS shown_fix_time_s = get_subject_entry().fix_time_s;
  ASSERT_EQ(count_recovered_entries(observer_radio.platform.get_durable_storage()), 5);
  EXPECT_GE(get_subject_entry().fix_time_s, shown_fix_time_s);
}

TEST_F(StorageTest, TrackThatChangesDuringEverySyncIsShownInItsDurableVersion) {
  observer_radio.sync_duration_us = 16 * microseconds_per_second;
  mesh.run_until(200);
  const MapEntry before = get_subject_entry();
  ASSERT_EQ(before.status, EntryStatus::live);
  ASSERT_EQ(count_recovered_entries(observer_radio.platform.get_durable_storage()), 5);
  EXPECT_GE(get_subject_entry().fix_time_s, before.fix_time_s);
}

TEST_F(StorageTest, FullDiskWithoutStateShowsReportsSinceTheBoot) {
  observer_radio.platform.is_sync_failing = true;
  warm_up_mesh();
  mesh.run_until(300, [&] { ASSERT_EQ(get_subject_entry().status, EntryStatus::live); });
}

TEST_F(StorageTest, RadioWithAFailingDiskStaysLiveOnOtherMaps) {
  subject_radio.platform.is_sync_failing = true;
  subject_radio.is_view_checked = false;
  mesh.run_until(warm_up_s);
  mesh.run_until(300, [&] { ASSERT_EQ(get_subject_entry().status, EntryStatus::live); });
}

TEST_F(StorageTest, DamagedByteNeverYieldsAWrongEntry) {
  warm_up_mesh();
  const Bytes storage = observer_radio.platform.get_durable_storage();
  for (RadioId radio = 1; radio <= subject; ++radio) {
    mesh.crash_radio(radio);
  }
  int recovered_count = 0;
  for (std::size_t offset = 0; offset < storage.size(); offset += 3) {
    // Each of the two copies starts a page.
    if (offset % 4096 >= mesh.get_radio_count() * core::stored_record_bytes) {
      continue;
    }
    SCOPED_TRACE(testing::Message() << "offset=" << offset);
    Bytes damaged = storage;
    damaged[offset] ^= 1U << (offset % 8);
    recovered_count += count_recovered_entries(damaged);
  }
  EXPECT_GT(recovered_count, 0);
}

TEST_F(StorageTest, StorageOfAnotherIncidentIsIgnored) {
  warm_up_mesh();
  observer_radio.provisioning.key.front() ^= 1U;
  EXPECT_EQ(count_recovered_entries(observer_radio.platform.get_durable_storage()), 0);
}

TEST_F(StorageTest, StorageOfAnEarlierTimeWindowIsIgnored) {
  warm_up_mesh();
  observer_radio.provisioning.incident_start_unix_s += 60;
  observer_radio.is_view_checked = false;
  observer_radio.platform.on_report = [](const MemoryPlatform::Report&) {};
  EXPECT_EQ(count_recovered_entries(observer_radio.platform.get_durable_storage()), 0);
}

TEST_F(StorageTest, UncheckedPositionFromOldStorageIsWithheldAcrossASecondRestart) {
  warm_up_mesh();
  const Bytes old_storage = observer_radio.platform.get_durable_storage();
  mesh.run_until(400);
  // The observer receives the subject's steps, but no anchor that could replace the stored track.
  observer_radio.is_view_checked = false;
  FrameInspector inspector(observer_radio.provisioning);
  mesh.filter_frame = [&](const AirFrame& frame, RadioId receiver) {
    if (receiver != observer) {
      return true;
    }
    const FrameContent content = inspector.inspect_frame(frame);
    return (frame.is_relayed || content.is_in_own_slot) && !content.has_anchor(subject);
  };
  const auto expect_subject_withheld = [&] {
    mesh.run_until(mesh.get_time_s() + 150, [&] {
      ASSERT_EQ(get_subject_entry().status, EntryStatus::unknown) << "time_s=" << mesh.get_time_s();
    });
  };
  restart_radio(observer, 1, old_storage);
  // Radio 1 starts a new chain in an uplink, so the observer's storage gains a recent track.
  restart_radio(1, 20);
  expect_subject_withheld();
  ASSERT_EQ(mesh.get_entry(observer, 1).status, EntryStatus::live);
  restart_radio(observer, 1);
  expect_subject_withheld();

  mesh.filter_frame = {};
  mesh.run_until(mesh.get_time_s() + 120);
  EXPECT_EQ(mesh.count_entries_not_live(), 0);
}

/// The parameter is the time of the storage's copy, in seconds. The radio restarts at 420 s.
class OldStorageTest : public StorageTest, public testing::WithParamInterface<int> {
 protected:
  /// Syncs fail from the restart until `repair_s`. Requires the newest fix from `deadline_s` on,
  /// and no other before.
  void expect_newest_fix(double repair_s, double deadline_s) {
    warm_up_mesh();
    mesh.run_until(GetParam());
    const Bytes old_storage = observer_radio.platform.get_durable_storage();
    mesh.run_until(400);
    mesh.crash_radio(subject);
    mesh.run_until(420);
    const IncidentTimeS newest_fix_s = get_subject_entry().fix_time_s;
    restart_radio(observer, 1, old_storage);
    observer_radio.platform.is_sync_failing = true;
    mesh.run_until(710, [&] {
      observer_radio.platform.is_sync_failing = mesh.get_time_s() < repair_s;
      const MapEntry entry = get_subject_entry();
      ASSERT_TRUE(entry.status == EntryStatus::unknown ? mesh.get_time_s() < deadline_s
                                                       : entry.fix_time_s == newest_fix_s)
          << "time_s=" << mesh.get_time_s();
    });
    EXPECT_EQ(get_subject_entry().status, EntryStatus::recovered);
  }
};

INSTANTIATE_TEST_SUITE_P(CopyTimes, OldStorageTest, testing::Values(200, 350));

TEST_P(OldStorageTest, DoesNotStandInForATrackWhoseSyncFails) { expect_newest_fix(700, 541); }

TEST_P(OldStorageTest, IsReplacedOnTimeIfOneSyncSucceeds) { expect_newest_fix(539, 541); }

TEST_F(StorageTest, OnlyALaterBootWithoutStorageIsStoredAsALoss) {
  const auto has_stored_loss = [&] {
    constexpr std::size_t flags_offset = 36;
    const Bytes storage = observer_radio.platform.get_durable_storage();
    return ((storage.at(flags_offset) | storage.at(flags_offset + 4096)) & 4U) != 0;
  };
  mesh.run_until(100);
  EXPECT_FALSE(has_stored_loss());
  restart_radio(observer, 1, Bytes{});
  mesh.run_until(150);
  EXPECT_TRUE(has_stored_loss());
}

TEST_F(StorageTest, FirstTrackAfterTheCatchUpWaitsForNewerOnes) {
  warm_up_mesh();
  // Radio 1 keeps an old track of the subject, and is the first to reach the observer again.
  mesh.get_radio(1).is_isolated = true;
  mesh.run_until(300);
  const IncidentTimeS newest_fix_s = get_subject_entry().fix_time_s;
  mesh.crash_radio(subject);
  observer_radio.is_isolated = true;
  restart_radio(observer, 1, Bytes{});
  mesh.run_until(500);
  ASSERT_EQ(get_subject_entry().status, EntryStatus::unknown);

  const MapEntry old_entry = mesh.get_entry(1, subject);
  ASSERT_LT(old_entry.fix_time_s, newest_fix_s);
  observer_radio.is_isolated = mesh.get_radio(1).is_isolated = false;
  observer_radio.is_view_checked = mesh.get_radio(1).is_view_checked = false;
  bool has_old_track = false;
  FrameInspector inspector(observer_radio.provisioning);
  mesh.filter_frame = [&](const AirFrame& frame, RadioId receiver) {
    if (receiver == observer && frame.sender == 1) {
      has_old_track |= inspector.inspect_frame(frame).has_anchor(subject);
    }
    return has_old_track || (frame.sender <= 1) == (receiver <= 1);
  };
  mesh.run_until(1000, [&] {
    const MapEntry entry = get_subject_entry();
    ASSERT_TRUE(entry.status == EntryStatus::unknown || entry.fix_time_s >= newest_fix_s)
        << "time_s=" << mesh.get_time_s();
  });
  EXPECT_TRUE(has_old_track);
  EXPECT_EQ(get_subject_entry().status, EntryStatus::recovered);
}

TEST_F(StorageTest, RadioWithoutASteadyNeighborShowsItsStoredPositionsOnTime) {
  warm_up_mesh();
  mesh.crash_radio(observer);
  mesh.run_until(400);
  // Just before the deadline, one frame shows that newer tracks exist, and no answer follows.
  mesh.boot_radio(observer);
  mesh.filter_frame = [&](const AirFrame& frame, RadioId receiver) {
    return frame.sender != observer &&
           (receiver != observer || (frame.is_relayed && mesh.get_time_s() > 500));
  };
  observer_radio.is_view_checked = false;
  mesh.run_until(520);
  EXPECT_EQ(get_subject_entry().status, EntryStatus::recovered);
}

TEST_F(StorageTest, ErasedFlashIsTreatedAsEmpty) {
  warm_up_mesh();
  EXPECT_EQ(count_recovered_entries(Bytes(storage_capacity_bytes, 0xff)), 0);
  observer_radio.is_isolated = false;
  mesh.run_until(mesh.get_time_s() + 120);
  EXPECT_EQ(mesh.count_entries_not_live(), 0);
}

}  // namespace
}  // namespace ridgeline::harness
