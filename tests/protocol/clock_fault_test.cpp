// GNSS receivers that state a wrong time as valid, and the uniqueness of nonces, which follow from
// the time.
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <string>

#include "protocol/harness/test_mesh.hpp"
#include "protocol/mesh_test.hpp"
#include "protocol/nonce_recorder.hpp"

namespace ridgeline::harness {
namespace {

class NonceTest : public MeshTest {
 protected:
  void SetUp() override {
    clear_recorded_nonces();
    subject_radio.track = make_patrol_track(subject_start_m, 2000);
  }

  void TearDown() override {
    MeshTest::TearDown();
    expect_unique_nonces(mesh.get_frames().size());
  }

  /// Adds `offset_s` to the time of the subject's samples from now until `end_s`. The subject's own
  /// map has no true time in that interval, so only the other maps are checked.
  void run_with_time_offset(std::int64_t offset_s, double end_s) {
    subject_radio.filter_sample = [offset_s](GnssSample sample) {
      sample.unix_time_s += offset_s;
      return sample;
    };
    run_with_wrong_clock(end_s);
  }

  void run_with_wrong_clock(double end_s) {
    subject_radio.is_view_checked = false;
    mesh.record_event(subject, RadioEvent::gnss_outage_begin);
    mesh.run_until(end_s, [&] { expect_correct_time_on_other_maps(); });
    subject_radio.filter_sample = nullptr;
    mesh.record_event(subject, RadioEvent::gnss_outage_end);
  }

  void expect_correct_time_on_other_maps() {
    for (RadioId radio = 0; radio < subject; ++radio) {
      for (const MapEntry& entry : mesh.get_view(radio)) {
        EXPECT_LE(entry.fix_time_s, mesh.get_time_s());
        EXPECT_LE(entry.estimate_time_s, mesh.get_time_s());
        EXPECT_LE(entry.age_ms, mesh.get_time_us() / 1000 + 1000);
      }
    }
    if (mesh.get_time_s() >= warm_up_s) {
      EXPECT_EQ(mesh.get_entry(observer, neighbor).status, EntryStatus::live);
    }
  }

  [[nodiscard]] VisibilityFault get_subject_fault() const {
    return subject_radio.node->get_status(mesh.get_time_us() - subject_radio.boot_us)
        .visibility_fault;
  }

