// A chain of crews: failing relays, merging components and a sole bridge.
#include <gtest/gtest.h>

#include <algorithm>
#include <tuple>

#include "protocol/mesh_test.hpp"

namespace ridgeline::harness {
namespace {

/// Crews in a line, in which only adjacent crews hear each other. The parameters are the seed,
/// and whether the radios have listen-before-talk and a transmit lead.
class CrewChainTest : public testing::TestWithParam<std::tuple<std::uint64_t, bool>> {
 protected:
  static constexpr int crew_count = 5;
  static constexpr int crew_size = 5;
  static constexpr double crew_spacing_m = 1400;
  static constexpr int middle_crew = crew_count / 2;
  /// By this time the traffic of the start has ended.
  static constexpr double settled_s = 600;

  void SetUp() override {
    for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
      const Vector2 start_m{get_crew(radio) * crew_spacing_m, radio % crew_size * 20.0};
      mesh.get_radio(radio).track = make_patrol_track(start_m, 2000);
    }
  }
  void TearDown() override { EXPECT_EQ(mesh.format_violations(), ""); }

  static int get_crew(RadioId radio) { return radio / crew_size; }

  /// Returns the running radios by their number of relay frames in the last 120 s, descending.
  std::vector<RadioId> list_relays_by_rank() {
    std::vector<int> frame_counts(mesh.get_radio_count());
    for (const AirFrame& frame : mesh.get_frames()) {
      const bool is_recent = frame.start_us > mesh.get_time_us() - 120 * microseconds_per_second;
      frame_counts[frame.sender] += frame.is_relayed && is_recent ? 1 : 0;
    }
    std::vector<RadioId> radios;
    for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
      if (mesh.get_radio(radio).node) {
        radios.push_back(radio);
      }
    }
    std::ranges::sort(radios, {},
                      [&](RadioId radio) { return std::tuple(-frame_counts[radio], radio); });
    return radios;
  }

  void expect_all_live_until(double end_s) {
    int entry_count = 0;
    mesh.run_until(end_s, [&] { entry_count += mesh.count_entries_not_live(); });
    EXPECT_EQ(entry_count, 0) << "entry-seconds that were not live before time_s=" << end_s;
  }

  void isolate_middle_crew(bool is_isolated, int first_member = 0) {
    for (int member = first_member; member < crew_size; ++member) {
      mesh.get_radio(middle_crew * crew_size + member).is_isolated = is_isolated;
    }
  }

  const Provisioning provisioning =
      std::get<1>(GetParam()) ? make_listen_before_talk_provisioning(crew_count * crew_size)
                              : make_provisioning(crew_count * crew_size);
  TestMesh mesh{provisioning, 0, std::get<0>(GetParam())};
};

TEST_P(CrewChainTest, NoEntryGoesStaleWhenRelaysDieOneAfterAnother) {
  mesh.run_until(settled_s);
  for (const std::size_t rank : {0, 1, 0, 2}) {
    const RadioId relay = list_relays_by_rank().at(rank);
    mesh.crash_radio(relay);
    expect_all_live_until(mesh.get_time_s() + 200);
  }
}

TEST_P(CrewChainTest, ChainStaysLiveWhenARelayRestartsWithoutStorage) {
  mesh.run_until(settled_s);
  const RadioId root = list_relays_by_rank().at(0);
  mesh.crash_radio(root);
  mesh.boot_radio(root, Bytes{});
  mesh.run_until(mesh.get_time_s() + 120, [&] {
    ASSERT_EQ(mesh.get_entry(0, mesh.get_radio_count() - 1).status, EntryStatus::live);
  });
  expect_all_live_until(mesh.get_time_s() + 80);
}

TEST_P(CrewChainTest, TwoComponentsMerge) {
  isolate_middle_crew(true);
  mesh.run_until(settled_s);
  ASSERT_EQ(mesh.get_entry(0, mesh.get_radio_count() - 1).status, EntryStatus::unknown);
  isolate_middle_crew(false);
  mesh.run_until(settled_s + 120);
  expect_all_live_until(settled_s + 400);
}

TEST_P(CrewChainTest, PartitionedMeshMergesAgain) {
  mesh.run_until(settled_s);
  isolate_middle_crew(true);
  mesh.run_until(settled_s + 100);
  ASSERT_EQ(mesh.get_entry(0, mesh.get_radio_count() - 1).status, EntryStatus::stale);
  isolate_middle_crew(false);
  mesh.run_until(settled_s + 220);
  expect_all_live_until(settled_s + 500);
}

TEST_P(CrewChainTest, SoleBridgeKeepsTheChainLiveUnderLoss) {
  constexpr RadioId bridge = middle_crew * crew_size;
  mesh.loss = 0.15;
  mesh.run_until(0);
  for (RadioId radio = bridge + 1; get_crew(radio) == middle_crew; ++radio) {
    mesh.crash_radio(radio);
  }
  mesh.run_until(warm_up_s);
  int entry_count = 0;
  constexpr int duration_s = 1200;
  mesh.run_until(warm_up_s + duration_s, [&] { entry_count += mesh.count_entries_not_live(); });
  constexpr int running_count = (crew_count - 1) * crew_size + 1;
  EXPECT_LE(entry_count, 0.005 * running_count * (running_count - 1) * duration_s);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CrewChainTest,
                         testing::Combine(testing::Values(1, 2, 3), testing::Bool()));

}  // namespace
}  // namespace ridgeline::harness
