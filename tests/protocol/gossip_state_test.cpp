#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "protocol/fringe_needs.hpp"
#include "protocol/generators.hpp"
#include "protocol/gossip_control.hpp"
#include "protocol/gossip_frame.hpp"
#include "protocol/gossip_reporter.hpp"
#include "protocol/harness/test_mesh.hpp"
#include "protocol/uplink_codec.hpp"

namespace ridgeline::core {
namespace {

using harness::draw_flag;
using harness::draw_integer;

constexpr RadioId radio_count = 400;
constexpr IncidentTimeS round_s = 15;

/// Radio 0 of a roster in gossip mode. It booted at time 0, and reports in `cycle`, at `now_s`.
class GossipStateTest : public testing::Test {
 protected:
  static constexpr Cycle cycle = 300;
  static constexpr IncidentTimeS now_s = 1500;

  GossipStateTest() {
    state.clock.update({.unix_time_s = harness::incident_start_unix_s + 1,
                        .local_time_us = microseconds_per_second,
                        .position = {},
                        .velocity = {}});
    state.clock.verify(microseconds_per_second, 0);
    state.is_catching_up = false;
    state.gossip.begin_now(cycle);
  }

  /// Gives the subjects from 1 to `count` a report of `time_s`.
  void hold_tracks(RadioId count, IncidentTimeS time_s) {
    for (RadioId subject = 1; subject <= count; ++subject) {
      state.table.merge_anchor(subject, {time_s, time_s});
    }
  }
  /// Runs ten cycles with a backlog, in which `count` subjects have reports of `age_s`. Returns the
  /// congestion level.
  int run_backlog(RadioId count, IncidentTimeS age_s) {
    GossipControl control(state);
    for (Cycle index = cycle; index < cycle + 10; ++index) {
      hold_tracks(count, state.context.schedule.get_report_time_s(index) - age_s);
      state.neighborhood.start_cycle(index, true);
      state.neighborhood.record_backlog(index);
      control.start_cycle(index);
    }
    return state.gossip.get_level(cycle + 10);
  }
  /// Call after `GossipControl::start_cycle`. True if the radio would send in a reused slot.
  bool sends_in_reused_slot() {
    const GossipAccess& access = state.gossip_access;
    for (int index = 0; index < access.get_slot_count(); ++index) {
      if (const Slot slot = access.get_slot(cycle, index, 1); access.is_reused(slot)) {
        return prepare_gossip_frame(state, slot, false);
      }
    }
    ADD_FAILURE() << "no slot is reused in cycle=" << cycle;
    return false;
  }
  /// Starts `cycle`, and receives the anchors of 100 subjects from a distant sender.
  void receive_distant_anchors() {
    GossipControl(state).start_cycle(cycle);
    hold_tracks(100, now_s);
    state.start_digest(cycle);
    for (RadioId subject = 1; subject <= 100; ++subject) {
      state.digest.anchors.append({subject, state.table[subject].track});
    }
    state.gossip_queue.record_digest(state.digest, cycle, Overlap::medium);
  }
  ReportInput adapt_input(IncidentTimeS time_s, MotionClass motion) {
    ReportInput input{{.time_s = time_s, .position = {}, .motion = motion, .velocity = {}}};
    reporter.adapt_input(time_s / state.context.schedule.get_cycle_s(), input);
    return input;
  }

