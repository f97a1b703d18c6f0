// Several receivers start with the same leap-second error, and later correct it.
#include <gtest/gtest.h>

#include <tuple>

#include "protocol/gnss_clock.hpp"
#include "protocol/harness/test_mesh.hpp"

namespace ridgeline::harness {
namespace {

/// The promised time from a correction until the radio is live on other maps.
constexpr int recovery_timeout_s = 60;
constexpr int never_s = 100'000;

/// Adds `offset_s` to the radio's GNSS time until `correction_s`. Its own map then has no true
/// time, and so is not checked.
void add_time_error(TestMesh& mesh, RadioId radio, int offset_s, int correction_s) {
  mesh.get_radio(radio).is_view_checked = false;
  mesh.get_radio(radio).filter_sample = [=](GnssSample sample) {
    sample.unix_time_s += sample.unix_time_s - incident_start_unix_s < correction_s ? offset_s : 0;
    return sample;
  };
}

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

TEST_P(TimeCorrectionTest, TrackFromBeforeTheCorrectionKeepsItsAgeAndIsNotLiveElsewhere) {
  TestMesh mesh(make_provisioning(3));
  constexpr RadioId observer = 0;
  constexpr RadioId forwarder = 1;
  constexpr RadioId subject = 2;
  add_time_error(mesh, forwarder, offset_s, correction_s);
  add_time_error(mesh, subject, offset_s, correction_s);
  mesh.run_until(correction_s);
  mesh.crash_radio(subject);
  const MapEntry first_entry = mesh.get_entry(forwarder, subject);
  ASSERT_EQ(first_entry.status, EntryStatus::live);
  mesh.run_until(correction_s + 300, [&] {
    ASSERT_GE(mesh.get_entry(forwarder, subject).age_ms + 1,
              first_entry.age_ms + (mesh.get_time_s() - correction_s) * 1000);
    ASSERT_TRUE(offset_s < 0 || mesh.get_entry(observer, subject).status != EntryStatus::live);
  });
}

INSTANTIATE_TEST_SUITE_P(LeapSeconds, TimeCorrectionTest,
                         testing::Combine(testing::Values(-3, 1, 3, 18),
                                          testing::Range(300, 315, 2)));

TEST(GnssClockTest, CorrectionRepeatsNoAcceptedSampleTime) {
  core::GnssClock clock(make_provisioning(2));
  const auto update_clock = [&](int local_s, int offset_s) {
    GnssSample sample;
    sample.unix_time_s = incident_start_unix_s + local_s + offset_s;
    sample.local_time_us = local_s * microseconds_per_second;
    return clock.update(sample);
  };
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
