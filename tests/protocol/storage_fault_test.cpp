// Restarts on disks that fail, with both protocols.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "protocol/mesh_test.hpp"

namespace ridgeline::harness {
namespace {

class StorageFaultTest : public MeshTest {
 protected:
  void SetUp() override { subject_radio.track = make_patrol_track(subject_start_m, 4000); }

  /// Restores the storage of the warm-up at 200 s. A raise in isolation then makes it look recent.
  void restore_backup_and_sync_it() {
    warm_up_mesh();
    const Bytes backup = disk.get_durable_storage();
    mesh.run_until(200);
    last_fix_s = get_subject_entry().fix_time_s;
    observer_radio.is_isolated = true;
    restart_radio(observer, 0, backup);
    mesh.set_emergency(observer, true);
    mesh.run_until(203);
    observer_radio.is_isolated = false;
  }

  /// Restarts the observer's process, whose unsynced writes stay readable.
  void restart_process() {
    disk.has_write_cache = true;
    restart_radio(observer, 0);
    disk.has_write_cache = false;
  }

  /// Requires that the subject is never shown with a fix before `last_fix_s`, and has `status` at
  /// `end_s`.
  void expect_no_older_position(double end_s, EntryStatus status) {
    mesh.run_until(end_s, [&] {
      if (const MapEntry entry = get_subject_entry(); entry.status != EntryStatus::unknown) {
        ASSERT_GE(entry.fix_time_s, std::exchange(last_fix_s, entry.fix_time_s));
      }
    });
    EXPECT_EQ(get_subject_entry().status, status) << "end_s=" << end_s;
  }

  /// Shows the subject as live on a full disk, and then stops the observer.
  void lose_shown_tracks() {
    disk.is_sync_failing = true;
    restart_radio(observer, 0);
    expect_no_older_position(mesh.get_time_s() + 180, EntryStatus::live);
    mesh.crash_radio(observer);
    mesh.record_event(observer, RadioEvent::storage_lost);
  }

