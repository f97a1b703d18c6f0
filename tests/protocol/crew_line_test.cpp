// Crews in a line: deaf and dead forwarders, merging components and a sole bridge.
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <tuple>

#include "protocol/mesh_test.hpp"

namespace ridgeline::harness {
namespace {

/// Crews in a line, in which only adjacent crews hear each other. The parameters are the seed,
/// and whether the radios have listen-before-talk and a transmit lead.
class CrewLineTest : public testing::TestWithParam<std::tuple<std::uint64_t, bool>> {
 protected:
  static constexpr int crew_count = 5;
  static constexpr int crew_size = 5;
  static constexpr double crew_spacing_m = 1400;
  static constexpr int middle_crew = crew_count / 2;
  static constexpr double settled_s = 600;

  void SetUp() override {
    for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
      const Vector2 start_m{get_crew(radio) * crew_spacing_m, radio % crew_size * 20.0};
      mesh.get_radio(radio).track = make_patrol_track(start_m, 2000);
    }
  }
  void TearDown() override { EXPECT_EQ(mesh.format_violations(), ""); }

  static int get_crew(RadioId radio) { return radio / crew_size; }

  /// Returns the running member of `crew` that has forwarded the most bytes.
  RadioId find_busiest_member(int crew) {
    std::vector<std::size_t> sizes(mesh.get_radio_count());
    for (const AirFrame& frame : mesh.get_frames()) {
      const bool is_counted =
          frame.is_relayed && get_crew(frame.sender) == crew && mesh.get_radio(frame.sender).node;
      sizes[frame.sender] += is_counted ? frame.payload.size() : 0;
    }
    return static_cast<RadioId>(std::ranges::max_element(sizes) - sizes.begin());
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

TEST_P(CrewLineTest, TotalAndLargestAirtimeStayLowWithoutLoss) {
  constexpr double duration_s = 150;
  mesh.run_until(settled_s);
  const std::size_t first_index = mesh.get_frames().size();
  expect_all_live_until(settled_s + duration_s);
  std::vector<double> shares(mesh.get_radio_count());
  for (const AirFrame& frame : std::span(mesh.get_frames()).subspan(first_index)) {
    shares[frame.sender] += static_cast<double>(frame.end_us - frame.start_us) / 1e6 / duration_s;
  }
  EXPECT_LE(std::reduce(shares.begin(), shares.end()), 0.042);
  EXPECT_LE(std::ranges::max(shares), 0.0038);
}

TEST_P(CrewLineTest, CrewmatesReplaceAForwarderThatMissesAllForwardedFrames) {
  mesh.run_until(settled_s);
  for (const int crew : {middle_crew, middle_crew - 1}) {
    const RadioId deaf_radio = find_busiest_member(crew);
    mesh.get_radio(deaf_radio).is_view_checked = false;
    mesh.filter_frame = [=](const AirFrame& frame, RadioId receiver) {
      return receiver != deaf_radio || !frame.is_relayed;
    };
    const RadioId last_radio = mesh.get_radio_count() - 1;
    mesh.run_until(mesh.get_time_s() + 150, [&] {
      ASSERT_EQ(mesh.get_entry(0, last_radio).status, EntryStatus::live);
      ASSERT_EQ(mesh.get_entry(last_radio, 0).status, EntryStatus::live);
    });
  }
}

TEST_P(CrewLineTest, NoEntryGoesStaleWhenAllForwardedFramesOf5SecondsAreLost) {
  mesh.run_until(settled_s);
  mesh.filter_frame = [this](const AirFrame& frame, RadioId /*receiver*/) {
    return !frame.is_relayed || mesh.get_time_s() > settled_s + 5;
  };
  expect_all_live_until(settled_s + 120);
}

TEST_P(CrewLineTest, NoEntryGoesStaleWhenForwardersDieOneAfterAnother) {
  mesh.run_until(settled_s);
  for (const int crew : {middle_crew, middle_crew - 1, middle_crew, middle_crew + 1}) {
    mesh.crash_radio(find_busiest_member(crew));
    expect_all_live_until(mesh.get_time_s() + 200);
  }
}

TEST_P(CrewLineTest, ForwarderThatRestartsWithEmptyStorageIsReplaced) {
  mesh.run_until(settled_s);
  const RadioId forwarder = find_busiest_member(middle_crew);
  mesh.crash_radio(forwarder);
  mesh.boot_radio(forwarder, Bytes{});
  mesh.run_until(mesh.get_time_s() + 120, [&] {
    ASSERT_EQ(mesh.get_entry(0, mesh.get_radio_count() - 1).status, EntryStatus::live);
  });
  expect_all_live_until(mesh.get_time_s() + 80);
}

TEST_P(CrewLineTest, TwoComponentsMerge) {
  isolate_middle_crew(true);
  mesh.run_until(settled_s);
  ASSERT_EQ(mesh.get_entry(0, mesh.get_radio_count() - 1).status, EntryStatus::unknown);
  isolate_middle_crew(false);
  mesh.run_until(settled_s + 120);
  expect_all_live_until(settled_s + 400);
}

TEST_P(CrewLineTest, PartitionedMeshMergesAgain) {
  mesh.run_until(settled_s);
  isolate_middle_crew(true);
  mesh.run_until(settled_s + 100);
  ASSERT_EQ(mesh.get_entry(0, mesh.get_radio_count() - 1).status, EntryStatus::stale);
  isolate_middle_crew(false);
  mesh.run_until(settled_s + 220);
  expect_all_live_until(settled_s + 500);
}

TEST_P(CrewLineTest, SoleBridgeKeepsEntriesLiveUnderLoss) {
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

INSTANTIATE_TEST_SUITE_P(Seeds, CrewLineTest,
                         testing::Combine(testing::Values(1, 2, 3), testing::Bool()));

}  // namespace
}  // namespace ridgeline::harness
