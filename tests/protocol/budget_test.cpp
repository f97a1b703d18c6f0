#include <gtest/gtest.h>

#include <algorithm>

#include "protocol/mesh_test.hpp"

namespace ridgeline::harness {
namespace {

/// Returns the largest share of any 60 s window in which one radio transmitted.
double get_peak_airtime_share(const TestMesh& mesh) {
  constexpr std::int64_t window_us = 60 * microseconds_per_second;
  const std::vector<AirFrame>& frames = mesh.get_frames();
  std::int64_t peak_us = 0;
  for (auto first = frames.begin(); first != frames.end(); ++first) {
    const std::int64_t end_us = first->start_us + window_us;
    std::int64_t airtime_us = 0;
    for (auto frame = first; frame != frames.end() && frame->start_us < end_us; ++frame) {
      if (frame->sender == first->sender) {
        airtime_us += std::min(frame->end_us, end_us) - frame->start_us;
      }
    }
    peak_us = std::max(peak_us, airtime_us);
  }
  return static_cast<double>(peak_us) / window_us;
}

/// Runs 30 walking radios in a line of three hops, and returns the peak airtime share.
double run_walking_line(double airtime_budget, bool has_crash_loop) {
  Provisioning provisioning = make_provisioning(30);
  provisioning.budget.airtime = airtime_budget;
  TestMesh mesh(provisioning);
  for (RadioId radio = 0; radio < 30; ++radio) {
    mesh.get_radio(radio).track = make_patrol_track({radio * 200.0, 0}, 600);
  }
  for (int time_s = 25; time_s <= 600; time_s += 25) {
    mesh.run_until(time_s);
    for (RadioId radio = 0; has_crash_loop && radio < 30; ++radio) {
      mesh.crash_radio(radio);
      mesh.boot_radio(radio, Bytes{});
    }
  }
  return get_peak_airtime_share(mesh);
}

/// The parameter is true if all radios restart with empty storage every 25 s.
using AirtimeGuardTest = testing::TestWithParam<bool>;

TEST_P(AirtimeGuardTest, BudgetBelowTheDemandHoldsInEveryWindow) {
  const double demand = run_walking_line(/*airtime_budget=*/0.1, GetParam());
  const double budget = demand / 2;
  const double peak = run_walking_line(budget, GetParam());
  EXPECT_LE(peak, budget);
  EXPECT_GT(peak, 0);
}

INSTANTIATE_TEST_SUITE_P(CrashLoop, AirtimeGuardTest, testing::Bool());

using EnergyGuardTest = MeshTest;

TEST_F(EnergyGuardTest, RadioBehindItsBatteryScheduleStopsRelaying) {
  warm_up_mesh();
  const auto count_relayed_frames = [&](RadioId radio, std::int64_t start_s) {
    return std::count_if(mesh.get_frames().begin(), mesh.get_frames().end(),
                         [&](const auto& frame) {
                           return frame.sender == radio && frame.is_relayed &&
                                  frame.start_us >= start_s * microseconds_per_second;
                         });
  };
  // Only radios 2 and 3 reach both ends of the line.
  const RadioId relay = count_relayed_frames(2, 60) > count_relayed_frames(3, 60) ? 2 : 3;
  ASSERT_GT(count_relayed_frames(relay, 60), 0);

  mesh.get_radio(relay).platform.battery_share = 0.5;
  mesh.run_until(400);
  EXPECT_EQ(count_relayed_frames(relay, 200), 0);
  EXPECT_EQ(mesh.count_entries_not_live(), 0);
  EXPECT_EQ(get_subject_entry().status, EntryStatus::live);
}

/// The parameter is the battery share at the boot, which the provisioning does not state.
using InitialChargeTest = ParameterizedMeshTest<double>;

TEST_P(InitialChargeTest, MeshWithThisChargeInEveryRadioIsLive) {
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    mesh.get_radio(radio).platform.battery_share = GetParam();
  }
  warm_up_mesh();
  mesh.run_until(900, [&] { ASSERT_EQ(mesh.count_entries_not_live(), 0); });
}

INSTANTIATE_TEST_SUITE_P(Charges, InitialChargeTest, testing::Values(0.98, 0.8, 0.1));

NodeStatus get_own_status(TestMesh& mesh, RadioId radio_id) {
  const TestRadio& radio = mesh.get_radio(radio_id);
  return radio.node->get_status(mesh.get_time_us() - radio.boot_us);
}

TEST_F(EnergyGuardTest, NearlyEmptyRadioListensReportsAndSendsItsFlag) {
  subject_radio.platform.battery_share = 0.001;
  warm_up_mesh();
  EXPECT_TRUE(get_own_status(mesh, subject).is_battery_low);
  EXPECT_EQ(get_own_status(mesh, subject).battery_runtime_s, 75);
  mesh.set_emergency(subject, true);
  mesh.run_until(warm_up_s + 10);
  EXPECT_TRUE(get_subject_entry().has_emergency);
}

/// The parameter is true if the swap restarts the radio.
using BatterySwapTest = ParameterizedMeshTest<bool>;

TEST_P(BatterySwapTest, OnlyRelayResumesWithAFullBattery) {
  constexpr RadioId relay = 2;
  for (const RadioId radio : {1, 3, 4}) {
    mesh.get_radio(radio).track = make_track({{0, {-100.0 * radio, 0}, false}});
  }
  mesh.get_radio(relay).platform.battery_share = 0.005;
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    mesh.get_radio(radio).is_view_checked = radio == relay;
  }
  mesh.run_until(200);
  EXPECT_TRUE(get_own_status(mesh, relay).is_battery_low);
  EXPECT_NE(get_subject_entry().status, EntryStatus::live);

  mesh.get_radio(relay).platform.battery_share = 1;
  if (GetParam()) {
    restart_radio(relay, 10);
  }
  mesh.run_until(330);
  EXPECT_FALSE(get_own_status(mesh, relay).is_battery_low);
  EXPECT_EQ(get_own_status(mesh, relay).battery_runtime_s, 75'428);
  EXPECT_EQ(mesh.count_entries_not_live(), 0);
}

INSTANTIATE_TEST_SUITE_P(Restart, BatterySwapTest, testing::Bool());

}  // namespace
}  // namespace ridgeline::harness