  IncidentTimeS last_fix_s = 0;
  TestRadio& observer_radio = mesh.get_radio(observer);
  MemoryPlatform& disk = observer_radio.platform;
};

TEST_F(StorageFaultTest, RestartAcknowledgesNoUnsyncedRequest) {
  observer_radio.is_isolated = true;
  mesh.run_until(10);
  disk.is_sync_failing = true;
  mesh.set_emergency(observer, true);
  mesh.run_until(15);
  restart_process();
  mesh.run_until(20);
  EXPECT_TRUE(mesh.get_status(observer).is_emergency_requested);
  EXPECT_FALSE(mesh.get_status(observer).is_emergency_acknowledged);
  EXPECT_FALSE(mesh.get_entry(observer, observer).has_emergency);
  disk.is_sync_failing = false;
  mesh.run_until(22);
  EXPECT_TRUE(mesh.get_status(observer).is_emergency_acknowledged);
  EXPECT_TRUE(mesh.get_entry(observer, observer).has_emergency);
}

TEST_F(StorageFaultTest, RestartShowsNoUnsyncedTrack) {
  warm_up_mesh();
  disk.is_sync_failing = true;
  const IncidentTimeS durable_fix_s = get_subject_entry().fix_time_s;
  mesh.run_until(200);
  observer_radio.is_isolated = true;
  observer_radio.is_view_checked = false;
  restart_process();
  mesh.run_until(330);
  EXPECT_LE(get_subject_entry().fix_time_s, durable_fix_s);
  disk.is_sync_failing = false;
  mesh.run_until(335);
  EXPECT_GT(get_subject_entry().fix_time_s, durable_fix_s);
}

TEST_F(StorageFaultTest, InterruptedSyncHidesNoTrackOfARadioWithNeighbors) {
  warm_up_mesh();
  disk.is_sync_failing = true;
  mesh.run_until(150);
  mesh.crash_radio(subject);
  mesh.run_until(160);
  last_fix_s = get_subject_entry().fix_time_s;
  restart_process();
  expect_no_older_position(280, EntryStatus::recovered);
  disk.is_sync_failing = false;
  expect_no_older_position(283, EntryStatus::recovered);
}

TEST_F(StorageFaultTest, NoEntryVanishesInARestartOnAFullDisk) {
  warm_up_mesh();
  disk.is_sync_failing = true;
  mesh.run_until(135);
  last_fix_s = get_subject_entry().fix_time_s;
  restart_radio(observer, 0);
  expect_no_older_position(255, EntryStatus::live);
}

TEST_F(StorageFaultTest, NoEntryVanishesInARestartOnADiskThatHangs) {
  warm_up_mesh();
  observer_radio.sync_duration_us = 1000 * microseconds_per_second;
  last_fix_s = get_subject_entry().fix_time_s;
  restart_radio(observer, 0);
  expect_no_older_position(240, EntryStatus::live);
}

TEST_F(StorageFaultTest, RadioThatHasStoredNothingShowsItsNeighborsLastKnownPosition) {
  disk.is_sync_failing = true;
  warm_up_mesh();
  const IncidentTimeS fix_time_s = get_subject_entry().fix_time_s;
  mesh.crash_radio(subject);
  restart_radio(observer, 1);
  mesh.run_until(241);
  EXPECT_EQ(get_subject_entry().status, EntryStatus::recovered);
  EXPECT_GE(get_subject_entry().fix_time_s, fix_time_s);
}

TEST_F(StorageFaultTest, SyncsThatFailSlowlyDelayNoLastKnownPosition) {
  disk.is_sync_failing = true;
  warm_up_mesh();
  mesh.crash_radio(subject);
  observer_radio.sync_duration_us = 23 * microseconds_per_second;
  restart_radio(observer, 1);
  mesh.run_until(241);
  EXPECT_EQ(get_subject_entry().status, EntryStatus::recovered);
}

TEST_F(StorageFaultTest, ShownFlagSurvivesAnImmediatePowerLoss) {
  warm_up_mesh();
  for (const bool is_raised : {true, false}) {
    mesh.run_until(mesh.get_time_s() + 60.3);
    mesh.set_emergency(1, is_raised);
    const double timeout_s = mesh.get_time_s() + 30;
    while (mesh.get_entry(observer, 1).has_emergency != is_raised) {
      ASSERT_LT(mesh.get_time_s(), timeout_s);
      mesh.run_until(mesh.get_time_s() + 0.001);
    }
    restart_radio(observer, 0);
    EXPECT_EQ(mesh.get_entry(observer, 1).has_emergency, is_raised);
  }
}

TEST_F(StorageFaultTest, FlagIsShownWhileSyncsFailOrHang) {
  warm_up_mesh();
  disk.is_sync_failing = true;
  mesh.get_radio(2).sync_duration_us = 1000 * microseconds_per_second;
  mesh.set_emergency(1, true);
  mesh.run_until(140);
  EXPECT_TRUE(mesh.get_entry(observer, 1).has_emergency);
  EXPECT_TRUE(mesh.get_entry(2, 1).has_emergency);
}

TEST_F(StorageFaultTest, RaiseSurvivesABootWithAShorterIncident) {
  warm_up_mesh();
  restart_radio(observer, 200);
  for (const bool is_raised : {true, false}) {
    mesh.run_until(mesh.get_time_s() + 130);
    mesh.set_emergency(observer, is_raised);
  }
  mesh.run_until(600);
  observer_radio.is_isolated = true;
  observer_radio.is_view_checked = false;
  const IncidentTimeS duration_s =
      std::exchange(observer_radio.provisioning.incident_duration_s, 60);
  restart_radio(observer, 0);
  mesh.set_emergency(observer, true);
  mesh.run_until(605);
  ASSERT_TRUE(mesh.get_status(observer).is_emergency_acknowledged);
  observer_radio.provisioning.incident_duration_s = duration_s;
  restart_radio(observer, 0);
  EXPECT_TRUE(mesh.get_status(observer).is_emergency_requested);
}

TEST_F(StorageFaultTest, RestartAfterTheIncidentsEndShowsTheStoredPositions) {
  warm_up_mesh();
  mesh.crash_radio(subject);
  mesh.run_until(200);
  const MapEntry stale_entry = get_subject_entry();
  observer_radio.provisioning.incident_duration_s = 200;
  // The scorer expects a live map.
  observer_radio.is_view_checked = false;
  for (const double boot_s : {210.0, 400.0}) {
    mesh.run_until(boot_s);
    restart_radio(observer, 0);
    mesh.run_until(boot_s + 120);
    const MapEntry entry = get_subject_entry();
    EXPECT_EQ(entry.status, EntryStatus::recovered);
    EXPECT_EQ(entry.fix_time_s, stale_entry.fix_time_s);
    EXPECT_EQ(entry.fix_position, stale_entry.fix_position);
    EXPECT_NEAR(entry.age_ms, stale_entry.age_ms + (boot_s - 80) * 1000, 100);
    EXPECT_LE(mesh.get_error_m(observer, subject), entry.radius_cm / 100.0);
  }
}

TEST_F(StorageFaultTest, BackupShowsNoOlderPositionAfterTheIncidentsEnd) {
  warm_up_mesh();
  const Bytes backup = disk.get_durable_storage();
  mesh.run_until(200);
  last_fix_s = get_subject_entry().fix_time_s;
  observer_radio.provisioning.incident_duration_s = 200;
  observer_radio.is_view_checked = false;
  restart_radio(observer, 10, backup);
  expect_no_older_position(340, EntryStatus::unknown);
}

TEST_F(StorageFaultTest, BootWithAReadErrorDiscardsNoTrackThatItHasNotShown) {
  warm_up_mesh();
  mesh.crash_radio(observer);
  mesh.run_until(200);
  mesh.crash_radio(subject);
  mesh.run_until(210);
  const Bytes unread_storage = disk.get_durable_storage();
  disk.is_sync_failing = disk.has_read_error = true;
  mesh.boot_radio(observer, Bytes{});
  expect_no_older_position(300, EntryStatus::unknown);
  ASSERT_TRUE(observer_radio.node->find_held_position(subject));
  observer_radio.is_isolated = true;
  disk.is_sync_failing = disk.has_read_error = false;
  restart_radio(observer, 0, unread_storage);
  expect_no_older_position(425, EntryStatus::recovered);
}

TEST_F(StorageFaultTest, WrongTimeAfterTheIncidentsEndShowsNoTrackOfABackup) {
  warm_up_mesh();
  const Bytes backup = disk.get_durable_storage();
  mesh.run_until(200);
  last_fix_s = get_subject_entry().fix_time_s;
  observer_radio.is_view_checked = false;
  observer_radio.filter_sample = [this](GnssSample sample) {
    sample.unix_time_s +=
        mesh.get_time_s() < 290 ? observer_radio.provisioning.incident_duration_s : 0;
    return sample;
  };
  restart_radio(observer, 0, backup);
  expect_no_older_position(400, EntryStatus::live);
}

TEST_F(StorageFaultTest, LossOfOnePageLeavesACopyOfEachRecord) {
  constexpr std::size_t page_bytes = 4096;
  warm_up_mesh();
  observer_radio.is_isolated = true;
  const Bytes storage = disk.get_durable_storage();
  for (std::size_t offset = 0; offset < storage.size(); offset += page_bytes) {
    Bytes damaged = storage;
    std::fill_n(&damaged[offset], std::min(page_bytes, storage.size() - offset), 0xff);
    restart_radio(observer, 0, damaged);
    mesh.run_until(mesh.get_time_s() + 120);
    EXPECT_EQ(get_subject_entry().status, EntryStatus::recovered) << "offset=" << offset;
  }
}

TEST_F(StorageFaultTest, SecondRestartAfterAFullDiskShowsNoOlderPosition) {
  warm_up_mesh();
  lose_shown_tracks();
  mesh.crash_radio(subject);
  observer_radio.is_isolated = true;
  for (const bool is_still_failing : {true, false, false}) {
    disk.is_sync_failing = is_still_failing;
    mesh.boot_radio(observer);
    expect_no_older_position(mesh.get_time_s() + 125, EntryStatus::unknown);
    mesh.crash_radio(observer);
  }
  observer_radio.is_isolated = false;
  mesh.boot_radio(observer);
  expect_no_older_position(mesh.get_time_s() + 120, EntryStatus::recovered);
  observer_radio.is_isolated = true;
  restart_radio(observer, 0);
  expect_no_older_position(mesh.get_time_s() + 120, EntryStatus::recovered);
}

TEST_F(StorageFaultTest, SecondRestartAfterAFullDiskKeepsASubjectThatWasAlreadySilent) {
  warm_up_mesh();
  mesh.crash_radio(neighbor);
  mesh.run_until(180);
  lose_shown_tracks();
  observer_radio.is_isolated = true;
  mesh.boot_radio(observer);
  expect_no_older_position(mesh.get_time_s() + 120, EntryStatus::unknown);
  EXPECT_EQ(mesh.get_entry(observer, neighbor).status, EntryStatus::recovered);
}

TEST_F(StorageFaultTest, ReturnOfALongerSilentSubjectDiscardsNoOtherStoredTrack) {
  warm_up_mesh();
  mesh.crash_radio(subject);
  mesh.run_until(160);
  mesh.crash_radio(neighbor);
  mesh.run_until(230);
  mesh.boot_radio(subject);
  lose_shown_tracks();
  observer_radio.is_isolated = true;
  disk.is_sync_failing = false;
  mesh.boot_radio(observer);
  expect_no_older_position(mesh.get_time_s() + 120, EntryStatus::unknown);
  EXPECT_EQ(mesh.get_entry(observer, neighbor).status, EntryStatus::recovered);
}

TEST_F(StorageFaultTest, RepairedDiskKeepsATrackThatNothingSuperseded) {
  warm_up_mesh();
  // The neighbor's last report is the newest stored one, so the marker selects it.
  mesh.run_until(141);
  mesh.crash_radio(neighbor);
  mesh.run_until(147);
  disk.is_sync_failing = true;
  restart_radio(observer, 0);
  expect_no_older_position(260, EntryStatus::live);
  disk.is_sync_failing = false;
  mesh.run_until(265);
  observer_radio.is_isolated = true;
  restart_radio(observer, 0);
  expect_no_older_position(385, EntryStatus::recovered);
  EXPECT_EQ(mesh.get_entry(observer, neighbor).status, EntryStatus::recovered);
}

TEST_F(StorageFaultTest, RestartAfterABootWithAReadErrorShowsNoOlderPosition) {
  warm_up_mesh();
  mesh.crash_radio(neighbor);
  mesh.run_until(160);
  // After a read error, `StateStore` reads as empty, fails each sync, and keeps the file.
  const Bytes unread_storage = disk.get_durable_storage();
  disk.is_sync_failing = disk.has_read_error = true;
  restart_radio(observer, 0, Bytes{});
  expect_no_older_position(300, EntryStatus::live);
  ASSERT_EQ(mesh.get_entry(observer, neighbor).status, EntryStatus::recovered);
  observer_radio.is_isolated = true;
  disk.is_sync_failing = disk.has_read_error = false;
  restart_radio(observer, 0, unread_storage);
  expect_no_older_position(425, EntryStatus::unknown);
  EXPECT_EQ(mesh.get_entry(observer, neighbor).status, EntryStatus::recovered);
}

TEST_F(StorageFaultTest, RecentBackupOnAFullDiskShowsNoOlderPosition) {
  restore_backup_and_sync_it();
  disk.is_sync_failing = true;
  restart_radio(observer, 0);
  expect_no_older_position(340, EntryStatus::live);
}

TEST_F(StorageFaultTest, LaterMarkerKeepsTheOutdatedTracksOfAnEarlierOne) {
  warm_up_mesh();
  lose_shown_tracks();
  // A working disk stores radio 1 again, while the subject is out of reach.
  mesh.filter_frame = [](const AirFrame& frame, RadioId receiver) {
    return (frame.sender <= 1) == (receiver <= 1);
  };
  // The scorer does not know of the filter.
  observer_radio.is_view_checked = mesh.get_radio(1).is_view_checked = false;
  restart_radio(1, 0, Bytes{});
  for (const bool is_failing : {false, true, true}) {
    disk.is_sync_failing = is_failing;
    mesh.boot_radio(observer);
    expect_no_older_position(mesh.get_time_s() + 125, EntryStatus::unknown);
    EXPECT_EQ(mesh.get_entry(observer, 1).status, EntryStatus::live);
    mesh.crash_radio(observer);
  }
}

TEST_F(StorageFaultTest, MarkerSelectsNoRecordOfNewStorage) {
  warm_up_mesh();
  lose_shown_tracks();
  disk.is_sync_failing = false;
  mesh.boot_radio(observer, Bytes{});
  expect_no_older_position(mesh.get_time_s() + 60, EntryStatus::live);
  observer_radio.is_isolated = true;
  restart_radio(observer, 0);
  expect_no_older_position(mesh.get_time_s() + 120, EntryStatus::recovered);
}

TEST_F(StorageFaultTest, PowerLossAfterAnInterruptedSyncShowsNoOlderPosition) {
  warm_up_mesh();
  disk.is_sync_failing = true;
  mesh.run_until(170);
  mesh.crash_radio(subject);
  mesh.run_until(180);
  disk.has_write_cache = true;
  restart_radio(observer, 0);
  expect_no_older_position(300, EntryStatus::recovered);
  disk.has_write_cache = false;
  observer_radio.is_isolated = true;
  mesh.record_event(observer, RadioEvent::storage_lost);
  restart_radio(observer, 0);
  expect_no_older_position(425, EntryStatus::unknown);
}

TEST_F(StorageFaultTest, SecondRestartAfterAReadOnlyDiskShowsNoOlderPosition) {
  warm_up_mesh();
  for (const bool is_still_read_only : {true, false}) {
    observer_radio.is_isolated = false;
    disk.is_read_only = true;
    restart_radio(observer, 0);
    // For `rebuild`, which is due at 120 s, see `ExpectedFailureStorageTest`.
    expect_no_older_position(mesh.get_time_s() + 119, EntryStatus::recovered);
    observer_radio.is_isolated = true;
    restart_radio(observer, 0);
    disk.is_read_only = is_still_read_only;
    expect_no_older_position(mesh.get_time_s() + 125, EntryStatus::recovered);
  }
}

TEST_F(StorageFaultTest, RecentBackupStandsInForNoTrackAfterASecondRestart) {
  restore_backup_and_sync_it();
  disk.is_read_only = true;
  restart_radio(observer, 0);
  // The catch-up has ended by then, and `rebuild` is not yet due.
  expect_no_older_position(322, EntryStatus::unknown);
  disk.is_read_only = false;
  expect_no_older_position(340, EntryStatus::live);
}

TEST_F(StorageFaultTest, SlowSyncsShowNoTrackThatARestartLoses) {
  // The restarts cover the phases of a sync.
  for (int restart_s = 200; restart_s < 245; restart_s += 9) {
    TestMesh pair(make_provisioning(2));
    pair.settings = mesh.settings;
    pair.get_radio(1).track = make_patrol_track({50, 0}, 1000);
    pair.get_radio(0).sync_duration_us = 45 * microseconds_per_second;
    pair.run_until(restart_s);
    const MapEntry entry = pair.get_entry(0, 1);
    ASSERT_NE(entry.status, EntryStatus::unknown);
    pair.crash_radio(1);
    pair.get_radio(0).platform.has_write_cache = true;
    pair.crash_radio(0);
    pair.get_radio(0).sync_duration_us = 5000;
    pair.boot_radio(0);
    pair.run_until(restart_s + 120);
    EXPECT_GE(pair.get_entry(0, 1).fix_time_s, entry.fix_time_s) << "restart_s=" << restart_s;
  }
}

TEST_F(StorageFaultTest, OverdueSyncThatFailsFreezesNoTrack) {
  TestMesh pair(make_provisioning(2));
  pair.settings = mesh.settings;
  TestRadio& radio = pair.get_radio(0);
  // Only a radio that has synced once writes tracks.
  pair.run_until(0.5);
  radio.platform.is_sync_failing = true;
  pair.run_until(60);
  radio.sync_duration_us = 40 * microseconds_per_second;
  pair.run_until(62);
  radio.sync_duration_us = 5000;
  pair.run_until(200);
  EXPECT_EQ(pair.get_entry(0, 1).status, EntryStatus::live);
}

enum class StorageState : std::uint8_t { original, backup, unsynced };

/// Returns the status of a moving neighbor, 120 s after a restart on a full or read-only disk.
EntryStatus get_status_on_failing_disk(StorageState state, bool is_read_only) {
  TestMesh mesh(make_provisioning(2));
  mesh.get_radio(1).track = make_patrol_track({50, 0}, 1000);
  MemoryPlatform& disk = mesh.get_radio(0).platform;
  mesh.run_until(warm_up_s);
  disk.is_sync_failing = true;
  disk.is_read_only = is_read_only;
  mesh.run_until(150);
  disk.has_write_cache = state == StorageState::unsynced;
  mesh.crash_radio(0);
  mesh.boot_radio(
      0, state == StorageState::backup ? std::optional(disk.get_durable_storage()) : std::nullopt);
  mesh.run_until(270);
  EXPECT_EQ(mesh.get_entry(1, 0).status, EntryStatus::live);
  return mesh.get_entry(0, 1).status;
}

TEST_F(StorageFaultTest, MapIsLiveAfterARestartOnAFullDisk) {
  for (const StorageState state :
       {StorageState::original, StorageState::backup, StorageState::unsynced}) {
    EXPECT_EQ(get_status_on_failing_disk(state, false), EntryStatus::live)
        << "state=" << static_cast<int>(state);
  }
}

class FailedSyncTest : public StorageFaultTest {
 protected:
  /// The observer's syncs fail from now on, and keep their writes until `end_s`.
  void keep_failed_writes_until(double end_s) {
    disk.is_sync_failing = disk.keeps_failed_writes = true;
    mesh.run_until(end_s);
    disk.keeps_failed_writes = false;
  }

