// A change of the incident's key on all running radios.
#include "daemon/storage_conversion.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <fstream>

#include "daemon/state_store_fixture.hpp"
#include "protocol/harness/test_mesh.hpp"
#include "protocol/harness/time_error.hpp"
#include "protocol/state/track_store.hpp"

namespace ridgeline::harness {
namespace {

/// Radio 5 is the one that stops for good.
class KeyChangeTest : public testing::Test {
 protected:
  static constexpr RadioId dead_radio = 5;

  void SetUp() override { mesh.get_radio(dead_radio).track = make_patrol_track({250, 0}, 1000); }

  void stop_radios() {
    for (RadioId radio = 0; radio < dead_radio; ++radio) {
      if (mesh.get_radio(radio).node) {
        mesh.crash_radio(radio);
      }
    }
  }

  /// Restarts all radios but `dead_radio` with a new key.
  void change_key(std::optional<RadioId> radio_with_unsynced_clear = std::nullopt) {
    stop_radios();
    for (RadioId radio = 0; radio < dead_radio; ++radio) {
      TestRadio& host = mesh.get_radio(radio);
      const IncidentKey previous_key = host.provisioning.key;
      ++host.provisioning.key[0];
      mesh.boot_radio(radio, reencode_storage(host.provisioning, mesh.settings, previous_key,
                                              host.platform.get_durable_storage(),
                                              host.platform.get_outdated_marker(),
                                              radio == radio_with_unsynced_clear));
    }
  }

  /// Restarts `radio` at 60 s, after which its clock record stops advancing.
  void restart_without_gnss(RadioId radio) {
    mesh.run_until(60);
    mesh.crash_radio(radio);
    mesh.get_radio(radio).filter_sample = [](GnssSample) { return std::nullopt; };
    mesh.boot_radio(radio);
  }

  void clear_flag_while_syncs_fail(RadioId subject) {
    mesh.run_until(60);
    mesh.set_emergency(subject, true);
    mesh.run_until(80);
    mesh.get_radio(subject).platform.is_sync_failing = true;
    mesh.set_emergency(subject, false);
    mesh.run_until(100);
    expect_flag(subject, false);
  }

  /// Replaces a notice in the storage of the stopped `holder`, as a forged frame would.
  void forge_notice(RadioId holder, RadioId subject, const core::Notice& notice) {
    TestRadio& host = mesh.get_radio(holder);
    const core::Context context(
        host.provisioning, core::resolve_settings(host.provisioning, mesh.settings), host.platform);
    core::TrackStore store(context);
    store.scan_records();
    core::StoredRecord record = store.load_record(subject);
    record.notice = notice;
    store.write_record(subject, record);
    host.platform.start_sync();
    ASSERT_TRUE(host.platform.complete_sync());
  }

  void expect_flag(RadioId subject, bool is_raised) {
    for (RadioId observer = 0; observer < dead_radio; ++observer) {
      EXPECT_EQ(mesh.get_entry(observer, subject).has_emergency, is_raised)
          << "observer=" << observer << " subject=" << subject << " time_s=" << mesh.get_time_s();
    }
  }

  /// Requires live maps, and `position` for `dead_radio`, which is silent from `stop_s`.
  void expect_complete_maps(Position position, double stop_s) {
    EXPECT_EQ(mesh.count_entries_not_live(), 0);
    for (RadioId observer = 0; observer < dead_radio; ++observer) {
      const MapEntry entry = mesh.get_entry(observer, dead_radio);
      EXPECT_EQ(entry.status, EntryStatus::recovered) << "observer=" << observer;
      EXPECT_EQ(entry.fix_position, position) << "observer=" << observer;
      EXPECT_GE(entry.age_ms, (mesh.get_time_s() - stop_s) * 1000) << "observer=" << observer;
    }
  }

  /// All radios are 600 s ahead until 100 s. `dead_radio` raises its flag, and stops at 80 s.
  Position share_wrong_time() {
    for (RadioId radio = 0; radio <= dead_radio; ++radio) {
      add_time_error(mesh, radio, 600, 100);
    }
    mesh.run_until(60);
    mesh.set_emergency(dead_radio, true);
    mesh.run_until(80);
    mesh.crash_radio(dead_radio);
    mesh.run_until(99);
    return mesh.get_entry(0, dead_radio).fix_position;
  }

