// Restarts and forwarded reports around a time correction, with both protocols.
#include <gtest/gtest.h>

#include <set>

#include "protocol/harness/test_mesh.hpp"
#include "protocol/harness/time_error.hpp"
#include "protocol/wire/frame_cipher.hpp"

namespace ridgeline::harness {
namespace {

/// The parameter selects the slotted flood.
class TimeReuseTest : public testing::TestWithParam<bool> {
 protected:
  static constexpr int leap_error_s = 18;

  void SetUp() override {
    if (GetParam()) {
      mesh.settings.assign(flood_settings.begin(), flood_settings.end());
    }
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
    std::set<std::int64_t> slot_times_ms;
    for (const AirFrame& frame : mesh.get_frames()) {
      const std::int64_t start_ms = frame.start_us / 1000;
      if (frame.sender == 0 && frame.payload.size() != core::salt_bytes + core::tag_bytes) {
        EXPECT_TRUE(
            slot_times_ms.insert(start_ms + (start_ms < 75'000 ? leap_error_s * 1000 : 0)).second)
            << "repeated nonce at start_ms=" << start_ms;
      }
    }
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

  TestMesh mesh{make_provisioning(6)};
};

INSTANTIATE_TEST_SUITE_P(Protocols, TimeReuseTest, testing::Bool());

TEST_P(TimeReuseTest, RestartAcrossALeapCorrectionRepeatsNoTime) {
  restart_across_correction(std::nullopt);
}

TEST_P(TimeReuseTest, RestartWithEmptyStorageRepeatsNoTime) { restart_across_correction(Bytes{}); }

TEST_P(TimeReuseTest, RestartOnAFailingDiskRepeatsNoTime) {
  MemoryPlatform& platform = mesh.get_radio(0).platform;
  platform.on_report = [&](const MemoryPlatform::Report& report) {
    platform.is_sync_failing = report.confirmed_time_s >= 60;
  };
  restart_across_correction(std::nullopt);
}

TEST_P(TimeReuseTest, StaggeredCorrectionsForwardNoEarlierStep) {
  // The sizes cover the delays after which steps are forwarded.
  for (const int offset_s : {3, leap_error_s}) {
    for (int correction_s = 105; correction_s < 120; ++correction_s) {
      TestMesh staggered(make_provisioning(6));
      staggered.settings = mesh.settings;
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

TEST_P(TimeReuseTest, StopDuringTheLockoutUnderstatesNoAge) {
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

TEST_P(TimeReuseTest, OneOldSampleAtABootDelaysNoLaterSample) {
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

TEST_P(TimeReuseTest, OwnEntryKeepsItsAgeAcrossClockSteps) {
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

}  // namespace
}  // namespace ridgeline::harness