  /// Returns true if the observer shows an older fix of `radio` after a restart without neighbors.
  bool does_restart_show_older_fix(RadioId radio) {
    const IncidentTimeS fix_time_s = mesh.get_entry(observer, radio).fix_time_s;
    observer_radio.is_isolated = true;
    mesh.crash_radio(observer);
    mesh.record_event(observer, RadioEvent::storage_lost);
    disk.is_sync_failing = disk.is_read_only = false;
    mesh.boot_radio(observer);
    bool has_older_fix = false;
    mesh.run_until(mesh.get_time_s() + 125, [&] {
      const MapEntry entry = mesh.get_entry(observer, radio);
      has_older_fix |= entry.status != EntryStatus::unknown && entry.fix_time_s < fix_time_s;
    });
    return has_older_fix;
  }

  /// Restarts the observer on a working disk, while it hears no other radio.
  void restart_in_isolation() {
    observer_radio.is_isolated = true;
    restart_radio(observer, 0);
    mesh.run_until(mesh.get_time_s() + 6);
    observer_radio.is_isolated = false;
  }
};

TEST_F(FailedSyncTest, SurvivingWritesRestoreNoOutdatedTrack) {
  warm_up_mesh();
  mesh.run_until(141);
  mesh.crash_radio(neighbor);
  mesh.run_until(147);
  restart_in_isolation();
  keep_failed_writes_until(220);
  mesh.boot_radio(neighbor);
  mesh.run_until(300);
  ASSERT_EQ(mesh.get_entry(observer, neighbor).status, EntryStatus::live);
  EXPECT_FALSE(does_restart_show_older_fix(neighbor));
}

TEST_F(FailedSyncTest, SurvivingWritesOfASubjectWithoutAStoredTrackAreOutdated) {
  observer_radio.is_isolated = true;
  mesh.run_until(20);
  observer_radio.is_isolated = false;
  keep_failed_writes_until(150);
  mesh.run_until(300);
  ASSERT_EQ(get_subject_entry().status, EntryStatus::live);
  EXPECT_FALSE(does_restart_show_older_fix(subject));
}

TEST_F(FailedSyncTest, SubjectWithoutAStoredTrackIsLiveWithoutAMarker) {
  observer_radio.is_isolated = true;
  mesh.run_until(20);
  observer_radio.is_isolated = false;
  disk.is_read_only = true;
  keep_failed_writes_until(150);
  expect_no_older_position(300, EntryStatus::live);
}

TEST_F(FailedSyncTest, RepairedDiskKeepsTheTracksOfAMarkedCommit) {
  warm_up_mesh();
  restart_in_isolation();
  keep_failed_writes_until(220);
  mesh.crash_radio(neighbor);
  mesh.run_until(260);
  disk.is_sync_failing = false;
  mesh.run_until(263);
  last_fix_s = get_subject_entry().fix_time_s;
  observer_radio.is_isolated = true;
  restart_radio(observer, 0);
  expect_no_older_position(385, EntryStatus::recovered);
  EXPECT_EQ(mesh.get_entry(observer, neighbor).status, EntryStatus::recovered);
}

using ExpectedFailureFailedSyncTest = FailedSyncTest;

TEST_F(ExpectedFailureFailedSyncTest, SurvivingWritesWithoutAMarkerRestoreNoOlderTrack) {
  observer_radio.is_isolated = true;
  mesh.run_until(20);
  observer_radio.is_isolated = false;
  disk.is_read_only = true;
  keep_failed_writes_until(150);
  mesh.run_until(300);
  const bool has_older_fix = does_restart_show_older_fix(subject);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_older_fix), "has_older_fix");
}

