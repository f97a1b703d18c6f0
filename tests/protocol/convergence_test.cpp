// States of small meshes in which every radio could wait forever for another.
#include <gtest/gtest.h>

#include <algorithm>

#include "protocol/harness/frame_codec.hpp"
#include "protocol/harness/frame_inspector.hpp"
#include "protocol/mesh_test.hpp"

namespace ridgeline::harness {
namespace {

void set_east_positions(TestMesh& mesh, const std::vector<double>& positions_m) {
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    mesh.get_radio(radio).track = make_patrol_track({positions_m.at(radio), 0}, 1000);
  }
}

/// Crashes the radios of `radios` that are not relays, and returns the number of the others.
int crash_non_relays(TestMesh& mesh, const std::vector<RadioId>& radios) {
  int relay_count = 0;
  for (const RadioId radio : radios) {
    if (mesh.get_radio(radio).node->is_relay()) {
      ++relay_count;
    } else {
      mesh.crash_radio(radio);
    }
  }
  return relay_count;
}

// Two roots send at the same time, so neither hears the other's hash.
TEST(ConvergenceTest, AdjacentRootsMergeAfterTheirClaimsWereLost) {
  const Provisioning provisioning = make_provisioning(4);
  const FrameCodec codec(provisioning);
  TestMesh mesh(provisioning);
  set_east_positions(mesh, {0, 20, 1000, 1020});
  mesh.filter_frame = [](const AirFrame& frame, RadioId receiver) {
    return frame.sender / 2 == receiver / 2;
  };
  mesh.run_until(200);
  ASSERT_EQ(crash_non_relays(mesh, {0, 1, 2, 3}), 2);
  mesh.filter_frame = [&](const AirFrame& frame, RadioId /*receiver*/) {
    const std::optional<core::Slot> slot = codec.get_schedule().find_slot(frame.start_us, 0);
    return slot && slot->kind == core::SlotKind::uplink;
  };
  mesh.run_until(300);
  mesh.filter_frame = nullptr;
  mesh.run_until(300 + warm_up_s);
  EXPECT_EQ(mesh.count_entries_not_live(), 0);
}

/// The parameter is the shard count. The default is 3 for 400 radios and 7 for 2,000.
using HiddenRootsTest = testing::TestWithParam<int>;

// The spread frames of the two roots collide at the bridge, which hears only their uplinks.
TEST_P(HiddenRootsTest, BridgeVolunteersInWhicheverCycleItReports) {
  constexpr RadioId radio_count = 11;
  for (RadioId bridge = 4; bridge < radio_count; ++bridge) {
    TestMesh mesh(make_provisioning(radio_count));
    mesh.settings = {{"cycle_s", 4}, {"shard_count", static_cast<double>(GetParam())}};
    set_east_positions(mesh, {0, 20, 3400, 3420, 1700, 1700, 1700, 1700, 1700, 1700, 1700});
    mesh.run_until(0);
    crash_non_relays(mesh, {4, 5, 6, 7, 8, 9, 10});
    mesh.run_until(200);
    ASSERT_EQ(crash_non_relays(mesh, {0, 1, 2, 3}), 2);
    mesh.boot_radio(bridge);
    mesh.run_until(500);
    EXPECT_EQ(mesh.count_entries_not_live(), 0) << "bridge=" << bridge;
  }
}

INSTANTIATE_TEST_SUITE_P(ShardCounts, HiddenRootsTest, testing::Values(3, 5, 7));

// Each radio is a relay, and they are too many for a plan.
TEST(ConvergenceTest, FloodKeepsAllEntriesLiveWithoutSweeps) {
  const Provisioning provisioning = make_provisioning(40);
  TestMesh mesh(provisioning, 150);
  mesh.settings = {{"relay_selection", 0}};
  mesh.run_until(300);
  const std::size_t first_index = mesh.get_frames().size();
  mesh.run_until(400, [&] { ASSERT_EQ(mesh.count_entries_not_live(), 0); });
  FrameCodec codec(provisioning, mesh.settings);
  for (const AirFrame& frame : std::span(mesh.get_frames()).subspan(first_index)) {
    ASSERT_FALSE(codec.open_relay_frame(frame).value_or(RelayFrame{}).header.is_sweep());
  }
  EXPECT_EQ(mesh.format_violations(), "");
}

// Each listener's nearest neighbor is the other, which cannot answer.
TEST(ConvergenceTest, TwoNearListenersThatLackTheSameAnchorObtainIt) {
  constexpr RadioId subject = 4;
  const auto is_listener = [](RadioId radio) { return radio == 2 || radio == 3; };
  const Provisioning provisioning = make_provisioning(5);
  TestMesh mesh(provisioning);
  // The listeners would otherwise volunteer as optional relays on some seeds.
  mesh.settings = {{"relay_gain", 1000}};
  FrameInspector inspector(provisioning, mesh.settings);
  set_east_positions(mesh, {1800, 1820, 2800, 2810, 0});
  mesh.run_until(0);
  crash_non_relays(mesh, {2, 3, subject});
  mesh.run_until(150);
  mesh.boot_radio(2);
  mesh.boot_radio(3);
  mesh.run_until(300);
  ASSERT_FALSE(mesh.get_radio(2).node->is_relay() || mesh.get_radio(3).node->is_relay());
  mesh.filter_frame = [&](const AirFrame& frame, RadioId receiver) {
    const FrameContent content = inspector.inspect_frame(frame);
    return !is_listener(receiver) || !(frame.is_relayed || content.is_in_own_slot) ||
           content.anchor_subjects.empty();
  };
  mesh.boot_radio(subject);
  mesh.run_until(400);
  mesh.filter_frame = nullptr;
  mesh.run_until(400 + warm_up_s);
  EXPECT_EQ(mesh.count_entries_not_live(), 0);
}

}  // namespace
}  // namespace ridgeline::harness