  /// Requires that all maps are live within two minutes, and stay so until `end_s`.
  void expect_recovery(double end_s) {
    mesh.run_until(mesh.get_time_s() + 120);
    subject_radio.is_view_checked = true;
    mesh.run_until(end_s, [&] {
      ASSERT_EQ(mesh.count_entries_not_live(), 0) << "time_s=" << mesh.get_time_s();
    });
  }
};

TEST_F(NonceTest, KeyChangeWithARestartRepeatsNoNonce) {
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    mesh.get_radio(radio).provisioning.key_schedule.append_change({150, {2}});
  }
  mesh.run_until(149);
  mesh.set_emergency(subject, true);
  restart_radio(subject, 2);
  mesh.run_until(300);
  EXPECT_EQ(mesh.count_entries_not_live(), 0);
}

TEST_F(NonceTest, CrashLoopWithEveryKindOfStorageRepeatsNoNonce) {
  warm_up_mesh();
  const Bytes old_storage = subject_radio.platform.get_durable_storage();
  const std::array<std::optional<Bytes>, 3> storages = {std::nullopt, Bytes{}, old_storage};
  // Restarts fall on all phases of the schedule, and all radios boot again within the same second.
  for (int round = 0; round < 120; ++round) {
    mesh.run_until(mesh.get_time_s() + (round % 4 == 0 ? 0.0137 : 7.0731));
    restart_radio(subject, 0, storages.at(round % 3));
    restart_radio(static_cast<RadioId>(round % subject), 0.001);
  }
  expect_recovery(mesh.get_time_s() + 150);
}

constexpr std::int64_t rollover_s = std::int64_t{1024} * 7 * 24 * 3600;
constexpr std::int64_t gps_epoch_unix_s = 315'964'800;

/// The parameter is the error of the stated time in seconds.
class TimeOffsetTest : public NonceTest, public testing::WithParamInterface<std::int64_t> {};

TEST_P(TimeOffsetTest, ColdReceiverIsAcceptedAfterItCorrectsItself) {
  warm_up_mesh();
  mesh.run_until(400);
  restart_radio(subject, 5);
  run_with_time_offset(GetParam(), 500);
  expect_recovery(1200);
}

TEST_P(TimeOffsetTest, RunningReceiverIsAcceptedAfterItCorrectsItself) {
  warm_up_mesh();
  mesh.run_until(400);
  run_with_time_offset(GetParam(), 500);
  expect_recovery(1200);
}

INSTANTIATE_TEST_SUITE_P(OutsideTheIncident, TimeOffsetTest,
                         testing::Values(gps_epoch_unix_s - incident_start_unix_s, -rollover_s,
                                         rollover_s, std::int64_t{1} << 32U));
// 18 s is the difference between GPS time and UTC, which a cold receiver may not know yet.
INSTANTIATE_TEST_SUITE_P(InsideTheIncident, TimeOffsetTest,
                         testing::Values(-300, -18, 1, 18, 512, 3600));

/// Two receivers with the same error authenticate each other's frames.
using SharedTimeOffsetTest = TimeOffsetTest;

TEST_P(SharedTimeOffsetTest, BothRadiosAreAcceptedAfterTheyCorrectThemselves) {
  warm_up_mesh();
  mesh.run_until(400);
  for (const RadioId radio : {neighbor, subject}) {
    restart_radio(radio, 0);
    mesh.record_event(radio, RadioEvent::gnss_outage_begin);
    mesh.get_radio(radio).is_view_checked = false;
    mesh.get_radio(radio).filter_sample = [&](GnssSample sample) {
      sample.unix_time_s += mesh.get_time_s() < 500 ? GetParam() : 0;
      return sample;
    };
  }
  mesh.run_until(500 + std::max<double>(0, GetParam()));
  expect_recovery(1200);
}

INSTANTIATE_TEST_SUITE_P(LeapSeconds, SharedTimeOffsetTest, testing::Values(-18, 18));

TEST_F(NonceTest, NeighborsAreLiveWithinAMinuteAfterAllReceiversCorrectALeapSecondError) {
  constexpr int correction_s = 120;
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    mesh.get_radio(radio).is_view_checked = false;
    mesh.get_radio(radio).filter_sample = [&](GnssSample sample) {
      sample.unix_time_s += mesh.get_time_s() < correction_s ? 3 : 0;
      return sample;
    };
  }
  mesh.run_until(correction_s + 3.5);
  EXPECT_EQ(subject_radio.platform.get_refusal_count(Refusal::gnss_time), 4U);
  // The age of a silent radio must not decrease at the backward step.
  mesh.crash_radio(observer);
  const std::uint32_t first_age_ms = mesh.get_entry(1, observer).age_ms;
  mesh.run_until(correction_s + 33.5);
  EXPECT_GE(mesh.get_entry(1, observer).age_ms, first_age_ms + 29'999);
  mesh.run_until(correction_s + 60);
  EXPECT_EQ(mesh.get_entry(neighbor, subject).status, EntryStatus::live);
  EXPECT_EQ(get_subject_fault(), VisibilityFault::none);
  expect_recovery(400);
}

TEST_F(NonceTest, PulseJitterOfOneMillisecondRefusesNoSample) {
  subject_radio.filter_sample = [](GnssSample sample) {
    sample.local_time_us -= sample.unix_time_s * 379 % 1000;
    return sample;
  };
  warm_up_mesh();
  EXPECT_EQ(subject_radio.platform.get_refusal_count(Refusal::gnss_time), 0U);
}

TEST_F(NonceTest, CrystalOf30PpmIsAcceptedAfterAnOutage) {
  subject_radio.filter_sample = [](GnssSample sample) {
    const std::int64_t time_s = sample.unix_time_s - incident_start_unix_s;
    sample.local_time_us -= 30 * std::clamp<std::int64_t>(time_s - 120, 0, 20);
    return time_s > 120 && time_s < 140 ? std::nullopt : std::optional(sample);
  };
  warm_up_mesh();
  expect_recovery(400);
  EXPECT_EQ(subject_radio.platform.get_refusal_count(Refusal::gnss_time), 0U);
}

TEST_F(NonceTest, StatusNamesWhyTheRadioIsInvisible) {
  warm_up_mesh();
  EXPECT_EQ(get_subject_fault(), VisibilityFault::none);
  const auto expect_fault = [&](VisibilityFault expected, double duration_s) {
    mesh.record_event(subject, RadioEvent::gnss_outage_begin);
    mesh.run_until(mesh.get_time_s() + duration_s);
    EXPECT_EQ(get_subject_fault(), expected);
    subject_radio.filter_sample = nullptr;
    subject_radio.is_isolated = false;
    mesh.record_event(subject, RadioEvent::gnss_outage_end);
    mesh.run_until(mesh.get_time_s() + 60);
    EXPECT_EQ(get_subject_fault(), VisibilityFault::none);
  };
  subject_radio.filter_sample = [](GnssSample /*sample*/) { return std::nullopt; };
  expect_fault(VisibilityFault::no_gnss, 7);
  subject_radio.filter_sample = [](GnssSample sample) {
    sample.unix_time_s += 3;
    return sample;
  };
  expect_fault(VisibilityFault::gnss_time_refused, 7);
  subject_radio.filter_sample = [](GnssSample sample) {
    sample.accuracy_cm = 400'000'000;
    return sample;
  };
  expect_fault(VisibilityFault::gnss_position_refused, 7);
  subject_radio.is_isolated = true;
  expect_fault(VisibilityFault::no_neighbors, 61);
}

TEST_F(NonceTest, StatusBlamesNoWorkingReceiverForAMissingReport) {
  warm_up_mesh();
  mesh.record_event(subject, RadioEvent::gnss_outage_begin);
  int missing_report_count = 0;
  for (const int outage_s : {61, 64, 67, 70}) {
    subject_radio.filter_sample = [](GnssSample /*sample*/) { return std::nullopt; };
    mesh.run_until(mesh.get_time_s() + outage_s);
    subject_radio.filter_sample = nullptr;
    mesh.run_until(mesh.get_time_s() + 1);
    for (int elapsed_s = 0; elapsed_s < 60; ++elapsed_s) {
      mesh.run_until(mesh.get_time_s() + 1);
      EXPECT_NE(get_subject_fault(), VisibilityFault::no_gnss);
      missing_report_count += get_subject_fault() == VisibilityFault::no_report ? 1 : 0;
    }
  }
  EXPECT_GT(missing_report_count, 0);
}

TEST_F(NonceTest, FrozenClockBlocksNoLaterReport) {
  warm_up_mesh();
  subject_radio.filter_sample = [](GnssSample sample) {
    sample.unix_time_s = incident_start_unix_s + static_cast<std::int64_t>(warm_up_s);
    return sample;
  };
  run_with_wrong_clock(300);
  EXPECT_EQ(get_subject_entry().status, EntryStatus::stale);
  EXPECT_GT(subject_radio.platform.get_refusal_count(Refusal::gnss_time), 0U);
  expect_recovery(500);
}

}  // namespace
}  // namespace ridgeline::harness