TEST_F(ExpectedFailureFailedSyncTest, RollbackOnAFullDiskRestoresNoOlderTrack) {
  warm_up_mesh();
  mesh.crash_radio(neighbor);
  mesh.run_until(125);
  lose_shown_tracks();
  // 6805f4c reads no exclusions, and renames no file while its marker selects the subject's time.
  const OutdatedMarker marker = disk.get_outdated_marker();
  disk.store_outdated_marker({marker.max_commit_number, 0});
  mesh.boot_radio(observer);
  mesh.boot_radio(neighbor);
  mesh.run_until(mesh.get_time_s() + 100);
  ASSERT_EQ(mesh.get_entry(observer, neighbor).status, EntryStatus::live);
  disk.store_outdated_marker(marker);
  const bool has_older_fix = does_restart_show_older_fix(neighbor);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_older_fix), "has_older_fix");
}

TEST_F(ExpectedFailureFailedSyncTest, MarkerWithoutExclusionsDiscardsNoSilentSubject) {
  warm_up_mesh();
  mesh.crash_radio(subject);
  mesh.run_until(160);
  mesh.crash_radio(neighbor);
  mesh.run_until(230);
  mesh.boot_radio(subject);
  lose_shown_tracks();
  // 6805f4c stores only these two fields.
  const auto [max_commit_number, min_time_s, excluded_subjects] = disk.get_outdated_marker();
  disk.store_outdated_marker({max_commit_number, min_time_s});
  observer_radio.is_isolated = true;
  disk.is_sync_failing = false;
  mesh.boot_radio(observer);
  mesh.run_until(mesh.get_time_s() + 120);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_EQ(mesh.get_entry(observer, neighbor).status, EntryStatus::recovered), "status");
}

