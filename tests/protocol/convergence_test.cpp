// States of small meshes in which every radio could wait forever for another.
#include <gtest/gtest.h>

#include "protocol/harness/frame_inspector.hpp"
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

TEST(ConvergenceTest, TwoPairsMergeAfterTheirFirstDigestsWereLost) {
  const Provisioning provisioning = make_provisioning(4);
  FrameInspector inspector(provisioning);
  TestMesh mesh(provisioning);
  set_east_positions(mesh, {0, 20, 1000, 1020});
  mesh.filter_frame = [](const AirFrame& frame, RadioId receiver) {
    return frame.sender / 2 == receiver / 2;
  };
  mesh.run_until(200);
  crash_radios(mesh, {1, 3});
  mesh.filter_frame = [&](const AirFrame& frame, RadioId /*receiver*/) {
    return inspector.inspect_frame(frame).is_plain_report();
  };
  mesh.run_until(300);
  mesh.filter_frame = nullptr;
  mesh.run_until(300 + warm_up_s);
  EXPECT_EQ(mesh.count_entries_not_live(), 0);
}

/// The parameter is the shard count. The default is 3 for 400 radios and 7 for 2,000.
using HiddenPairsTest = testing::TestWithParam<int>;

TEST_P(HiddenPairsTest, LateBridgeJoinsThemWhicheverSlotItOwns) {
  constexpr RadioId radio_count = 11;
  for (RadioId bridge = 4; bridge < radio_count; ++bridge) {
    TestMesh mesh(make_provisioning(radio_count));
    mesh.settings = {{"cycle_s", 4}, {"shard_count", static_cast<double>(GetParam())}};
    set_east_positions(mesh, {0, 20, 3400, 3420, 1700, 1700, 1700, 1700, 1700, 1700, 1700});
    mesh.run_until(0);
    crash_radios(mesh, {4, 5, 6, 7, 8, 9, 10});
    mesh.run_until(200);
    crash_radios(mesh, {1, 3});
    mesh.boot_radio(bridge);
    mesh.run_until(500);
    EXPECT_EQ(mesh.count_entries_not_live(), 0) << "bridge=" << bridge;
  }
}

INSTANTIATE_TEST_SUITE_P(ShardCounts, HiddenPairsTest, testing::Values(3, 5, 7));

TEST(ConvergenceTest, DenseLineKeepsAllEntriesLive) {
  const Provisioning provisioning = make_provisioning(40);
  TestMesh mesh(provisioning, 150);
  mesh.run_until(300);
  mesh.run_until(400, [&] { ASSERT_EQ(mesh.count_entries_not_live(), 0); });
  EXPECT_EQ(mesh.format_violations(), "");
}

// Each listener's nearest neighbor is the other, which cannot answer.
TEST(ConvergenceTest, TwoNearListenersThatLackTheSameAnchorObtainIt) {
  constexpr RadioId subject = 4;
  const auto is_listener = [](RadioId radio) { return radio == 2 || radio == 3; };
  const Provisioning provisioning = make_provisioning(5);
  TestMesh mesh(provisioning);
  FrameInspector inspector(provisioning);
  set_east_positions(mesh, {1800, 1820, 2800, 2810, 0});
  mesh.run_until(0);
  crash_radios(mesh, {2, 3, subject});
  mesh.run_until(150);
  mesh.boot_radio(2);
  mesh.boot_radio(3);
  mesh.run_until(300);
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
