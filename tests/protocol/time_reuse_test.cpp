// Restarts and forwarded reports around a time correction.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <set>

#include "protocol/harness/test_mesh.hpp"
#include "protocol/harness/time_error.hpp"
#include "protocol/reconciliation/exchange_codec.hpp"
#include "protocol/wire/frame_cipher.hpp"

namespace ridgeline::harness {
namespace {

/// Counts those of radio 0, whose time was `offset_s` ahead until 75 s. A beacon's nonce is random.
int count_repeated_nonces(const TestMesh& mesh, int offset_s) {
  std::set<std::int64_t> slot_times_ms;
  int nonce_count = 0;
  for (const AirFrame& frame : mesh.get_frames()) {
    const std::int64_t start_ms = frame.start_us / 1000;
    // An anchor can have a beacon's size, but beacons end soon after each boot.
    const bool is_beacon =
        frame.payload.size() == core::salt_bytes + core::tag_bytes && start_ms % 75'000 < 30'000;
    if (frame.sender == 0 && !is_beacon &&
        !slot_times_ms.insert(start_ms + (start_ms < 75'000 ? offset_s * 1000 : 0)).second) {
      ++nonce_count;
    }
  }
  return nonce_count;
}

/// Radios 0 and 1 are 60 s ahead until 75 s. Radio 0, which drives, then loses its storage.
void lose_storage_in_lockout(TestMesh& mesh) {
  mesh.get_radio(0).track =
      make_track({{0, {0, 0}, true}, {180, {1800, 0}, true}, {1000, {1800, 0}, true}});
  add_time_error(mesh, 0, 60, 75);
  add_time_error(mesh, 1, 60, 75);
  mesh.run_until(74);
  mesh.crash_radio(0);
  mesh.run_until(75);
  mesh.boot_radio(0, Bytes{});
  mesh.run_until(300);
}

class TimeReuseTest : public testing::Test {
 protected:
  static constexpr int leap_error_s = 18;

  /// Radios 0 to 2 are off during a correction, and from 200 s on hear no radio that saw it.
  void miss_correction_in_partition() {
    add_shared_error(leap_error_s, 80);
    mesh.run_until(75);
    crash_radios({0, 1, 2});
    mesh.run_until(200);
    mesh.filter_frame = [](const AirFrame& frame, RadioId receiver) {
      return (frame.sender <= 2) == (receiver <= 2);
    };
  }

  /// True for an exchange frame with entries that state a time correction.
  bool has_time_errors(const AirFrame& frame) {
    const auto message =
        ExchangeFrameCodec(mesh.get_radio(0).provisioning).open_message(frame.payload);
    return message && message->kind == core::EntryKind::time_error && message->entries.size() > 0;
  }

  IncidentTimeS get_last_report_s(RadioId radio) {
    return mesh.get_radio(radio).platform.get_reports().back().confirmed_time_s;
  }

  /// Radios 0 and 1 are ahead until 75 s. Radio 0 reports time 90, and boots again at 84 s.
  void restart_across_correction(std::optional<Bytes> storage) {
    mesh.get_radio(0).track =
        make_track({{0, {0, 0}, true}, {120, {1800, 0}, true}, {1000, {1800, 0}, true}});
    add_time_error(mesh, 0, leap_error_s, 75);
    add_time_error(mesh, 1, leap_error_s, 75);
    mesh.run_until(73.6);
    ASSERT_EQ(mesh.get_entry(1, 0).status, EntryStatus::live);
    mesh.crash_radio(0);
    mesh.run_until(84);
    mesh.boot_radio(0, std::move(storage));
    mesh.run_until(250);

    const MapEntry entry = mesh.get_entry(1, 0);
    EXPECT_EQ(entry.status, EntryStatus::live);
    EXPECT_TRUE(mesh.get_radio(0).platform.has_logged_fix(entry));
    EXPECT_LE(mesh.get_error_m(1, 0), entry.radius_cm / 100.0);
    EXPECT_EQ(count_repeated_nonces(mesh, leap_error_s), 0);
  }

  void add_shared_error(int offset_s, int correction_s) {
    for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
      add_time_error(mesh, radio, offset_s, correction_s);
    }
  }

  /// Requires that the entry of `subject`, which is silent from `stop_s`, is at least that old.
  void expect_true_age(RadioId observer, RadioId subject, double stop_s) {
    ASSERT_GE(mesh.get_entry(observer, subject).age_ms, (mesh.get_time_s() - stop_s) * 1000)
        << "time_s=" << mesh.get_time_s();
  }

  void crash_radios(std::initializer_list<RadioId> radios) {
    for (const RadioId radio : radios) {
      mesh.crash_radio(radio);
    }
  }

  /// Runs until `end_s`. The age may be too large by a round and a rounded time error.
  void expect_recovered_with_true_age(RadioId observer, RadioId subject, double stop_s,
                                      double end_s) {
    mesh.run_until(end_s);
    ASSERT_EQ(mesh.get_entry(observer, subject).status, EntryStatus::recovered);
    expect_true_age(observer, subject, stop_s);
    EXPECT_LE(mesh.get_entry(observer, subject).age_ms, (end_s - stop_s + 20) * 1000);
  }

  TestMesh mesh{make_provisioning(6)};
};

TEST_F(TimeReuseTest, RestartAcrossALeapCorrectionRepeatsNoTime) {
  restart_across_correction(std::nullopt);
}

TEST_F(TimeReuseTest, RestartWithEmptyStorageRepeatsNoTime) { restart_across_correction(Bytes{}); }

TEST_F(TimeReuseTest, RestartOnAFailingDiskRepeatsNoTime) {
  MemoryPlatform& platform = mesh.get_radio(0).platform;
  platform.on_report = [&](const MemoryPlatform::Report& report) {
    platform.is_sync_failing = report.confirmed_time_s >= 60;
  };
  restart_across_correction(std::nullopt);
}

TEST_F(TimeReuseTest, RestartWithARecentBackupRepeatsNoTime) {
  TestMesh earlier(make_provisioning(6));
  add_time_error(earlier, 0, leap_error_s, 75);
  add_time_error(earlier, 1, leap_error_s, 75);
  earlier.run_until(50);
  restart_across_correction(earlier.get_radio(0).platform.get_durable_storage());
}

TEST_F(TimeReuseTest, GnssOutageDoesNotExtendTheWaitAfterABoot) {
  mesh.run_until(100);
  mesh.crash_radio(0);
  mesh.get_radio(0).filter_sample = [&](GnssSample sample) {
    return mesh.get_time_s() < 118 ? std::optional(sample) : std::nullopt;
  };
  mesh.boot_radio(0, Bytes{});
  mesh.run_until(220);
  EXPECT_EQ(mesh.get_entry(0, 1).status, EntryStatus::live);
}

TEST_F(TimeReuseTest, StopDuringTheLockoutOfABootUnderstatesNoAge) {
  // The boot follows the correction, or precedes it.
  for (const int boot_s : {81, 77}) {
    TestMesh pair(make_provisioning(2));
    add_time_error(pair, 0, 60, 80);
    add_time_error(pair, 1, 60, 80);
    pair.run_until(75);
    pair.crash_radio(0);
    pair.crash_radio(1);
    pair.run_until(boot_s);
    pair.boot_radio(0);
    pair.run_until(100);
    pair.crash_radio(0);
    pair.run_until(200);
    pair.boot_radio(0);
    pair.run_until(325);
    EXPECT_GE(pair.get_entry(0, 1).age_ms, 250'000U) << "boot_s=" << boot_s;
  }
}

TEST_F(TimeReuseTest, TwoOldSamplesBeforeAnOutageAreNotStoredAsACorrection) {
  mesh.get_radio(0).filter_sample = [&](GnssSample sample) {
    const double time_s = mesh.get_time_s();
    sample.unix_time_s -= time_s >= 100 && time_s < 102 ? 30 : 0;
    return time_s >= 102 && time_s < 111 ? std::nullopt : std::optional(sample);
  };
  mesh.run_until(81);
  mesh.crash_radio(1);
  mesh.run_until(110);
  mesh.crash_radio(0);
  mesh.boot_radio(0);
  mesh.run_until(230);
  EXPECT_EQ(mesh.get_entry(0, 1).age_ms / 1000, 230U - get_last_report_s(1));
}

TEST_F(TimeReuseTest, StoredTrackWithATimeAfterTheBootIsRecovered) {
  add_shared_error(40, 56);
  mesh.run_until(55);
  mesh.crash_radio(1);
  mesh.crash_radio(0);
  mesh.boot_radio(0);
  mesh.run_until(290);
  ASSERT_EQ(mesh.get_entry(0, 1).status, EntryStatus::recovered);
  expect_true_age(0, 1, 55);
}

TEST_F(TimeReuseTest, NoStepAppliesToATrackFromBeforeTheCorrection) {
  lose_storage_in_lockout(mesh);
  EXPECT_EQ(mesh.get_entry(1, 0).status, EntryStatus::live);
  EXPECT_TRUE(mesh.get_radio(0).platform.has_logged_fix(mesh.get_entry(1, 0)));
}

TEST_F(TimeReuseTest, NoStepAppliesToAStoredTrackWhoseTimeIsReportedAgain) {
  // The phases cover the boots of the observer that are just after its stored time.
  for (int boot_s = 198; boot_s < 210; ++boot_s) {
    TestMesh trio(make_provisioning(3));
    trio.get_radio(0).track = make_patrol_track({0, 0}, 1000);
    for (RadioId radio = 0; radio < trio.get_radio_count(); ++radio) {
      trio.get_radio(radio).filter_sample = [&](GnssSample sample) {
        sample.unix_time_s -= trio.get_time_s() > 137 ? 60 : 0;
        return sample;
      };
    }
    trio.run_until(137);
    ASSERT_EQ(trio.get_entry(1, 0).age_ms / 1000, 2U);
    for (RadioId radio = 0; radio < trio.get_radio_count(); ++radio) {
      trio.crash_radio(radio);
    }
    trio.boot_radio(0, Bytes{});
    trio.boot_radio(2, Bytes{});
    trio.run_until(boot_s);
    trio.boot_radio(1);
    trio.run_until(300, [&] {
      const MapEntry entry = trio.get_entry(1, 0);
      ASSERT_TRUE(entry.status == EntryStatus::unknown ||
                  trio.get_radio(0).platform.has_logged_fix(entry))
          << "boot_s=" << boot_s << " time_s=" << trio.get_time_s();
    });
    EXPECT_EQ(trio.get_entry(1, 0).status, EntryStatus::live) << "boot_s=" << boot_s;
  }
}

TEST_F(TimeReuseTest, StaggeredCorrectionsForwardNoEarlierStep) {
  // The sizes cover the delays after which steps are forwarded.
  for (const int offset_s : {3, leap_error_s}) {
    for (int correction_s = 105; correction_s < 120; ++correction_s) {
      TestMesh staggered(make_provisioning(6));
      for (RadioId radio = 0; radio < staggered.get_radio_count(); ++radio) {
        add_time_error(staggered, radio, offset_s, correction_s - (radio == 0 ? 15 : 0));
      }
      staggered.run_until(correction_s - 0.4);
      const int report_s =
          staggered.get_radio(2).platform.get_reports().back().confirmed_time_s - offset_s;
      staggered.crash_radio(2);
      staggered.run_until(200);
      EXPECT_GE(staggered.get_entry(0, 2).age_ms, (200U - report_s) * 1000)
          << "offset_s=" << offset_s << " correction_s=" << correction_s;
    }
  }
}

TEST_F(TimeReuseTest, StopDuringTheLockoutUnderstatesNoAge) {
  add_shared_error(60, 80);
  mesh.run_until(78);
  mesh.crash_radio(1);
  mesh.run_until(130);
  mesh.crash_radio(0);
  mesh.run_until(142);
  mesh.boot_radio(0);
  mesh.run_until(270);
  ASSERT_EQ(mesh.get_entry(0, 1).status, EntryStatus::recovered);
  expect_true_age(0, 1, 78);
}

TEST_F(TimeReuseTest, RadioThatWasOffLearnsTheCorrectionFromARestartedNeighbor) {
  add_shared_error(40, 80);
  mesh.run_until(75);
  for (const RadioId radio : {0, 1, 4, 5}) {
    mesh.crash_radio(radio);
  }
  mesh.run_until(300);
  mesh.crash_radio(3);
  mesh.crash_radio(2);
  mesh.boot_radio(2);
  mesh.boot_radio(0);
  mesh.run_until(420);
  ASSERT_EQ(mesh.get_entry(0, 1).status, EntryStatus::recovered);
  expect_true_age(0, 1, 75);
}

TEST_F(TimeReuseTest, CorrectionBeforeTheFirstFrameOfABootUnderstatesNoAge) {
  add_shared_error(leap_error_s, 225);
  mesh.run_until(75);
  mesh.crash_radio(1);
  mesh.crash_radio(0);
  mesh.get_radio(0).is_isolated = true;
  mesh.run_until(100);
  mesh.boot_radio(0);
  mesh.run_until(220);
  mesh.run_until(260, [&] { expect_true_age(0, 1, 75); });
}

TEST_F(TimeReuseTest, OneOldSampleAtABootDelaysNoLaterSample) {
  mesh.get_radio(0).filter_sample = [](GnssSample sample) {
    sample.unix_time_s -= sample.unix_time_s == incident_start_unix_s + 51 ? 20 : 0;
    return sample;
  };
  mesh.run_until(50.5);
  mesh.crash_radio(0);
  mesh.boot_radio(0);
  mesh.run_until(130);
  EXPECT_EQ(mesh.get_radio(0).platform.get_refusal_count(Refusal::gnss_time), 1U);
  EXPECT_EQ(mesh.format_violations(), "");
}

TEST_F(TimeReuseTest, OwnEntryKeepsItsAgeAcrossClockSteps) {
  add_time_error(mesh, 0, -3, 50);
  add_time_error(mesh, 3, 600, 50);
  mesh.run_until(30);
  mesh.run_until(110, [&] {
    for (const RadioId radio : {0, 3}) {
      const MapEntry entry = mesh.get_entry(radio, radio);
      ASSERT_EQ(entry.status, EntryStatus::live) << "time_s=" << mesh.get_time_s();
      if (mesh.get_time_s() > 50 && mesh.get_time_s() < 60) {
        expect_true_age(radio, radio, 48);
      }
    }
  });
}

TEST_F(TimeReuseTest, StoredTrackIsForwardedAfterATimeErrorAtABoot) {
  mesh.get_radio(0).is_view_checked = false;
  mesh.get_radio(0).filter_sample = [&](GnssSample sample) {
    sample.unix_time_s += mesh.get_time_s() >= 79 && mesh.get_time_s() < 81 ? leap_error_s : 0;
    return sample;
  };
  mesh.run_until(75);
  crash_radios({2, 3, 4, 5});
  mesh.run_until(78.5);
  mesh.crash_radio(0);
  mesh.boot_radio(0);
  mesh.run_until(140);
  mesh.crash_radio(1);
  mesh.boot_radio(1, Bytes{});
  mesh.run_until(260);
  EXPECT_EQ(mesh.get_entry(1, 2).status, EntryStatus::recovered);
  EXPECT_EQ(mesh.format_violations(), "");
}

TEST_F(TimeReuseTest, TrackFromBeforeACorrectionIsForwardedWithItsTrueAge) {
  add_shared_error(40, 80);
  mesh.run_until(75);
  crash_radios({1, 2});
  mesh.run_until(200);
  mesh.boot_radio(1, Bytes{});
  // Only the track itself can then state the error.
  mesh.filter_frame = [this](const AirFrame& frame, RadioId) { return !has_time_errors(frame); };
  expect_recovered_with_true_age(1, 2, 75, 320);
  mesh.crash_radio(1);
  mesh.get_radio(1).is_isolated = true;
  mesh.boot_radio(1);
  expect_recovered_with_true_age(1, 2, 75, 440);
}

TEST_F(TimeReuseTest, RadioThatRestartsEmptyAtACorrectionGetsTheLastKnownPosition) {
  for (int boot_s = 66; boot_s < 96; boot_s += 3) {
    TestMesh crew(make_provisioning(5));
    for (RadioId radio = 0; radio < crew.get_radio_count(); ++radio) {
      add_time_error(crew, radio, leap_error_s, 65);
    }
    crew.run_until(63);
    crew.crash_radio(1);
    crew.crash_radio(0);
    crew.run_until(boot_s);
    crew.boot_radio(0, Bytes{});
    crew.run_until(boot_s + 120);
    EXPECT_EQ(crew.get_entry(0, 1).status, EntryStatus::recovered) << "boot_s=" << boot_s;
  }
}

TEST_F(TimeReuseTest, LateTrackFromJustAfterTheBootIsShownAfterACorrection) {
  add_time_error(mesh, 0, leap_error_s, 60);
  add_time_error(mesh, 3, leap_error_s, 60);
  // Radios 0 and 3 are out of range until 400 s, and no other radio learns of their correction.
  mesh.filter_frame = [&](const AirFrame& frame, RadioId receiver) {
    return frame.sender % 3 == 0 && receiver % 3 != 0
               ? mesh.get_time_s() > 400 && !has_time_errors(frame)
               : mesh.get_time_s() > 400 || (frame.sender % 3 == 0) == (receiver % 3 == 0);
  };
  mesh.run_until(200);
  crash_radios({0, 4, 5});
  mesh.boot_radio(0);
  mesh.run_until(217);
  // Radio 2 then has the last track of radio 1 only from its storage.
  crash_radios({1, 2});
  mesh.run_until(400);
  mesh.boot_radio(2);
  mesh.run_until(700);
  ASSERT_NE(mesh.get_entry(0, 1).status, EntryStatus::unknown);
  expect_true_age(0, 1, 217);
}

TEST_F(TimeReuseTest, StopAfterTheCorrectionOfANeighborUnderstatesNoAge) {
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    add_time_error(mesh, radio, leap_error_s, radio < 2 ? 106 : 75);
  }
  mesh.run_until(105);
  crash_radios({0, 1});
  mesh.run_until(130);
  mesh.boot_radio(0);
  expect_recovered_with_true_age(0, 1, 105, 255);
}

TEST_F(TimeReuseTest, SecondBootAfterAMissedCorrectionUnderstatesNoAge) {
  miss_correction_in_partition();
  // Radios 0 and 2 verify each other's clocks.
  mesh.boot_radio(0);
  mesh.boot_radio(2);
  mesh.run_until(260);
  crash_radios({0, 2});
  mesh.filter_frame = nullptr;
  mesh.boot_radio(0);
  expect_recovered_with_true_age(0, 1, 75, 385);
}

TEST_F(TimeReuseTest, NeighborThatCorrectedAloneStatesTheErrorAfterARestart) {
  add_shared_error(leap_error_s, 80);
  mesh.run_until(75);
  crash_radios({0, 1, 3, 4, 5});
  mesh.run_until(200);
  mesh.crash_radio(2);
  mesh.boot_radio(2);
  mesh.boot_radio(0);
  expect_recovered_with_true_age(0, 1, 75, 325);
}

TEST_F(TimeReuseTest, TrackThatWasForwardedBeforeTheErrorWasKnownUnderstatesNoAge) {
  miss_correction_in_partition();
  mesh.boot_radio(0);
  mesh.boot_radio(2, Bytes{});
  mesh.run_until(400);
  ASSERT_EQ(mesh.get_entry(2, 1).status, EntryStatus::recovered);
  mesh.filter_frame = nullptr;
  expect_recovered_with_true_age(2, 1, 75, 450);
}

TEST_F(TimeReuseTest, WallClockRevealsACorrectionWhileAllRadiosAreOff) {
  TestRadio& radio = mesh.get_radio(0);
  radio.platform.read_wall_offset_us = [&] { return radio.boot_us - 123'456'789; };
  add_shared_error(leap_error_s, 80);
  mesh.run_until(75);
  crash_radios({0, 1, 2, 3, 4, 5});
  mesh.run_until(200);
  mesh.boot_radio(0);
  mesh.boot_radio(2, Bytes{});
  expect_recovered_with_true_age(0, 1, 75, 325);
  expect_recovered_with_true_age(2, 1, 75, 325);
  // The error counts only once.
  mesh.crash_radio(0);
  mesh.boot_radio(0);
  expect_recovered_with_true_age(0, 1, 75, 450);
}

TEST_F(TimeReuseTest, WallClockThatLosesTimeOrGainsASecondChangesNoAge) {
  TestRadio& radio = mesh.get_radio(0);
  std::int64_t wall_error_us = 0;
  radio.platform.read_wall_offset_us = [&] { return radio.boot_us + wall_error_us; };
  mesh.run_until(81);
  mesh.crash_radio(1);
  for (const int change_s : {1, -3600}) {
    mesh.crash_radio(0);
    wall_error_us += change_s * microseconds_per_second;
    mesh.boot_radio(0);
    mesh.run_until(mesh.get_time_s() + 120);
    EXPECT_EQ(mesh.get_entry(0, 1).age_ms / 1000, mesh.get_time_s() - get_last_report_s(1));
  }
}

TEST_F(TimeReuseTest, StoredTrackWithAnUnknownErrorIsNeverLive) {
  add_time_error(mesh, 0, 200, 80);
  add_time_error(mesh, 1, 200, 80);
  mesh.run_until(75);
  crash_radios({0, 1, 2});
  mesh.run_until(200);
  mesh.boot_radio(2);
  // By its own clock, radio 0 has been off for a few seconds.
  mesh.run_until(278);
  mesh.boot_radio(0);
  mesh.run_until(400, [&] {
    for (RadioId radio = 2; radio < mesh.get_radio_count(); ++radio) {
      ASSERT_NE(mesh.get_entry(radio, 1).status, EntryStatus::live)
          << "radio=" << radio << " time_s=" << mesh.get_time_s();
    }
  });
  EXPECT_NE(mesh.get_entry(2, 1).status, EntryStatus::unknown);
}

TEST_F(TimeReuseTest, EntriesAreCurrentAfterALeapCorrection) {
  add_shared_error(leap_error_s, 125);
  mesh.run_until(124);
  const IncidentTimeS fix_time_s = mesh.get_entry(0, 1).fix_time_s;
  mesh.run_until(200);
  ASSERT_EQ(mesh.count_entries_not_live(), 0);
  EXPECT_GE(mesh.get_entry(0, 1).fix_time_s, fix_time_s);
  EXPECT_LE(mesh.get_entry(0, 1).age_ms, 16'000U);
}

TEST_F(TimeReuseTest, LeapCorrectionInAnyPhaseRepeatsNoReport) {
  for (int correction_s = 105; correction_s < 120; ++correction_s) {
    TestMesh trio(make_provisioning(3));
    for (RadioId radio = 0; radio < trio.get_radio_count(); ++radio) {
      trio.get_radio(radio).track = make_patrol_track({radio * 50.0, 0}, 1000);
      add_time_error(trio, radio, leap_error_s, correction_s);
    }
    trio.run_until(200);
    for (RadioId radio = 0; radio < trio.get_radio_count(); ++radio) {
      const MemoryPlatform& platform = trio.get_radio(radio).platform;
      EXPECT_EQ(std::ranges::adjacent_find(platform.get_reports(), std::greater_equal{},
                                           &MemoryPlatform::Report::confirmed_time_s),
                platform.get_reports().end())
          << "correction_s=" << correction_s << " radio=" << radio;
      EXPECT_TRUE(platform.has_logged_fix(trio.get_entry((radio + 1) % 3, radio)));
    }
  }
}

TEST_F(TimeReuseTest, TwoLeapCorrectionsBetweenTwoReportsMisplaceNobody) {
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    mesh.get_radio(radio).track = make_patrol_track({radio * 50.0, 0}, 1000);
    mesh.get_radio(radio).filter_sample = [&](GnssSample sample) {
      sample.unix_time_s += (mesh.get_time_s() < 120 ? 1 : 0) + (mesh.get_time_s() < 127 ? 1 : 0);
      return sample;
    };
  }
  mesh.run_until(135);
  const MemoryPlatform& platform = mesh.get_radio(0).platform;
  EXPECT_EQ(platform.get_reports().back().confirmed_time_s, 120);
  mesh.run_until(140);
  EXPECT_EQ(mesh.get_entry(0, 0).fix_time_s, 135);
  EXPECT_EQ(mesh.get_entry(1, 0).fix_time_s, 135);
  EXPECT_TRUE(platform.has_logged_fix(mesh.get_entry(1, 0)));
}

TEST_F(TimeReuseTest, CorrectionOfAnUnverifiedClockMovesNoOwnFixTimeBack) {
  for (const bool is_moving : {true, false}) {
    SCOPED_TRACE(testing::Message() << "is_moving=" << is_moving);
    TestMesh trio(make_provisioning(3));
    // A person who stops before the correction only confirms the first fix after it.
    trio.get_radio(0).track = is_moving ? make_patrol_track({0, 0}, 1000)
                                        : make_track({{0, {0, 0}, false},
                                                      {50, {0, 0}, false},
                                                      {75, {35, 0}, false},
                                                      {1000, {35, 0}, false}});
    // No other radio has this error, so no frame verifies the clock before its correction.
    add_time_error(trio, 0, 40, 80);
    trio.run_until(79);
    ASSERT_EQ(trio.get_entry(0, 0).status, EntryStatus::live);
    IncidentTimeS last_fix_time_s = trio.get_entry(0, 0).fix_time_s;
    ASSERT_GT(last_fix_time_s, 100);
    trio.run_until(200, [&] {
      const MapEntry entry = trio.get_entry(0, 0);
      ASSERT_GE(entry.fix_time_s, std::exchange(last_fix_time_s, entry.fix_time_s));
      ASSERT_LE(trio.get_error_m(0, 0), entry.radius_cm / 100.0);
      ASSERT_EQ(entry.status, EntryStatus::live);
    });
    EXPECT_EQ(trio.get_entry(1, 0).status, EntryStatus::live);
  }
}

TEST(ExpectedFailureClockTest, StorageLossInALockoutRepeatsNoNonce) {
  TestMesh mesh(make_provisioning(6));
  lose_storage_in_lockout(mesh);
  const int nonce_count = count_repeated_nonces(mesh, 60);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(nonce_count, 0), "nonce_count");
}

TEST(ExpectedFailureClockTest, MapsAreLiveAMinuteAfterALargeCorrection) {
  TestMesh mesh(make_provisioning(2));
  add_time_error(mesh, 0, 120, 80);
  add_time_error(mesh, 1, 120, 80);
  mesh.run_until(80);
  ASSERT_EQ(mesh.count_entries_not_live(), 0);
  mesh.run_until(150);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(mesh.count_entries_not_live(), 0), "count_entries_not_live");
}

TEST(ExpectedFailureClockTest, CorrectionWhileAllRadiosAreOffUnderstatesNoAge) {
  TestMesh mesh(make_provisioning(2));
  add_time_error(mesh, 0, 40, 80);
  add_time_error(mesh, 1, 40, 80);
  mesh.run_until(75);
  mesh.crash_radio(0);
  mesh.crash_radio(1);
  mesh.run_until(200);
  mesh.boot_radio(0);
  mesh.run_until(325);
  ASSERT_EQ(mesh.get_entry(0, 1).status, EntryStatus::recovered);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(mesh.get_entry(0, 1).age_ms, 250'000U), "age_ms");
}

TEST(ExpectedFailureClockTest, LargeCorrectionOfAnUnverifiedClockMovesNoOwnFixTimeBack) {
  TestMesh mesh(make_provisioning(3));
  add_time_error(mesh, 0, 600, 80);
  mesh.run_until(79);
  const IncidentTimeS earlier_fix_time_s = mesh.get_entry(0, 0).fix_time_s;
  mesh.run_until(200);
  ASSERT_EQ(mesh.get_entry(0, 0).status, EntryStatus::live);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(mesh.get_entry(0, 0).fix_time_s, earlier_fix_time_s),
                          "earlier_fix_time_s");
}

TEST(LeapCorrectionTest, MapsOfFiveHopsAreLiveAMinuteAfterALeapCorrection) {
  int late_run_count = 0;
  // `correction_s` is also the seed, and covers a round's phases twice.
  for (int correction_s = 300; correction_s < 330; ++correction_s) {
    TestMesh mesh(make_provisioning(16), 700, correction_s);
    mesh.loss = 0.15;
    for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
      add_time_error(mesh, radio, 18, correction_s);
    }
    // Frame loss alone causes short gaps, so maps count as live if they are in one of 16 seconds.
    const auto run_until_live_check = [&](int end_s) {
      bool is_live = false;
      mesh.run_until(end_s - 16);
      mesh.run_until(end_s, [&] { is_live = is_live || mesh.count_entries_not_live() == 0; });
      return is_live;
    };
    ASSERT_TRUE(run_until_live_check(correction_s)) << "correction_s=" << correction_s;
    late_run_count += run_until_live_check(correction_s + 60) ? 0 : 1;
  }
  EXPECT_EQ(late_run_count, 0);
}

TEST(LeapCorrectionTest, ReportThatTheCorrectionCutsOffIsReplacedByAnAnchor) {
  int stale_run_count = 0;
  for (int correction_s = 300; correction_s < 315; ++correction_s) {
    TestMesh mesh(make_provisioning(16), 700, correction_s);
    mesh.loss = 0.15;
    for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
      add_time_error(mesh, radio, 18, correction_s);
    }
    mesh.run_until(correction_s + 38);
    int stale_s = 0;
    mesh.run_until(correction_s + 60,
                   [&] { stale_s += mesh.count_entries_not_live() > 0 ? 1 : 0; });
    stale_run_count += stale_s >= 5 ? 1 : 0;
  }
  // Waiting for that report left entries stale for about 10 s in nine of ten runs.
  EXPECT_LE(stale_run_count, 2);
}

}  // namespace
}  // namespace ridgeline::harness