TEST_F(ExpectedFailureFailedSyncTest, CrashAtAReleaseAfterAReadErrorRestoresNoOlderTrack) {
  warm_up_mesh();
  mesh.crash_radio(observer);
  mesh.run_until(200);
  mesh.crash_radio(subject);
  mesh.run_until(210);
  const Bytes unread_storage = disk.get_durable_storage();
  disk.is_sync_failing = disk.has_read_error = true;
  mesh.boot_radio(observer, Bytes{});
  while (get_subject_entry().status == EntryStatus::unknown) {
    ASSERT_LT(mesh.get_time_s(), 340);
    mesh.run_until(mesh.get_time_s() + 0.001);
  }
  const IncidentTimeS fix_time_s = get_subject_entry().fix_time_s;
  observer_radio.is_isolated = true;
  disk.is_sync_failing = disk.has_read_error = false;
  restart_radio(observer, 0, unread_storage);
  mesh.run_until(mesh.get_time_s() + 125);
  const MapEntry entry = get_subject_entry();
  EXPECT_NONFATAL_FAILURE(
      EXPECT_TRUE(entry.status == EntryStatus::unknown || entry.fix_time_s >= fix_time_s),
      "fix_time_s");
}

TEST_F(ExpectedFailureFailedSyncTest, CopiedStateShowsItsPositionsAfterTheIncidentsEnd) {
  warm_up_mesh();
  observer_radio.provisioning.incident_duration_s = 120;
  restart_radio(observer, 10, disk.get_durable_storage());
  observer_radio.is_view_checked = false;
  mesh.run_until(260);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_subject_entry().status, EntryStatus::recovered), "status");
}

