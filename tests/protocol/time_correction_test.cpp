// Several receivers start with the same time error, and later correct it.
#include <gtest/gtest.h>

#include <tuple>

#include "protocol/harness/test_mesh.hpp"
#include "protocol/harness/time_error.hpp"
#include "protocol/platform/gnss_clock.hpp"

namespace ridgeline::harness {
namespace {

/// The promised time from a correction until the radio is live on other maps.
constexpr int recovery_timeout_s = 60;
constexpr int never_s = 100'000;

/// The parameters are the time error and the time of its correction, which covers a round's phases.
class TimeCorrectionTest : public testing::TestWithParam<std::tuple<int, int>> {
 protected:
  const int offset_s = std::get<0>(GetParam());
  const int correction_s = std::get<1>(GetParam());
};

TEST_P(TimeCorrectionTest, AllMapsOfFiveHopsAreLiveWithinAMinute) {
  TestMesh mesh(make_provisioning(16), 700, correction_s);
  mesh.loss = 0.15;
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    add_time_error(mesh, radio, offset_s, correction_s);
  }
  mesh.run_until(correction_s);
  ASSERT_EQ(mesh.count_entries_not_live(), 0);
  mesh.run_until(correction_s + recovery_timeout_s - 1);
  mesh.run_until(correction_s + 300,
                 [&] { ASSERT_EQ(mesh.count_entries_not_live(), 0) << mesh.get_time_s(); });
}

TEST_P(TimeCorrectionTest, UncorrectedNeighborsDoNotLockOutACorrectedRadio) {
  TestMesh mesh(make_provisioning(4));
  constexpr RadioId observer = 0;
  constexpr RadioId subject = 1;
  add_time_error(mesh, subject, offset_s, correction_s);
  add_time_error(mesh, 2, offset_s, never_s);
  add_time_error(mesh, 3, offset_s, never_s);
  mesh.run_until(correction_s);
  ASSERT_EQ(mesh.get_entry(subject, 2).status, EntryStatus::live);
  ASSERT_EQ(mesh.get_entry(observer, subject).status, EntryStatus::unknown);
  mesh.run_until(correction_s + recovery_timeout_s);
  mesh.run_until(correction_s + 300, [&] {
    ASSERT_EQ(mesh.get_entry(observer, subject).status, EntryStatus::live) << mesh.get_time_s();
    ASSERT_EQ(mesh.get_entry(subject, observer).status, EntryStatus::live) << mesh.get_time_s();
  });
}

struct Roles {
  RadioId observer = 0;
  RadioId forwarder = 1;
  RadioId subject = 2;
};

/// Runs `mesh` until `correction_s`, with a time error of `offset_s` in the forwarder and the
/// subject, and then crashes the subject.
Roles crash_subject_at_correction(TestMesh& mesh, int offset_s, int correction_s) {
  const Roles roles;
  add_time_error(mesh, roles.forwarder, offset_s, correction_s);
  add_time_error(mesh, roles.subject, offset_s, correction_s);
  mesh.run_until(correction_s);
  mesh.crash_radio(roles.subject);
  return roles;
}

TEST_P(TimeCorrectionTest, TrackFromBeforeTheCorrectionKeepsItsAgeAndIsNotLiveElsewhere) {
  TestMesh mesh(make_provisioning(3));
  const Roles roles = crash_subject_at_correction(mesh, offset_s, correction_s);
  const MapEntry first_entry = mesh.get_entry(roles.forwarder, roles.subject);
  ASSERT_EQ(first_entry.status, EntryStatus::live);
  mesh.run_until(correction_s + 300, [&] {
    ASSERT_GE(mesh.get_entry(roles.forwarder, roles.subject).age_ms + 1,
              first_entry.age_ms + (mesh.get_time_s() - correction_s) * 1000);
    ASSERT_TRUE(offset_s < 0 ||
                mesh.get_entry(roles.observer, roles.subject).status != EntryStatus::live);
  });
}

TEST_P(TimeCorrectionTest, RestartsAfterTheCorrectionUnderstateNoAge) {
  TestMesh mesh(make_provisioning(3));
  const Roles roles = crash_subject_at_correction(mesh, offset_s, correction_s);
  const std::uint32_t first_age_ms = mesh.get_entry(roles.forwarder, roles.subject).age_ms;
  for (const RadioId restarted : {roles.observer, roles.forwarder, roles.observer}) {
    mesh.run_until(mesh.get_time_s() + 100);
    mesh.crash_radio(restarted);
    mesh.boot_radio(restarted);
    mesh.run_until(mesh.get_time_s() + 200, [&] {
      for (const RadioId radio : {roles.observer, roles.forwarder}) {
        const MapEntry entry = mesh.get_entry(radio, roles.subject);
        ASSERT_TRUE(entry.status == EntryStatus::unknown ||
                    entry.age_ms + 1 >= first_age_ms + (mesh.get_time_s() - correction_s) * 1000)
            << "radio=" << radio << " time_s=" << mesh.get_time_s();
      }
    });
  }
  EXPECT_EQ(mesh.get_entry(roles.forwarder, roles.subject).status, EntryStatus::recovered);
}

INSTANTIATE_TEST_SUITE_P(LeapSeconds, TimeCorrectionTest,
                         testing::Combine(testing::Values(-3, 1, 3, 18),
                                          testing::Range(300, 315, 2)));

/// The parameter is a time error that exceeds all leap seconds.
class LargeTimeErrorTest : public testing::TestWithParam<int> {
 protected:
  static constexpr int correction_s = 300;
  /// Five samples establish the correction, and a step ends 1 s after the last used time.
  static constexpr int detection_s = 6;

