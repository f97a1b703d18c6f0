// Teams in a running mesh: deputies, takeover, merging components and a sole bridge.
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "protocol/harness/frame_codec.hpp"
#include "protocol/mesh_test.hpp"

namespace ridgeline::harness {
namespace {

using core::Cycle;
using core::DigestKind;

/// Crews in a line, in which only adjacent crews hear each other. The parameters are the seed,
/// and whether the radios have listen-before-talk and a transmit lead.
class TeamTest : public testing::TestWithParam<std::tuple<std::uint64_t, bool>> {
 protected:
  static constexpr int crew_count = 5;
  static constexpr int crew_size = 5;
  static constexpr double crew_spacing_m = 1400;
  static constexpr int middle_crew = crew_count / 2;
  /// By this time the election has ended.
  static constexpr double settled_s = 600;

  void SetUp() override {
    for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
      const Vector2 start_m{get_crew(radio) * crew_spacing_m, radio % crew_size * 20.0};
      mesh.get_radio(radio).track = make_patrol_track(start_m, 2000);
    }
  }
  void TearDown() override { EXPECT_EQ(mesh.format_violations(), ""); }

  static int get_crew(RadioId radio) { return radio / crew_size; }

  /// Runs `cycle_count` whole cycles, and returns the sweep frames that were sent in them.
  std::vector<RelayFrame> run_cycles(int cycle_count) {
    const std::size_t first_index = mesh.get_frames().size();
    mesh.run_until(mesh.get_time_s() + cycle_count * codec.get_schedule().get_cycle_s());
    std::vector<RelayFrame> frames;
    for (const AirFrame& frame : std::span(mesh.get_frames()).subspan(first_index)) {
      if (const auto opened = codec.open_relay_frame(frame); opened && opened->header.is_sweep()) {
        frames.push_back(*opened);
      }
    }
    return frames;
  }

  /// Returns the relays in the order of their spread frames in the next cycle, the root first.
  std::vector<RadioId> list_relays_by_rank() {
    std::vector<RadioId> relays;
    for (const RelayFrame& frame : run_cycles(1)) {
      if (frame.header.kind == DigestKind::spread) {
        relays.push_back(frame.get_relay());
      }
    }
    return relays;
  }

  /// Drops each frame of `kind` for the receivers that `is_affected` selects.
  void drop_frames(DigestKind kind, const std::function<bool(RadioId)>& is_affected) {
    mesh.filter_frame = [this, kind, is_affected](const AirFrame& frame, RadioId receiver) {
      return !frame.is_relayed || !is_affected(receiver) ||
             codec.open_relay_frame(frame).value_or(RelayFrame{}).header.kind != kind;
    };
  }

  /// Runs one cycle, and returns the senders of the spread frames of the team of `relay`.
  std::vector<RadioId> list_spread_senders(RadioId relay) {
    std::vector<RadioId> senders;
    for (const RelayFrame& frame : run_cycles(1)) {
      if (frame.header.kind == DigestKind::spread && frame.get_relay() == relay) {
        senders.push_back(frame.sender);
      }
    }
    return senders;
  }

  void expect_all_live_until(double end_s) {
    int entry_count = 0;
    mesh.run_until(end_s, [&] { entry_count += mesh.count_entries_not_live(); });
    EXPECT_EQ(entry_count, 0) << "entry-seconds that were not live before time_s=" << end_s;
  }