  /// Changes the key in a lockout. Radio 4 gets the converted position from its neighbors.
  void expect_end_of_lockout(Position position) {
    mesh.run_until(150);
    ASSERT_GT(mesh.get_status(0).lockout_remaining_s, 400);
    change_key();
    mesh.crash_radio(4);
    mesh.boot_radio(4, Bytes{});
    mesh.run_until(270);
    expect_complete_maps(position, 80);
    expect_flag(dead_radio, true);
  }

  TestMesh mesh{make_provisioning(6)};
};

TEST_F(KeyChangeTest, FlagsAndLastKnownPositionsSurviveTwoChanges) {
  mesh.run_until(60);
  mesh.set_emergency(1, true);
  mesh.set_emergency(dead_radio, true);
  mesh.run_until(80);
  mesh.crash_radio(dead_radio);
  mesh.run_until(100);
  const Position position = mesh.get_entry(0, dead_radio).fix_position;
  for (const int end_s : {220, 340}) {
    change_key();
    mesh.run_until(end_s, [&] {
      expect_flag(1, true);
      expect_flag(dead_radio, true);
    });
    expect_complete_maps(position, 80);
  }
  mesh.set_emergency(1, false);
  mesh.run_until(400);
  expect_flag(1, false);
  EXPECT_EQ(mesh.format_violations(), "");
}

TEST_F(KeyChangeTest, RadioThatMissedAClearDoesNotRaiseTheFlagAgain) {
  mesh.run_until(60);
  mesh.set_emergency(dead_radio, true);
  mesh.run_until(80);
  mesh.crash_radio(0);
  mesh.set_emergency(dead_radio, false);
  mesh.run_until(100);
  mesh.crash_radio(dead_radio);
  change_key();
  mesh.run_until(220);
  expect_flag(dead_radio, false);
}

TEST_F(KeyChangeTest, ForgedNoticesOutrankNoRequest) {
  mesh.run_until(60);
  mesh.set_emergency(3, true);
  mesh.run_until(100);
  mesh.crash_radio(dead_radio);
  stop_radios();
  for (RadioId holder = 0; holder < 3; ++holder) {
    forge_notice(holder, 1, {core::max_notice_time_s, true, UINT16_MAX});
    forge_notice(holder, 2, {core::max_notice_time_s, false, UINT16_MAX});
    forge_notice(holder, 3, {90, false});
  }
  change_key();
  mesh.run_until(160);
  expect_flag(1, true);
  expect_flag(3, true);
  mesh.set_emergency(1, false);
  mesh.set_emergency(2, true);
  mesh.run_until(220);
  expect_flag(1, false);
  expect_flag(2, true);
}

TEST_F(KeyChangeTest, ChangeEndsALockout) { expect_end_of_lockout(share_wrong_time()); }

TEST_F(KeyChangeTest, ChangeEndsALockoutOfUnknownSize) {
  const Position position = share_wrong_time();
  stop_radios();
  mesh.run_until(110);
  for (RadioId radio = 0; radio < dead_radio; ++radio) {
    mesh.boot_radio(radio);
  }
  expect_end_of_lockout(position);
}

TEST_F(KeyChangeTest, MarkerKeepsItsSubjectsWhileTheConvertedStateIsUnsynced) {
  mesh.get_radio(1).track = make_patrol_track({50, 0}, 1000);
  mesh.run_until(120);
  MemoryPlatform& disk = mesh.get_radio(0).platform;
  OutdatedMarker marker{.max_commit_number = 1000, .min_time_s = 50};
  marker.excluded_subjects.set();
  marker.add_tracks(dead_radio, 50);
  disk.store_outdated_marker(marker);
  disk.is_sync_failing = true;
  change_key();
  mesh.run_until(220);
  ASSERT_NE(disk.get_outdated_marker(), marker);
  EXPECT_TRUE(disk.get_outdated_marker().selects_track(dead_radio, 1000, 50));
}

TEST_F(KeyChangeTest, TrackThatTheOutdatedMarkerSelectsIsNotShownAgain) {
  mesh.run_until(100);
  mesh.crash_radio(dead_radio);
  mesh.get_radio(0).platform.store_outdated_marker({.max_commit_number = 1000});
  mesh.get_radio(0).is_isolated = true;
  change_key();
  mesh.run_until(300);
  EXPECT_EQ(mesh.get_entry(0, dead_radio).status, EntryStatus::unknown);
  EXPECT_EQ(mesh.get_entry(1, dead_radio).status, EntryStatus::recovered);
}

TEST_F(KeyChangeTest, RaiseThatWasStoredWithoutGnssUndoesNoClear) {
  restart_without_gnss(0);
  mesh.run_until(100);
  mesh.set_emergency(1, true);
  mesh.run_until(140);
  ASSERT_TRUE(mesh.get_entry(0, 1).has_emergency);
  mesh.crash_radio(0);
  mesh.get_radio(0).filter_sample = nullptr;
  mesh.set_emergency(1, false);
  mesh.run_until(160);
  ASSERT_FALSE(mesh.get_entry(2, 1).has_emergency);
  change_key();
  mesh.run_until(280);
  expect_flag(1, false);
}

/// Radio 0 holds the first raise, radio 1 the second, and the others the clear between them.
TEST_F(KeyChangeTest, RaiseThatWasStoredWithoutGnssReplacesAnEarlierClear) {
  restart_without_gnss(0);
  restart_without_gnss(1);
  mesh.run_until(100);
  mesh.set_emergency(dead_radio, true);
  mesh.run_until(140);
  mesh.crash_radio(0);
  mesh.set_emergency(dead_radio, false);
  mesh.run_until(180);
  mesh.get_radio(2).is_isolated = mesh.get_radio(3).is_isolated = true;
  mesh.get_radio(4).is_isolated = true;
  mesh.set_emergency(dead_radio, true);
  mesh.run_until(220);
  mesh.crash_radio(dead_radio);
  change_key();
  mesh.run_until(280);
  for (RadioId radio = 2; radio < dead_radio; ++radio) {
    mesh.get_radio(radio).is_isolated = false;
  }
  mesh.run_until(400);
  expect_flag(dead_radio, true);
}

TEST_F(KeyChangeTest, ClearThatOnlyNeighborsStoredLasts) {
  clear_flag_while_syncs_fail(1);
  change_key(1);
  mesh.get_radio(1).platform.is_sync_failing = false;
  mesh.run_until(220);
  expect_flag(1, false);
}

using KeyChangeStoreTest = StateStoreTest;

TEST_F(KeyChangeStoreTest, ConversionReadsTheClearMarker) {
  TestMesh mesh(make_provisioning(2));
  mesh.run_until(60);
  mesh.set_emergency(0, true);
  mesh.run_until(62);
  const Bytes storage = mesh.get_radio(0).platform.get_durable_storage();
  provisioning = mesh.get_radio(0).provisioning;
  store_durably(0, storage);
  Provisioning changed = provisioning;
  ++changed.key[0];
  for (const bool has_marker : {false, true}) {
    if (has_marker) {
      const std::ofstream marker(directory / "unsynced-clear");
    }
    const Bytes expected = reencode_storage(changed, {}, provisioning.key, storage, {}, has_marker);
    Bytes actual(expected.size());
    StateStore(directory, changed, "ridgeline", {}, KeyChange{provisioning.key}).read(0, actual);
    EXPECT_EQ(actual, expected) << "has_marker=" << has_marker;
  }
}

using ExpectedFailureKeyChangeTest = KeyChangeTest;

/// A read-only disk does not record that the clear is unsynced.
TEST_F(ExpectedFailureKeyChangeTest, ClearOnAReadOnlyDiskLasts) {
  clear_flag_while_syncs_fail(1);
  change_key();
  mesh.get_radio(1).platform.is_sync_failing = false;
  mesh.run_until(220);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(mesh.get_entry(0, 1).has_emergency), "has_emergency");
}

TEST_F(ExpectedFailureKeyChangeTest, ClearThatOnlyARadioWithoutGnssStoredLasts) {
  restart_without_gnss(0);
  mesh.set_emergency(dead_radio, true);
  mesh.run_until(100);
  stop_radios();
  mesh.boot_radio(0);
  mesh.set_emergency(dead_radio, false);
  mesh.run_until(140);
  ASSERT_FALSE(mesh.get_entry(0, dead_radio).has_emergency);
  mesh.crash_radio(dead_radio);
  change_key();
  mesh.run_until(260);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(mesh.get_entry(0, dead_radio).has_emergency),
                          "has_emergency");
}

TEST_F(ExpectedFailureKeyChangeTest, ChangeEndsALockoutThatNoRadioHasSeen) {
  share_wrong_time();
  stop_radios();
  mesh.run_until(150);
  change_key();
  mesh.run_until(270);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(mesh.count_entries_not_live(), 0), "count_entries_not_live");
}

}  // namespace
}  // namespace ridgeline::harness