TEST(ExpectedFailureStorageTest, PositionShownOnAFullDiskSurvivesARestartWithoutNeighbors) {
  TestMesh mesh(make_provisioning(2));
  mesh.get_radio(1).track = make_patrol_track({50, 0}, 1000);
  mesh.run_until(warm_up_s);
  mesh.get_radio(0).platform.is_sync_failing = true;
  mesh.crash_radio(0);
  mesh.boot_radio(0);
  mesh.run_until(240);
  ASSERT_EQ(mesh.get_entry(0, 1).status, EntryStatus::live);
  mesh.crash_radio(1);
  mesh.crash_radio(0);
  mesh.boot_radio(0);
  mesh.run_until(360);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(mesh.get_entry(0, 1).status, EntryStatus::unknown), "status");
}

TEST(ExpectedFailureStorageTest, RestartAfterAnUnreadableAndUnwritableDiskShowsNoOlderPosition) {
  TestMesh mesh(make_provisioning(2));
  mesh.get_radio(1).track = make_patrol_track({50, 0}, 1000);
  MemoryPlatform& disk = mesh.get_radio(0).platform;
  mesh.run_until(warm_up_s);
  mesh.crash_radio(0);
  const Bytes unread_storage = disk.get_durable_storage();
  disk.is_read_only = true;
  mesh.boot_radio(0, Bytes{});
  mesh.run_until(240);
  const MapEntry shown = mesh.get_entry(0, 1);
  ASSERT_EQ(shown.status, EntryStatus::live);
  mesh.crash_radio(1);
  mesh.crash_radio(0);
  disk.is_read_only = false;
  mesh.boot_radio(0, unread_storage);
  mesh.run_until(365);
  const MapEntry entry = mesh.get_entry(0, 1);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_TRUE(entry.status == EntryStatus::unknown || entry.fix_time_s >= shown.fix_time_s),
      "fix_time_s");
}