  void add_shared_error(TestMesh& mesh, RadioId radio_count) const {
    for (RadioId radio = 0; radio < radio_count; ++radio) {
      add_time_error(mesh, radio, offset_s, correction_s);
    }
  }

  const int offset_s = GetParam();
  /// The true time at which the last time of the wrong clock has passed.
  const int lockout_end_s = correction_s + offset_s + detection_s;
};

TEST_P(LargeTimeErrorTest, AllMapsOfFiveHopsAreLiveWithinAMinuteAfterTheUsedTimes) {
  TestMesh mesh(make_provisioning(16), 700);
  mesh.loss = 0.15;
  add_shared_error(mesh, 16);
  mesh.run_until(correction_s);
  ASSERT_EQ(mesh.count_entries_not_live(), 0);
  mesh.run_until(lockout_end_s + recovery_timeout_s - 1);
  mesh.run_until(lockout_end_s + 300,
                 [&] { ASSERT_EQ(mesh.count_entries_not_live(), 0) << mesh.get_time_s(); });
}

TEST_P(LargeTimeErrorTest, StatusCountsDownToTheEndOfTheLockout) {
  TestMesh mesh(make_provisioning(3));
  add_shared_error(mesh, 2);
  mesh.run_until(correction_s + detection_s);
  const int end_s = correction_s + detection_s + mesh.get_status(0).lockout_remaining_s;
  EXPECT_GT(end_s, correction_s + offset_s - 1);
  EXPECT_LE(end_s, lockout_end_s);
  mesh.run_until(end_s - 1, [&] {
    ASSERT_EQ(mesh.get_status(0).visibility_fault, VisibilityFault::gnss_time_refused);
    ASSERT_EQ(mesh.get_status(0).lockout_remaining_s, end_s - mesh.get_time_s());
  });
  mesh.run_until(end_s + 1);
  EXPECT_EQ(mesh.get_status(0).lockout_remaining_s, 0);
  EXPECT_NE(mesh.get_status(0).visibility_fault, VisibilityFault::gnss_time_refused);
  mesh.run_until(end_s + recovery_timeout_s);
  EXPECT_EQ(mesh.count_entries_not_live(), 0);
}

TEST_P(LargeTimeErrorTest, EmergencyFlagsArriveDuringTheLockoutAndDoNotExtendIt) {
  TestMesh mesh(make_provisioning(5), 1000);
  add_shared_error(mesh, 4);
  const auto expect_flag = [&](RadioId subject, bool expected) {
    for (RadioId observer = 0; observer < mesh.get_radio_count(); ++observer) {
      EXPECT_EQ(mesh.get_entry(observer, subject).has_emergency, expected) << observer;
    }
  };
  mesh.run_until(correction_s + detection_s);
  for (const RadioId radio : {0, 1, 2}) {
    mesh.set_emergency(radio, true);
  }
  mesh.run_until(correction_s + 30);
  for (const RadioId radio : {0, 1, 2}) {
    expect_flag(radio, true);
    EXPECT_EQ(mesh.get_status(radio).emergency_delivery, EmergencyDelivery::echoed);
  }
  mesh.set_emergency(2, false);
  mesh.run_until(correction_s + 55);
  expect_flag(2, false);
  mesh.run_until(lockout_end_s + 1);
  for (const RadioId radio : {0, 1, 2, 3}) {
    EXPECT_NE(mesh.get_status(radio).visibility_fault, VisibilityFault::gnss_time_refused);
  }
  mesh.run_until(lockout_end_s + recovery_timeout_s);
  EXPECT_EQ(mesh.count_entries_not_live(), 0);
  expect_flag(0, true);
  expect_flag(2, false);
}

TEST_P(LargeTimeErrorTest, RestartDuringTheLockoutUnderstatesNoAge) {
  TestMesh mesh(make_provisioning(3));
  constexpr RadioId subject = 2;
  add_shared_error(mesh, 3);
  mesh.run_until(correction_s);
  mesh.crash_radio(subject);
  for (const RadioId radio : {0, 1}) {
    mesh.crash_radio(radio);
    mesh.boot_radio(radio);
  }
  mesh.run_until(correction_s + 2);
  // A boot also waits for the reports that its storage may lack.
  const int end_s = correction_s + 2 + mesh.get_status(0).lockout_remaining_s;
  EXPECT_GT(end_s, correction_s + offset_s);
  EXPECT_LE(end_s, correction_s + offset_s + 60);
  mesh.run_until(end_s + recovery_timeout_s);
  EXPECT_EQ(mesh.get_entry(0, 1).status, EntryStatus::live);
  mesh.run_until(end_s + 300);
  EXPECT_EQ(mesh.get_entry(0, subject).status, EntryStatus::recovered);
  EXPECT_GE(mesh.get_entry(0, subject).age_ms, (mesh.get_time_s() - correction_s) * 1000);
}

INSTANTIATE_TEST_SUITE_P(Minutes, LargeTimeErrorTest, testing::Values(60, 300, 607));

class GnssClockTest : public testing::Test {
 protected:
  core::GnssClock::Update update_clock(int local_s, int offset_s) {
    GnssSample sample;
    sample.unix_time_s = incident_start_unix_s + local_s + offset_s;
    sample.local_time_us = local_s * microseconds_per_second;
    return clock.update(sample);
  }

