#include <gtest/gtest.h>

#include <set>

#include "protocol/harness/test_mesh.hpp"
#include "protocol/harness/verified_clock.hpp"
#include "protocol/vacant_slot_sender.hpp"

namespace ridgeline::core {
namespace {

constexpr RadioId radio_count = 400;
constexpr IncidentTimeS boot_time_s = 1000;
constexpr IncidentTimeS last_known_time_s = 600;

/// Radio 0 of a roster in gossip mode. It booted without storage at `boot_time_s`.
class VacantSlotTest : public testing::Test {
 protected:
  /// A summary of the frames that the radio has sent in vacant slots.
  struct Traffic {
    std::set<RadioId> slot_owners;
    std::set<RadioId> queried_subjects;
    std::set<RadioId> answered_subjects;
    std::set<int> power_indices;
  };

  VacantSlotTest() {
    platform.set_listening(true);
    update_clock();
    harness::verify_and_reserve(state.clock, get_local_time_us());
    state.view.check_storage_age();
    state.backbone.set_suspended(true);
  }

  [[nodiscard]] IncidentTimeS get_time_s() const {
    return state.context.schedule.get_report_time_s(cycle);
  }
  [[nodiscard]] LocalTimeUs get_local_time_us() const {
    return (get_time_s() - boot_time_s) * microseconds_per_second;
  }
  void update_clock() {
    state.clock.update({.unix_time_s = harness::incident_start_unix_s + get_time_s(),
                        .local_time_us = get_local_time_us(),
                        .position = {},
                        .velocity = {}});
    state.budget.update_energy(get_local_time_us(), get_time_s());
  }
  /// Gives the subjects from 1 to `count` scattered positions, at most 6 s older than `time_s`.
  void hold_tracks(RadioId count, IncidentTimeS time_s) {
    for (RadioId subject = 1; subject <= count; ++subject) {
      const IncidentTimeS report_time_s = time_s - subject % 7;
      const auto column = static_cast<std::int16_t>(subject * 37 % 1000);
      state.table.merge_anchor(subject, {report_time_s, report_time_s, {column, 0}});
    }
  }
  void hear_neighbors(RadioId count) {
    for (RadioId neighbor = 1; neighbor <= count; ++neighbor) {
      state.neighborhood.record_uplink(neighbor, cycle, -60, {});
    }
  }
  void queue_all_replies(std::uint8_t power_index) {
    for (RadioId subject = 1; subject < radio_count; ++subject) {
      responder.queue_items(subject, anchor_bit, power_index);
    }
  }
  Traffic run_cycles(int count) {
    Traffic traffic;
    std::optional<Slot> slot;
    platform.on_transmit = [&](const Transmission&) {
      const int slot_ticks = state.gossip_access.get_slot(cycle, 1, 0).index;
      traffic.slot_owners.insert(state.gossip_access.find_owner(cycle, slot->index / slot_ticks));
      traffic.power_indices.insert(state.digest.header.power_index);
      for (const NeedEntry& need : state.digest.needs) {
        traffic.queried_subjects.insert(need.subject);
      }
      for (const AnchorEntry& anchor : state.digest.anchors) {
        traffic.answered_subjects.insert(anchor.subject);
      }
    };
    for (int index = 0; index < count; ++index) {
      ++cycle;
      update_clock();
      state.gossip.begin_now(cycle);
      state.neighborhood.start_cycle(cycle, true);
      sender.start_cycle(cycle);
      for (slot = sender.find_next_slot(cycle, 0); slot;
           slot = sender.find_next_slot(cycle, slot->start_us)) {
        sender.send(state.link.get_submit_time_us(*slot), *slot);
      }
    }
    platform.on_transmit = {};
    return traffic;
  }