TEST(ExpectedFailureStorageTest, ReturnToAReadOnlyDirectoryShowsNoOlderPosition) {
  TestMesh mesh(make_provisioning(3));
  mesh.get_radio(1).track = make_patrol_track({50, 0}, 1000);
  MemoryPlatform& disk = mesh.get_radio(0).platform;
  mesh.run_until(warm_up_s);
  mesh.crash_radio(0);
  const Bytes first_directory = disk.get_durable_storage();
  mesh.boot_radio(0, Bytes{});
  mesh.run_until(240);
  const MapEntry shown = mesh.get_entry(0, 1);
  ASSERT_EQ(shown.status, EntryStatus::live);
  mesh.crash_radio(1);
  mesh.crash_radio(0);
  // Nothing has touched the first directory, so it is still original.
  disk.replace_storage({});
  disk.write_storage(0, first_directory);
  ASSERT_TRUE(disk.complete_sync());
  disk.is_read_only = true;
  mesh.boot_radio(0);
  mesh.run_until(365);
  const MapEntry entry = mesh.get_entry(0, 1);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_TRUE(entry.status == EntryStatus::unknown || entry.fix_time_s >= shown.fix_time_s),
      "fix_time_s");
}

TEST(ExpectedFailureStorageTest, MapIsLiveAfterARestartOnAReadOnlyDisk) {
  const EntryStatus status = get_status_on_failing_disk(StorageState::original, true);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, EntryStatus::live), "status");
}

TEST(ExpectedFailureStorageTest, BackupOrInterruptedSyncOnAReadOnlyDiskHidesNoPosition) {
  for (const StorageState state : {StorageState::backup, StorageState::unsynced}) {
    const EntryStatus status = get_status_on_failing_disk(state, true);
    EXPECT_NONFATAL_FAILURE(EXPECT_NE(status, EntryStatus::unknown), "status");
  }
}

}  // namespace
}  // namespace ridgeline::harness
