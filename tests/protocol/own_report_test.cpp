// Settings and receivers with which a radio must still deliver its reports, with both protocols.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "protocol/harness/test_mesh.hpp"

namespace ridgeline::harness {
namespace {

class OwnReportTest : public testing::Test {
 protected:
  static VisibilityFault get_visibility_fault(TestMesh& mesh, RadioId radio) {
    return mesh.get_status(radio).visibility_fault;
  }

  /// Requires that all entries are live from 120 s on.
  static void expect_live_entries(TestMesh& mesh) {
    mesh.run_until(120);
    int entry_count = 0;
    int fault_count = 0;
    mesh.run_until(400, [&] {
      entry_count += mesh.count_entries_not_live();
      fault_count += get_visibility_fault(mesh, 0) == VisibilityFault::none ? 0 : 1;
    });
    EXPECT_EQ(fault_count, 0);
    EXPECT_EQ(entry_count, 0);
    EXPECT_EQ(mesh.format_violations(), "");
  }

  /// Makes each anchor as long as possible: a convoy far from the origin, with a wide GNSS bound.
  /// One missing sample at 210 s breaks radio 0's chain.
  static void make_long_anchors(TestMesh& mesh, double spacing_m) {
    for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
      const Vector2 start_m{-95'000 + radio * spacing_m, 95'000};
      mesh.get_radio(radio).track =
          make_track({{0, start_m, true}, {400, start_m + Vector2{0, -10'000}, true}});
      mesh.get_radio(radio).filter_sample = [](GnssSample sample) {
        sample.accuracy_cm = 30'000;
        return sample.unix_time_s == incident_start_unix_s + 210 ? std::nullopt
                                                                 : std::optional(sample);
      };
    }
  }
};

TEST_F(OwnReportTest, AnchorsThatExceedTheUplinkCrossSeveralHops) {
  TestMesh mesh(make_provisioning(8));
  make_long_anchors(mesh, 700);
  expect_live_entries(mesh);
}

TEST_F(OwnReportTest, AnchorsThatExceedTheUplinkAreSentWithAnyCharge) {
  TestMesh mesh(make_provisioning(3));
  make_long_anchors(mesh, 50);
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    mesh.get_radio(radio).platform.battery_share = 0.009;
  }
  expect_live_entries(mesh);
}

TEST_F(OwnReportTest, ARadioWithoutAirtimeForItsReportSaysSo) {
  TestMesh mesh(make_provisioning(3));
  make_long_anchors(mesh, 50);
  mesh.get_radio(0).provisioning.budget.airtime = 0.0001;
  mesh.run_until(200);
  ASSERT_EQ(mesh.get_entry(1, 0).status, EntryStatus::unknown);
  EXPECT_EQ(get_visibility_fault(mesh, 0), VisibilityFault::no_report);
}

TEST_F(OwnReportTest, SampleOfTheNextCycleDoesNotReplaceAnUnsentOne) {
  Provisioning provisioning = make_provisioning(3);
  provisioning.gnss.latency_ms = 1000;
  TestMesh mesh(provisioning);
  mesh.settings = {{"cycle_s", 1}, {"shard_count", 15}};
  expect_live_entries(mesh);
}

TEST_F(OwnReportTest, LatencyOfAWholeCycleSkipsNoReport) {
  Provisioning provisioning = make_provisioning(100);
  provisioning.gnss.latency_ms = 1000;
  provisioning.transmit_lead_us = 20'000;
  provisioning.has_listen_before_talk = true;
  TestMesh mesh(provisioning);
  mesh.settings = {{"cycle_s", 1}, {"shard_count", 15}};
  mesh.run_until(0);
  for (RadioId radio = 3; radio < mesh.get_radio_count(); ++radio) {
    mesh.crash_radio(radio);
  }
  mesh.run_until(305);
  for (RadioId radio = 0; radio < 3; ++radio) {
    const auto& reports = mesh.get_radio(radio).platform.get_reports();
    const auto is_settled = [](const auto& report) { return report.confirmed_time_s >= 30; };
    EXPECT_EQ(std::ranges::count_if(reports, is_settled), 19) << "radio=" << radio;
  }
}

/// Returns the seconds in which radio 0 is outside its radius, if its receiver is 500 m off from
/// `begin_s` to `end_s`.
int count_radius_violations(int begin_s, int end_s) {
  TestMesh mesh(make_provisioning(3));
  mesh.get_radio(0).filter_sample = [&](GnssSample sample) {
    sample.position.north_cm +=
        mesh.get_time_s() >= begin_s && mesh.get_time_s() < end_s ? 50'000 : 0;
    return sample;
  };
  int violation_count = 0;
  mesh.run_until(500, [&] {
    const MapEntry entry = mesh.get_entry(1, 0);
    const bool is_outside = mesh.get_error_m(1, 0) > entry.radius_cm / 100.0;
    violation_count += entry.status == EntryStatus::live && is_outside ? 1 : 0;
  });
  EXPECT_EQ(mesh.count_entries_not_live(), 0);
  EXPECT_LT(mesh.get_entry(1, 0).radius_cm, 10'000U);
  return violation_count;
}

TEST_F(OwnReportTest, RadiusCoversBothSidesOfALastingJump) {
  EXPECT_EQ(count_radius_violations(130, 250), 0);
}

/// Radio 0's receiver is 500 m off from 130 s.
class ReceiverJumpTest : public testing::Test {
 protected:
  void SetUp() override {
    for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
      mesh.get_radio(radio).filter_sample = [this, radio](GnssSample sample) {
        sample.position.north_cm += radio == 0 && mesh.get_time_s() >= 130 ? 50'000 : 0;
        sample.unix_time_s += mesh.get_time_s() < correction_s ? 3 : 0;
        return sample;
      };
    }
  }

  void expect_covered_jump() {
    mesh.run_until(240);
    ASSERT_EQ(mesh.get_entry(1, 0).status, EntryStatus::live);
    ASSERT_GT(mesh.get_error_m(1, 0), 400);
    EXPECT_LE(mesh.get_error_m(1, 0), mesh.get_entry(1, 0).radius_cm / 100.0);
    mesh.run_until(400);
    EXPECT_LT(mesh.get_entry(1, 0).radius_cm, 10'000U);
  }

  TestMesh mesh{make_provisioning(3)};
  /// All receivers are 3 s ahead until this time.
  int correction_s = 0;
};

TEST_F(ReceiverJumpTest, RadiusCoversAJumpAfterTwoRestarts) {
  for (const double restart_s : {160.0, 160.5}) {
    mesh.run_until(restart_s);
    mesh.crash_radio(0);
    mesh.boot_radio(0);
  }
  expect_covered_jump();
}

TEST_F(ReceiverJumpTest, RadiusCoversAJumpWhileTheRadioIsOff) {
  mesh.run_until(120);
  mesh.crash_radio(0);
  mesh.run_until(145);
  mesh.boot_radio(0);
  expect_covered_jump();
}

TEST_F(ReceiverJumpTest, RadiusCoversAJumpJustBeforeARestart) {
  mesh.run_until(131.5);
  mesh.crash_radio(0);
  mesh.boot_radio(0);
  expect_covered_jump();
}

TEST_F(OwnReportTest, BoundOfAColdStartOutlastsARestartOfTheRadio) {
  for (const int restart_s : {22, 45}) {
    TestMesh mesh(make_provisioning(3));
    // The first fix is at 20 s, and is 517 m off for a minute. Only the first boot sees the search.
    mesh.get_radio(0).filter_sample = [&](GnssSample sample) {
      sample.position.north_cm += mesh.get_time_s() < 80 ? 51'700 : 0;
      sample.is_cold_start = mesh.get_time_s() <= restart_s;
      sample.accuracy_cm = sample.is_cold_start ? 55'000 : sample.accuracy_cm;
      return mesh.get_time_s() < 20 ? std::nullopt : std::optional(sample);
    };
    mesh.run_until(restart_s + 0.5);
    mesh.crash_radio(0);
    mesh.boot_radio(0);
    int wrong_fix_count = 0;
    mesh.run_until(300, [&] {
      for (const RadioId observer : {0, 1}) {
        const MapEntry entry = mesh.get_entry(observer, 0);
        if (entry.status == EntryStatus::live && mesh.get_error_m(observer, 0) > 500) {
          wrong_fix_count += entry.fix_time_s > restart_s ? 1 : 0;
          EXPECT_GT(entry.radius_cm, 51'700U) << "time_s=" << mesh.get_time_s();
        }
      }
    });
    EXPECT_GT(wrong_fix_count, 0);
    EXPECT_LT(mesh.get_entry(1, 0).radius_cm, 15'000U);
  }
}

TEST_F(ReceiverJumpTest, DriveWhileTheRadioIsOffIsNoJump) {
  mesh.get_radio(1).track = make_track({{0, {-1900, 0}, true}, {200, {2100, 0}, true}});
  mesh.run_until(60);
  mesh.crash_radio(1);
  mesh.run_until(160);
  mesh.boot_radio(1);
  mesh.run_until(262);
  ASSERT_EQ(mesh.get_entry(2, 1).status, EntryStatus::live);
  EXPECT_LT(mesh.get_entry(2, 1).radius_cm, 20'000U);
}

TEST_F(ReceiverJumpTest, RadiusCoversAJumpBeforeAClockStep) {
  correction_s = 160;
  expect_covered_jump();
}

TEST_F(ReceiverJumpTest, RadiusCoversAJumpAtAClockStep) {
  correction_s = 130;
  expect_covered_jump();
}

TEST(ExpectedFailureReceiverTest, RadiusCoversAJumpThatLastsOverTwoMinutes) {
  const int violation_count = count_radius_violations(130, 330);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(violation_count, 0), "violation_count");
}

TEST(ExpectedFailureReceiverTest, RadiusCoversASlowDrift) {
  TestMesh mesh(make_provisioning(2));
  mesh.get_radio(0).filter_sample = [&](GnssSample sample) {
    sample.position.north_cm += static_cast<std::int32_t>(mesh.get_time_s()) * 100;
    return sample;
  };
  mesh.run_until(302);
  ASSERT_EQ(mesh.get_entry(1, 0).status, EntryStatus::live);
  const double radius_m = mesh.get_entry(1, 0).radius_cm / 100.0;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(mesh.get_error_m(1, 0), radius_m), "radius_m");
}

TEST(ExpectedFailureReceiverTest, RadiusCoversAnErrorThatPrecedesTheFirstSample) {
  const int violation_count = count_radius_violations(0, 80);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(violation_count, 0), "violation_count");
}

}  // namespace
}  // namespace ridgeline::harness
