// A radio that restarts without storage gets the map from its neighbors.
#include <gtest/gtest.h>

#include <set>

#include "protocol/harness/frame_codec.hpp"

namespace ridgeline::harness {
namespace {

constexpr RadioId observer = 0;
constexpr double restart_s = 200;

TEST(ChainCatchUpTest, OneNearNeighborRefillsAnEmptyMap) {
  TestMesh mesh(make_provisioning(6), 1500);
  mesh.get_radio(observer).track = make_patrol_track({1450, 0}, 1000);
  mesh.run_until(restart_s);
  ASSERT_EQ(mesh.count_entries_not_live(), 0);
  mesh.filter_frame = [](const AirFrame& frame, RadioId receiver) {
    return receiver != observer || frame.sender == 1;
  };
  mesh.crash_radio(observer);
  mesh.boot_radio(observer, Bytes{});
  mesh.run_until(restart_s + 30);
  EXPECT_EQ(mesh.get_entry(observer, 5).status, EntryStatus::live);
}

constexpr RadioId roster_size = 620;
constexpr RadioId running_count = 40;

using PartialRosterCatchUpTest = testing::TestWithParam<Provisioning>;

TEST_P(PartialRosterCatchUpTest, NeighborsRefillAnEmptyMap) {
  TestMesh mesh(GetParam(), 20);
  mesh.run_until(0);
  for (RadioId radio = running_count; radio < roster_size; ++radio) {
    mesh.crash_radio(radio);
  }
  mesh.run_until(restart_s);
  ASSERT_EQ(mesh.count_entries_not_live(), 0);

  FrameCodec codec(GetParam());
  std::set<RadioId> supplied_subjects;
  mesh.filter_frame = [&](const AirFrame& frame, RadioId receiver) {
    if (const auto opened = receiver == observer ? codec.open_relay_frame(frame) : std::nullopt) {
      for (const core::AnchorEntry& entry : opened->anchors) {
        supplied_subjects.insert(entry.subject);
      }
    }
    return true;
  };
  mesh.crash_radio(observer);
  mesh.boot_radio(observer, Bytes{});
  mesh.run_until(restart_s + 30);
  EXPECT_GE(supplied_subjects.size(), running_count * 3U / 4);
  mesh.filter_frame = nullptr;
  mesh.run_until(restart_s + 90);
  EXPECT_EQ(mesh.count_entries_not_live(), 0);
  EXPECT_EQ(mesh.format_violations(), "");
}

INSTANTIATE_TEST_SUITE_P(Hosts, PartialRosterCatchUpTest,
                         testing::Values(make_provisioning(roster_size),
                                         make_listen_before_talk_provisioning(roster_size)),
                         [](const testing::TestParamInfo<Provisioning>& parameter) {
                           return parameter.param.has_listen_before_talk ? "ListenBeforeTalk"
                                                                         : "CarrierSense";
                         });

}  // namespace
}  // namespace ridgeline::harness