  core::GnssClock clock{make_provisioning(2)};
};

TEST_F(GnssClockTest, UnverifiedClockDoesNotStepToATimeOfAnEarlierBoot) {
  clock.record_stored_time(700);
  ASSERT_EQ(update_clock(1, 705), core::GnssClock::Update::stepped);
  for (int local_s = 2; local_s < 655; ++local_s) {
    ASSERT_EQ(update_clock(local_s, 105), core::GnssClock::Update::refused) << local_s;
  }
  EXPECT_EQ(update_clock(655, 105), core::GnssClock::Update::stepped);
}

TEST_F(GnssClockTest, LeapCorrectionBlocksFramesFromItsSecondSampleUntilAnOutage) {
  update_clock(100, 18);
  clock.verify(100 * microseconds_per_second, 0);
  update_clock(101, 0);
  EXPECT_FALSE(clock.is_abandoned(101 * microseconds_per_second));
  update_clock(102, 0);
  EXPECT_TRUE(clock.is_abandoned(102 * microseconds_per_second));
  EXPECT_FALSE(clock.is_abandoned(107 * microseconds_per_second));
}

TEST_F(GnssClockTest, CorrectionRepeatsNoAcceptedSampleTime) {
  update_clock(100, 18);
  clock.verify(100 * microseconds_per_second, 0);
  ASSERT_EQ(update_clock(110, 18), core::GnssClock::Update::accepted);
  for (int local_s = 111; local_s <= 128; ++local_s) {
    ASSERT_EQ(update_clock(local_s, 0), core::GnssClock::Update::refused) << local_s;
  }
  EXPECT_EQ(update_clock(129, 0), core::GnssClock::Update::corrected);
}

}  // namespace
}  // namespace ridgeline::harness