  Cycle cycle = 210;
  Provisioning provisioning = harness::make_provisioning(radio_count);
  harness::MemoryPlatform platform{1};
  RadioState radio{provisioning, resolve_settings(provisioning, {}), platform};
  NodeState state{radio};
  CatchUp catch_up{state};
  Requester requester{state, catch_up};
  Responder responder{state};
  VacantSlotSender sender{state, catch_up, requester, responder};
};

TEST_F(VacantSlotTest, QueriesCoverAllSilentSubjectsAndUseOnlyTheirSlots) {
  constexpr RadioId live_count = 100;
  hold_tracks(radio_count - 1, last_known_time_s);
  hold_tracks(live_count, get_time_s());
  state.is_querying = true;
  const Traffic traffic = run_cycles(5);
  EXPECT_EQ(traffic.queried_subjects.size(), radio_count - 1 - live_count);
  ASSERT_FALSE(traffic.slot_owners.empty());
  EXPECT_GT(*traffic.slot_owners.begin(), live_count);
  EXPECT_EQ(traffic.power_indices, std::set{0});
}

TEST_F(VacantSlotTest, RadioWithCurrentStorageSendsNoQuery) {
  state.is_querying = true;
  state.view.mark_complete();
  EXPECT_TRUE(run_cycles(5).slot_owners.empty());
}

TEST_F(VacantSlotTest, NoSlotIsVacantDuringSweeps) {
  state.is_querying = true;
  state.backbone.set_suspended(false);
  EXPECT_TRUE(run_cycles(5).slot_owners.empty());
}

TEST_F(VacantSlotTest, NoSlotIsUsedWhileSilentSubjectsResumeReporting) {
  run_cycles(1);
  state.is_querying = true;
  hold_tracks(radio_count / 2, get_time_s());
  EXPECT_TRUE(run_cycles(4).slot_owners.empty());
  EXPECT_FALSE(run_cycles(4).slot_owners.empty());
}

TEST_F(VacantSlotTest, RestartedRadioWithManyNeighborsUsesOnlyLowPower) {
  hold_tracks(radio_count - 1, last_known_time_s);
  hear_neighbors(30);
  state.is_querying = true;
  queue_all_replies(0);
  sender.record_query(cycle, /*power_index=*/0);
  const Traffic traffic = run_cycles(3);
  EXPECT_FALSE(traffic.queried_subjects.empty());
  EXPECT_FALSE(traffic.power_indices.contains(0));
}

TEST_F(VacantSlotTest, RadioWithManyNeighborsRepliesAtFullPowerOnlyAfterSuchAQuery) {
  state.is_catching_up = false;
  hold_tracks(radio_count - 1, last_known_time_s);
  hear_neighbors(30);
  queue_all_replies(0);
  sender.record_query(cycle, /*power_index=*/1);
  EXPECT_TRUE(run_cycles(1).answered_subjects.empty());
  sender.record_query(cycle, /*power_index=*/0);
  EXPECT_FALSE(run_cycles(1).answered_subjects.empty());
}

TEST_F(VacantSlotTest, RepliesCarryTheWholeRosterWithinTwoCyclesOfAQuery) {
  hold_tracks(radio_count - 1, last_known_time_s);
  queue_all_replies(0);
  EXPECT_TRUE(run_cycles(2).answered_subjects.empty());
  sender.record_query(cycle, /*power_index=*/0);
  EXPECT_EQ(run_cycles(2).answered_subjects.size(), radio_count - 1);
}

TEST_F(VacantSlotTest, UncheckedStorageDoesNotConfirmTheSameTrackUnderOverload) {
  constexpr RadioId subject = 7;
  hold_tracks(subject, last_known_time_s);
  state.gossip.request_level(cycle, 2);
  state.neighborhood.start_cycle(cycle, true);
  // Cycles without a neighbor count as unanswered queries.
  for (int count = 0; count < 6; ++count) {
    catch_up.start_cycle(get_local_time_us());
  }
  const NeedEntry older_need{subject, NeedKind::last_known, 0, last_known_time_s - 15};
  const NeedEntry matching_need{subject, NeedKind::last_known, 0, last_known_time_s - 1};
  EXPECT_EQ(catch_up.find_answer(matching_need, cycle), anchor_bit);
  state.neighborhood.record_backlog(cycle);
  EXPECT_EQ(catch_up.find_answer(older_need, cycle), anchor_bit);
  EXPECT_EQ(catch_up.find_answer(matching_need, cycle), 0);
  catch_up.record_match(subject, /*sender=*/1);
  EXPECT_EQ(catch_up.find_answer(matching_need, cycle), anchor_bit);
}

TEST_F(VacantSlotTest, ReportWithoutABaseBlocksARepliedTrackUntilItIsConfirmed) {
  constexpr RadioId subject = 7;
  hold_tracks(subject, last_known_time_s);
  catch_up.record_news(subject, /*is_replied_anchor=*/true);
  state.gossip.request_level(cycle, 2);
  state.neighborhood.start_cycle(cycle, true);
  hear_neighbors(1);
  state.digest.needs.append({subject, NeedKind::last_known, 0, last_known_time_s});
  for (int count = 0; count < 6; ++count) {
    catch_up.record_uplink(1, /*margin_db=*/20);
    catch_up.record_query(/*is_near=*/true);
    catch_up.start_cycle(get_local_time_us());
  }
  state.table.merge_step(subject, get_time_s(), {});
  catch_up.update_view(117 * microseconds_per_second);
  EXPECT_FALSE(state.view.is_recovered(subject));
  catch_up.record_match(subject, /*sender=*/1);
  catch_up.update_view(118 * microseconds_per_second);
  EXPECT_TRUE(state.view.is_recovered(subject));
}

}  // namespace
}  // namespace ridgeline::core