  /// Requires that the relays follow one plan: one root, one hash, and one frame per team and
  /// sweep.
  void expect_one_plan() {
    const std::vector<RelayFrame> frames = run_cycles(1);
    std::map<DigestKind, std::set<RadioId>> relays;
    std::set<std::uint16_t> hashes;
    for (const RelayFrame& frame : frames) {
      EXPECT_TRUE(relays[frame.header.kind].insert(frame.get_relay()).second);
      if (frame.header.has_hash()) {
        hashes.insert(frame.header.backbone_hash);
      }
    }
    EXPECT_EQ(hashes.size(), 1U);
    EXPECT_EQ(relays[DigestKind::gather].size() + 1, relays[DigestKind::spread].size());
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
  FrameCodec codec{provisioning};
};

TEST_P(TeamTest, DeputiesAreSilentWhileNoFrameIsLost) {
  mesh.run_until(settled_s);
  expect_one_plan();
  const std::vector<RelayFrame> frames = run_cycles(30);
  EXPECT_GE(frames.size(), 30U * 5);
  for (const RelayFrame& frame : frames) {
    ASSERT_EQ(frame.header.principal, std::nullopt) << "cycle=" << frame.slot.cycle;
    ASSERT_EQ(frame.slot.turn, 0) << "cycle=" << frame.slot.cycle;
  }
}

TEST_P(TeamTest, OneDeputySendsWhenItsRelayMissesTheSpreadFrame) {
  mesh.run_until(settled_s);
  const RadioId relay = list_relays_by_rank().at(1);
  drop_frames(DigestKind::spread, [&](RadioId receiver) { return receiver == relay; });
  const std::vector<RadioId> senders = list_spread_senders(relay);
  ASSERT_EQ(senders.size(), 1U);
  EXPECT_NE(senders[0], relay);
  EXPECT_EQ(get_crew(senders[0]), get_crew(relay));
  mesh.filter_frame = nullptr;
  EXPECT_EQ(list_spread_senders(relay), std::vector{relay});
}

TEST_P(TeamTest, OneDeputySendsWhenTheRootMissesTheGatherFrames) {
  mesh.run_until(settled_s);
  const RadioId root = list_relays_by_rank().at(0);
  drop_frames(DigestKind::gather, [&](RadioId receiver) { return receiver == root; });
  const std::vector<RadioId> senders = list_spread_senders(root);
  ASSERT_EQ(senders.size(), 1U);
  EXPECT_NE(senders[0], root);
}

TEST_P(TeamTest, CarrierAloneSilencesTheDeputies) {
  mesh.run_until(settled_s);
  const RadioId root = list_relays_by_rank().at(0);
  drop_frames(DigestKind::spread, [](RadioId /*receiver*/) { return true; });
  EXPECT_EQ(list_spread_senders(root), std::vector{root});
}

TEST_P(TeamTest, RelaySendsLastWhenTheWholeTeamMissesItsInput) {
  mesh.run_until(settled_s);
  const RadioId root = list_relays_by_rank().at(0);
  drop_frames(DigestKind::gather, [](RadioId /*receiver*/) { return true; });
  EXPECT_EQ(list_spread_senders(root), std::vector{root});
}

TEST_P(TeamTest, FirstDeputyAloneReplacesADeadRelay) {
  mesh.run_until(settled_s);
  const RadioId root = list_relays_by_rank().at(0);
  std::vector<RadioId> deputies;
  for (const RelayFrame& frame : run_cycles(30)) {
    if (frame.sender == root && frame.header.status) {
      deputies.assign(frame.header.status->deputies.begin(), frame.header.status->deputies.end());
    }
  }
  ASSERT_GE(deputies.size(), 2U);
  mesh.crash_radio(root);
  // Four cycles of silence, and at most one more because adjacent teams use alternate cycles.
  run_cycles(5);
  EXPECT_TRUE(mesh.get_radio(deputies[0]).node->is_relay());
  run_cycles(4);
  for (const RadioId deputy : std::span(deputies).subspan(1)) {
    EXPECT_FALSE(mesh.get_radio(deputy).node->is_relay()) << "deputy=" << deputy;
  }
}

TEST_P(TeamTest, NoEntryGoesStaleWhenRelaysDieOneAfterAnother) {
  mesh.run_until(settled_s);
  for (const std::size_t rank : {0, 1, 0, 2}) {
    const RadioId relay = list_relays_by_rank().at(rank);
    mesh.crash_radio(relay);
    expect_all_live_until(mesh.get_time_s() + 200);
    const std::vector<RadioId> relays = list_relays_by_rank();
    EXPECT_EQ(std::ranges::count(relays, relay), 0) << "relay=" << relay;
    expect_one_plan();
  }
}

TEST_P(TeamTest, RelayThatRestartsWithoutItsClaimIsReplaced) {
  mesh.run_until(settled_s);
  const RadioId root = list_relays_by_rank().at(0);
  mesh.crash_radio(root);
  mesh.boot_radio(root, Bytes{});
  mesh.run_until(mesh.get_time_s() + 120, [&] {
    ASSERT_EQ(mesh.get_entry(0, mesh.get_radio_count() - 1).status, EntryStatus::live);
  });
  expect_all_live_until(mesh.get_time_s() + 80);
  expect_one_plan();
}

TEST_P(TeamTest, TwoComponentsMergeIntoOnePlan) {
  isolate_middle_crew(true);
  mesh.run_until(settled_s);
  ASSERT_EQ(mesh.get_entry(0, mesh.get_radio_count() - 1).status, EntryStatus::unknown);
  isolate_middle_crew(false);
  mesh.run_until(settled_s + 120);
  expect_all_live_until(settled_s + 400);
  expect_one_plan();
}

TEST_P(TeamTest, PartitionedMeshMergesAgain) {
  mesh.run_until(settled_s);
  isolate_middle_crew(true);
  mesh.run_until(settled_s + 100);
  ASSERT_EQ(mesh.get_entry(0, mesh.get_radio_count() - 1).status, EntryStatus::stale);
  isolate_middle_crew(false);
  mesh.run_until(settled_s + 220);
  expect_all_live_until(settled_s + 500);
  expect_one_plan();
}

TEST_P(TeamTest, SoleBridgeBecomesAndStaysARelayUnderLoss) {
  constexpr RadioId bridge = middle_crew * crew_size;
  mesh.loss = 0.15;
  mesh.run_until(0);
  for (RadioId radio = bridge + 1; get_crew(radio) == middle_crew; ++radio) {
    mesh.crash_radio(radio);
  }
  mesh.run_until(warm_up_s);
  int entry_count = 0;
  constexpr int duration_s = 1200;
  mesh.run_until(warm_up_s + duration_s, [&] {
    entry_count += mesh.count_entries_not_live();
    ASSERT_TRUE(mesh.get_radio(bridge).node->is_relay()) << "time_s=" << mesh.get_time_s();
  });
  constexpr int running_count = (crew_count - 1) * crew_size + 1;
  EXPECT_LE(entry_count, 0.005 * running_count * (running_count - 1) * duration_s);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TeamTest,
                         testing::Combine(testing::Values(1, 2, 3), testing::Bool()));

}  // namespace
}  // namespace ridgeline::harness