  Provisioning provisioning = harness::make_provisioning(radio_count);
  harness::MemoryPlatform platform{1};
  RadioState radio{provisioning, resolve_settings(provisioning, {}), platform};
  NodeState state{radio};
  GossipReporter reporter{state};
};

TEST_F(GossipStateTest, BacklogWithLateEntriesRaisesTheLevel) {
  EXPECT_GT(run_backlog(radio_count / 2, 50), 0);
}

TEST_F(GossipStateTest, RadiosThatAreSwitchedOffDoNotRaiseTheLevel) {
  EXPECT_EQ(run_backlog(radio_count / 2, 10), 0);
}

TEST_F(GossipStateTest, NeedForARenewalGetsAReusedSlotOnlyDuringTheRebuild) {
  state.table.merge_anchor(1, {now_s - 6 * round_s, now_s});
  GossipControl(state).start_cycle(cycle);
  state.gossip_queue.record_need(1, now_s - 4 * round_s, cycle);
  EXPECT_FALSE(sends_in_reused_slot());
  state.is_querying = true;
  EXPECT_TRUE(sends_in_reused_slot());
}

TEST_F(GossipStateTest, NeedForAnAnchorGetsAReusedSlotAfterTheRebuild) {
  hold_tracks(1, now_s);
  GossipControl(state).start_cycle(cycle);
  state.gossip_queue.record_need(1, no_time, cycle);
  EXPECT_TRUE(sends_in_reused_slot());
}

TEST_F(GossipStateTest, RadioWithoutANearNeighborForwardsAnchorsWithoutANeedDuringTheRebuild) {
  state.is_catching_up = true;
  receive_distant_anchors();
  EXPECT_TRUE(sends_in_reused_slot());
}

TEST_F(GossipStateTest, RadioWithANearNeighborWaitsForANeed) {
  state.is_catching_up = true;
  state.neighborhood.record_uplink(1, cycle, -50, {});
  receive_distant_anchors();
  EXPECT_FALSE(sends_in_reused_slot());
}

TEST_F(GossipStateTest, RadioWithoutANearNeighborWaitsForANeedAfterTheRebuild) {
  receive_distant_anchors();
  EXPECT_FALSE(sends_in_reused_slot());
}

TEST_F(GossipStateTest, ConfirmationIsARenewalBackToTheFix) {
  const Track own_track{now_s - 3 * round_s, now_s - round_s};
  const std::optional<Uplink> report =
      reporter.make_report(cycle, own_track, adapt_input(now_s, foot_motion), {}, true);
  ASSERT_TRUE(report && report->renewal);
  EXPECT_EQ(report->renewal->base_time_s, own_track.fix_time_s);
  EXPECT_EQ(report->renewal->confirmed_time_s, now_s);
}

TEST_F(GossipStateTest, BacklogDuringTheCatchUpWidensTheBoundForOneRound) {
  state.neighborhood.start_cycle(cycle, true);
  state.neighborhood.record_backlog(cycle);
  EXPECT_EQ(adapt_input(now_s, foot_motion).congestion_level, 0);
  state.is_catching_up = true;
  EXPECT_EQ(adapt_input(now_s, foot_motion).congestion_level, GossipMode::max_level);
  state.neighborhood.start_cycle(cycle + 6, true);
  EXPECT_EQ(adapt_input(now_s + 2 * round_s, foot_motion).congestion_level, 0);
}

TEST_F(GossipStateTest, RadioClaimsToBeAboardAfterAlightingOnlyUnderCongestion) {
  Track own_track{now_s, now_s};
  own_track.motion = speed_limit_motion;
  state.table.merge_anchor(0, own_track);
  adapt_input(now_s, speed_limit_motion);
  EXPECT_EQ(adapt_input(now_s + round_s, foot_motion).observation.motion, foot_motion);
  state.gossip.request_level(cycle, GossipMode::max_level);
  EXPECT_EQ(adapt_input(now_s + round_s, foot_motion).observation.motion, speed_limit_motion);
  state.gossip.request_level(cycle + 24, GossipMode::max_level);
  EXPECT_EQ(adapt_input(now_s + 8 * round_s, foot_motion).observation.motion, foot_motion);
}

RC_GTEST_FIXTURE_PROP(GossipStateTest, EveryReportWithin40KilometersFitsIntoItsUplink, ()) {
  constexpr int limit_cm = 2'800'000;
  const Position position{draw_integer(-limit_cm, limit_cm), draw_integer(-limit_cm, limit_cm)};
  ReportInput input =
      adapt_input(now_s, static_cast<MotionClass>(draw_integer(0, speed_limit_motion)));
  input.observation.position = position;
  input.congestion_level = draw_integer(0, GossipMode::max_level);
  const Position base_position{position.east_cm + draw_integer(-50'000, 50'000), position.north_cm};
  const Track own_track =
      draw_flag() ? Track{} : Track{0, now_s - round_s, find_nearest_cell(base_position)};
  const NeighborStatus status{.relay_count = static_cast<std::uint8_t>(draw_integer(0, 3)),
                              .is_relay = draw_flag(),
                              .is_catching_up = draw_flag(),
                              .has_heard_volunteer = draw_flag()};
  std::optional<Uplink> report = reporter.make_report(cycle, own_track, input, status, draw_flag());
  RC_ASSERT(report.has_value());
  report->status = status;
  Body body;
  RC_ASSERT(encode_uplink(state.context.schedule, cycle, *report, body.buffer, body.purpose_bytes) +
                tag_bytes <=
            static_cast<std::size_t>(state.context.settings.uplink_bytes));
}

TEST_F(GossipStateTest, OnlyASparseRadioThatLacksManySubjectsListsAllItsNeeds) {
  hold_tracks(radio_count - 1, now_s - 90);
  hold_tracks(300, now_s);
  EXPECT_FALSE(list_fringe_needs(state, cycle));

  Track own_track{now_s, now_s};
  own_track.attributes.sparseness = 2;
  state.table.merge_anchor(0, own_track);
  ASSERT_TRUE(list_fringe_needs(state, cycle));
  EXPECT_EQ(state.digest.needs.size(), radio_count - 301U);
  EXPECT_TRUE(is_fringe_frame(state, 0));

  hold_tracks(radio_count - 10, now_s);
  EXPECT_FALSE(list_fringe_needs(state, cycle));
}

}  // namespace
}  // namespace ridgeline::core
