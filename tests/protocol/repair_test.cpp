// Entries arrive although one of the ways by which they usually do is blocked.
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "protocol/mesh_test.hpp"

namespace ridgeline::harness {
namespace {

constexpr double full_power_dbm = 30;

TEST(RepairTest, ReportsCrossFourHopsAlthoughMostForwardedFramesAreLost) {
  TestMesh mesh(make_provisioning(5), 1800);
  std::mt19937 random(mesh.get_radio_count());
  mesh.filter_frame = [&](const AirFrame& frame, RadioId /*receiver*/) {
    return !frame.is_relayed || random() % 10 >= 6;
  };
  mesh.run_until(warm_up_s);
  int live_count = 0;
  mesh.run_until(warm_up_s + 500,
                 [&] { live_count += mesh.get_entry(0, 4).status == EntryStatus::live ? 1 : 0; });
  EXPECT_GT(live_count, 400);
  EXPECT_EQ(mesh.format_violations(), "");
}

TEST(RepairTest, NearNeighborRefillsAnEmptyMapAtLowPower) {
  TestMesh mesh(make_provisioning(6), 1500);
  mesh.get_radio(0).track = make_patrol_track({1450, 0}, 1000);
  mesh.run_until(200);
  ASSERT_EQ(mesh.count_entries_not_live(), 0);
  mesh.filter_frame = [](const AirFrame& frame, RadioId receiver) {
    return receiver != 0 || (!frame.is_relayed && frame.sender == 1);
  };
  mesh.crash_radio(0);
  mesh.boot_radio(0, Bytes{});
  mesh.run_until(230);
  EXPECT_EQ(mesh.get_entry(0, 5).status, EntryStatus::live);
  EXPECT_TRUE(std::ranges::any_of(mesh.get_frames(), [](const AirFrame& frame) {
    return frame.start_us > 200'000'000 && frame.sender == 1 && frame.power_dbm < full_power_dbm;
  }));
}

TEST(RepairTest, RadioThatLosesMostFramesMakesNoOtherEntryStale) {
  constexpr RadioId radio_count = 24;
  constexpr RadioId lossy_radio = 12;
  TestMesh mesh(make_provisioning(radio_count), 10);
  mesh.run_until(300);
  std::mt19937 random(mesh.get_frames().size());
  mesh.filter_frame = [&](const AirFrame& frame, RadioId receiver) {
    return (frame.sender != lossy_radio && receiver != lossy_radio) || random() % 10 >= 6;
  };
  mesh.run_until(600, [&] {
    for (RadioId subject = 0; subject < radio_count; ++subject) {
      ASSERT_TRUE(subject == lossy_radio || mesh.get_entry(0, subject).status == EntryStatus::live);
    }
  });
}

TEST(RepairTest, ListenerGetsAnAnchorWithin25SecondsAfterAnOutage) {
  for (const RadioId listener : {0, 1}) {
    TestMesh mesh(make_provisioning(2), 400);
    mesh.run_until(300);
    mesh.filter_frame = [&](const AirFrame&, RadioId receiver) { return receiver != listener; };
    mesh.run_until(400);
    mesh.filter_frame = nullptr;
    mesh.run_until(425);
    EXPECT_EQ(mesh.get_entry(listener, 1 - listener).status, EntryStatus::live)
        << "listener=" << listener;
  }
}

/// The parameter tells whether the radios have listen-before-talk and a transmit lead.
using LargeRosterRepairTest = testing::TestWithParam<bool>;

TEST_P(LargeRosterRepairTest, NeighborsRefillAnEmptyMapWithin30Seconds) {
  constexpr RadioId roster_size = 620;
  constexpr RadioId running_count = 40;
  TestMesh mesh(GetParam() ? make_listen_before_talk_provisioning(roster_size)
                           : make_provisioning(roster_size),
                20);
  mesh.run_until(0);
  for (RadioId radio = running_count; radio < roster_size; ++radio) {
    mesh.crash_radio(radio);
  }
  mesh.run_until(200);
  ASSERT_EQ(mesh.count_entries_not_live(), 0);
  mesh.crash_radio(0);
  mesh.boot_radio(0, Bytes{});
  mesh.run_until(230);
  int held_count = 0;
  for (RadioId subject = 1; subject < running_count; ++subject) {
    held_count += mesh.get_radio(0).node->find_held_position(subject) ? 1 : 0;
  }
  EXPECT_GE(held_count, running_count * 3 / 4);
  mesh.run_until(290);
  EXPECT_EQ(mesh.count_entries_not_live(), 0);
  EXPECT_EQ(mesh.format_violations(), "");
}

INSTANTIATE_TEST_SUITE_P(Hosts, LargeRosterRepairTest, testing::Bool());

}  // namespace
}  // namespace ridgeline::harness
