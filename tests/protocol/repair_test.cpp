// Entries arrive although one of the ways by which they usually do is blocked.
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "protocol/harness/frame_inspector.hpp"
#include "protocol/mesh_test.hpp"

namespace ridgeline::harness {
namespace {

constexpr double full_power_dbm = 30;

/// Five radios in a line of four hops.
class FourHopRepairTest : public testing::Test {
 protected:
  static constexpr double spacing_m = 1800;

  /// Returns for how many of 500 s the first radio shows the last one as live.
  static int measure_live_s(TestMesh& mesh) {
    mesh.run_until(warm_up_s);
    int live_s = 0;
    mesh.run_until(warm_up_s + 500,
                   [&] { live_s += mesh.get_entry(0, 4).status == EntryStatus::live ? 1 : 0; });
    return live_s;
  }

  const Provisioning provisioning = make_provisioning(5);
};

TEST_F(FourHopRepairTest, ReportsCrossAlthoughMostForwardedFramesAreLost) {
  TestMesh mesh(provisioning, spacing_m);
  std::mt19937 random(mesh.get_radio_count());
  mesh.filter_frame = [&](const AirFrame& frame, RadioId /*receiver*/) {
    return !frame.is_relayed || random() % 10 >= 6;
  };
  EXPECT_GT(measure_live_s(mesh), 400);
  EXPECT_EQ(mesh.format_violations(), "");
}

TEST_F(FourHopRepairTest, ReportsCrossAlthoughNothingForwardedInAnOwnSlotArrives) {
  TestMesh mesh(provisioning, spacing_m);
  FrameInspector inspector(provisioning);
  mesh.filter_frame = [&](const AirFrame& frame, RadioId /*receiver*/) {
    return !frame.is_relayed || !inspector.inspect_frame(frame).is_in_own_slot;
  };
  EXPECT_EQ(measure_live_s(mesh), 500);
  EXPECT_EQ(mesh.format_violations(), "");
}

TEST_F(FourHopRepairTest, ReportsCrossAlthoughAboutHalfOfAllFramesAreLost) {
  constexpr int seed_count = 8;
  for (const auto& [loss, min_live_s] : {std::pair{0.45, 477}, {0.6, 391}}) {
    int live_s = 0;
    for (int seed = 1; seed <= seed_count; ++seed) {
      TestMesh mesh(provisioning, spacing_m, seed);
      mesh.loss = loss;
      live_s += measure_live_s(mesh);
    }
    EXPECT_GE(live_s / seed_count, min_live_s) << "loss=" << loss;
  }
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
    for (RadioId observer = 0; observer < radio_count; ++observer) {
      const std::vector<MapEntry> view = mesh.get_view(observer);
      for (RadioId subject = 0; observer != lossy_radio && subject < radio_count; ++subject) {
        ASSERT_TRUE(subject == lossy_radio || view[subject].status == EntryStatus::live);
      }
    }
  });
}

/// One of two radios receives nothing for at least 100 s, and then loses frames with probability
/// `loss`. Returns in how many of 60 runs the other radio is not live within 25 s. The runs cover
/// both listeners and all phases of the round.
int count_late_recoveries(double loss) {
  int late_count = 0;
  for (int seed = 1; seed <= 60; ++seed) {
    const RadioId listener = seed % 2;
    const int end_s = 400 + seed / 2 % 15;
    TestMesh mesh(make_provisioning(2), 400, seed);
    mesh.run_until(300);
    mesh.filter_frame = [&](const AirFrame&, RadioId receiver) { return receiver != listener; };
    mesh.run_until(end_s);
    mesh.filter_frame = nullptr;
    mesh.loss = loss;
    mesh.run_until(end_s + 25);
    late_count += mesh.get_entry(listener, 1 - listener).status == EntryStatus::live ? 0 : 1;
  }
  return late_count;
}

TEST(RepairTest, ListenerGetsAnAnchorWithin25SecondsAfterAnOutage) {
  EXPECT_EQ(count_late_recoveries(0), 0);
  EXPECT_LE(count_late_recoveries(0.5), 25);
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
  mesh.filter_frame = [](const AirFrame& frame, RadioId receiver) {
    return receiver != 0 || !frame.is_relayed;
  };
  mesh.crash_radio(0);
  mesh.boot_radio(0, Bytes{});
  mesh.run_until(230);
  int held_count = 0;
  for (RadioId subject = 1; subject < running_count; ++subject) {
    held_count += mesh.get_radio(0).node->find_held_position(subject) ? 1 : 0;
  }
  EXPECT_GE(held_count, running_count * 3 / 4);
  mesh.filter_frame = nullptr;
  mesh.run_until(290);
  EXPECT_EQ(mesh.count_entries_not_live(), 0);
  EXPECT_EQ(mesh.format_violations(), "");
}

INSTANTIATE_TEST_SUITE_P(Hosts, LargeRosterRepairTest, testing::Bool());

}  // namespace
}  // namespace ridgeline::harness
