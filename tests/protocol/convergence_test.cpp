// States of small meshes in which every radio could wait forever for another.
#include <gtest/gtest.h>

#include <algorithm>

#include "protocol/harness/frame_codec.hpp"
#include "protocol/mesh_test.hpp"

namespace ridgeline::harness {
namespace {

void set_east_positions(TestMesh& mesh, const std::vector<double>& positions_m) {
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    mesh.get_radio(radio).track = make_patrol_track({positions_m.at(radio), 0}, 1000);
  }
}

void crash_radios(TestMesh& mesh, const std::vector<RadioId>& radios) {
  for (const RadioId radio : radios) {
    mesh.crash_radio(radio);
  }
}

/// Of radios 0 and 1, and of radios 2 and 3, crashes the one that has relayed fewer frames.
void keep_one_radio_per_pair(TestMesh& mesh) {
  const auto count_relayed_frames = [&](int radio) {
    return std::ranges::count_if(mesh.get_frames(), [&](const AirFrame& frame) {
      return frame.sender == radio && frame.is_relayed;
    });
  };
  for (const RadioId first : {0, 2}) {
    mesh.crash_radio(count_relayed_frames(first) < count_relayed_frames(first + 1) ? first
                                                                                   : first + 1);
  }
}

TEST(ConvergenceTest, AdjacentComponentsMergeAfterTheirFirstRelayFramesWereLost) {
  const Provisioning provisioning = make_provisioning(4);
  const FrameCodec codec(provisioning);
  TestMesh mesh(provisioning);
  set_east_positions(mesh, {0, 20, 1000, 1020});
  mesh.filter_frame = [](const AirFrame& frame, RadioId receiver) {
    return frame.sender / 2 == receiver / 2;
  };
  mesh.run_until(200);
  keep_one_radio_per_pair(mesh);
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
using HiddenSendersTest = testing::TestWithParam<int>;

// The two senders cannot hear each other, so their relay frames can collide at the bridge.
TEST_P(HiddenSendersTest, BridgeJoinsThemInWhicheverCycleItReports) {
  constexpr RadioId radio_count = 11;
  for (RadioId bridge = 4; bridge < radio_count; ++bridge) {
    TestMesh mesh(make_provisioning(radio_count));
    mesh.settings = {{"cycle_s", 4}, {"shard_count", static_cast<double>(GetParam())}};
    set_east_positions(mesh, {0, 20, 3400, 3420, 1700, 1700, 1700, 1700, 1700, 1700, 1700});
    mesh.run_until(0);
    crash_radios(mesh, {4, 5, 6, 7, 8, 9, 10});
    mesh.run_until(200);
    keep_one_radio_per_pair(mesh);
    mesh.boot_radio(bridge);
    mesh.run_until(500);
    EXPECT_EQ(mesh.count_entries_not_live(), 0) << "bridge=" << bridge;
  }
}

INSTANTIATE_TEST_SUITE_P(ShardCounts, HiddenSendersTest, testing::Values(3, 5, 7));

TEST(ConvergenceTest, DenseChainKeepsAllEntriesLive) {
  TestMesh mesh(make_provisioning(40), 150);
  mesh.run_until(300);
  mesh.run_until(400, [&] { ASSERT_EQ(mesh.count_entries_not_live(), 0); });
  EXPECT_EQ(mesh.format_violations(), "");
}

// Each listener's nearest neighbor is the other, which cannot answer.
TEST(ConvergenceTest, TwoNearListenersThatLackTheSameAnchorObtainIt) {
  constexpr RadioId subject = 4;
  const auto is_listener = [](RadioId radio) { return radio == 2 || radio == 3; };
  const Provisioning provisioning = make_provisioning(5);
  FrameCodec codec(provisioning);
  TestMesh mesh(provisioning);
  set_east_positions(mesh, {1800, 1820, 2800, 2810, 0});
  mesh.run_until(0);
  crash_radios(mesh, {2, 3, subject});
  mesh.run_until(150);
  mesh.boot_radio(2);
  mesh.boot_radio(3);
  mesh.run_until(300);
  mesh.filter_frame = [&](const AirFrame& frame, RadioId receiver) {
    const std::optional<RelayFrame> opened = codec.open_relay_frame(frame);
    return !is_listener(receiver) || !opened || opened->anchors.empty();
  };
  mesh.boot_radio(subject);
  mesh.run_until(400);
  mesh.filter_frame = nullptr;
  mesh.run_until(400 + warm_up_s);
  EXPECT_EQ(mesh.count_entries_not_live(), 0);
}

}  // namespace
}  // namespace ridgeline::harness
