#include "protocol/dissemination/medium_access.hpp"
#include <algorithm>
#include "protocol/flood/component_fixture.hpp"

namespace ridgeline::core {
namespace {

class MediumAccessTest : public FloodComponentTest {
 protected:
  /// Returns the slots of `cycle` in which `radio` has `turn`, if it hears the relay `adjacent` with `links`.
  std::vector<Slot> list_slots(RadioId radio, std::optional<RadioId> adjacent = {},
                               const RelayLinks& links = {}, int turn = 0) {
    Context radio_context = context;
    radio_context.provisioning.radio_id = radio;
    NeighborTable radio_neighbors(schedule);
    radio_neighbors.start_cycle(cycle);
    radio_neighbors.record_uplink(listener, 10, {});
    if (adjacent) {
      FloodHeader header;
      header.links = links;
      radio_neighbors.record_frame(*adjacent, 10, header, 0);
    }
    MediumAccess access(radio_context, table, radio_neighbors);
    std::vector<Slot> slots;
    access.plan_cycle(cycle);
    while (const std::optional<Slot> slot = access.find_slot()) {
      if (slot->turn == turn) {
 slots.push_back(*slot);
}
      access.advance_slot();
    }
    return slots;
  }
  void store_position(RadioId radio, std::int16_t column, bool has_relay_role) {
    Track track = make_anchor(radio);
    track.cell.column = column;
    track.attributes.sparseness = has_relay_role ? 1 : 0;
    table.merge_anchor(radio, track);
  }

  static constexpr RadioId listener = 99;
};

bool has_overlap(const std::vector<Slot>& first, const std::vector<Slot>& second) {
  return std::ranges::find_first_of(first, second, [](const Slot& left, const Slot& right) {
           return left.start_us < right.start_us + right.length_us &&
                  right.start_us < left.start_us + left.length_us;
         }) != first.end();
}

TEST_F(MediumAccessTest, RivalsWithinTwoHopsNeverShareASlotAndGetEqualShares) {
  std::array<double, 3> slot_counts{};
  for (; cycle < 400; ++cycle) {
    const std::array slots = {list_slots(1, 2, make_links({1, 3})),
                              list_slots(2, 1, make_links({2, 3})),
                              list_slots(3, 2, make_links({1, 3}))};
    for (std::size_t index = 0; index < slots.size(); ++index) {
      ASSERT_FALSE(has_overlap(slots[index], slots[(index + 1) % 3])) << "cycle=" << cycle;
      slot_counts[index] += static_cast<double>(slots[index].size());
    }
    ASSERT_EQ(slots[0].size() + slots[1].size() + slots[2].size(), list_slots(1).size());
  }
  EXPECT_GT(std::ranges::min(slot_counts), 0.9 * std::ranges::max(slot_counts));
}

TEST_F(MediumAccessTest, RelaysOnTheMapAreRivalsOnlyWithinRange) {
  store_position(1, 0, true);
  store_position(3, 3000, true);
  store_position(4, 100, true);
  store_position(listener, 100, false);
  store_position(5, 0, true);
  EXPECT_FALSE(has_overlap(list_slots(1, 4), list_slots(5, 4)));
  EXPECT_TRUE(has_overlap(list_slots(1, 4), list_slots(3)));
}

TEST_F(MediumAccessTest, SlotsStayInsideTheRelayPhase) {
  const std::vector<Slot> slots = list_slots(1);
  ASSERT_FALSE(slots.empty());
  for (const Slot& slot : slots) {
    EXPECT_GE(slot.start_us, schedule.get_slot(cycle, SlotKind::relay, 0).start_us);
    EXPECT_LE(slot.start_us + slot.length_us,
              schedule.get_slot(cycle + 1, SlotKind::uplink, 0).start_us);
  }
}

TEST_F(MediumAccessTest, ChannelIsCrowdedWithMoreRivalsThanSlots) {
  MediumAccess access(context, table, neighbors);
  EXPECT_FALSE(access.find_slot());
  access.plan_cycle(cycle);
  EXPECT_FALSE(access.is_crowded());
  for (RadioId radio = 0; radio < radio_count; ++radio) {
    store_position(radio, 0, true);
  }
  access.plan_cycle(cycle);
  EXPECT_TRUE(access.is_crowded());
}

// With short frames, invitations once continued under overload until every radio was a relay.
TEST_F(MediumAccessTest, ShortFramesDoNotRaiseTheRivalCountAtWhichTheChannelIsCrowded) {
  Context short_frame_context = context;
  short_frame_context.provisioning.radio.max_payload_bytes = 32;
  MediumAccess access(context, table, neighbors);
  MediumAccess short_frame_access(short_frame_context, table, neighbors);
  for (RadioId radio = 0; radio < radio_count; ++radio) {
    store_position(radio, 0, true);
    access.plan_cycle(cycle);
    short_frame_access.plan_cycle(cycle);
    ASSERT_EQ(short_frame_access.is_crowded(), access.is_crowded()) << "rival count " << radio + 1;
  }
  EXPECT_TRUE(access.is_crowded());
}

TEST_F(MediumAccessTest, SecondTurnFollowsOnlyARelayThatCanBeSensed) {
  const RelayLinks links = make_links({1, 3});
  std::vector<Slot> second_turns = list_slots(1, 2, links, 1);
  for (Slot& slot : second_turns) {
    slot.length_us = 1;
  }
  EXPECT_TRUE(has_overlap(second_turns, list_slots(2, 1, make_links({2, 3}))));
  EXPECT_FALSE(has_overlap(second_turns, list_slots(3, 2, links)));
}

TEST_F(MediumAccessTest, PeerFramesAvoidTheSlotsOfAHiddenRelay) {
  record_relay(2, make_links({3}));
  const MediumAccess access(context, table, neighbors);
  std::vector<Slot> slots;
  for (int index = 0; const std::optional<Slot> slot = access.find_turn(cycle, index, 4); ++index) {
    slots.push_back(*slot);
  }
  EXPECT_TRUE(has_overlap(slots, list_slots(2, 3)));
  EXPECT_FALSE(has_overlap(slots, list_slots(3, 2)));
}

TEST_F(MediumAccessTest, BusyChannelHasSpareTimeOnlyInSlotsThatNoRelayUses) {
  const MediumAccess access(context, table, neighbors);
  const Slot relay_slot = list_slots(1).front();
  const Slot reserved_slot = access.draw_reserved_slot(cycle, 4).value_or(relay_slot);
  EXPECT_FALSE(has_overlap({reserved_slot}, list_slots(1)));
  EXPECT_TRUE(access.has_spare_time(relay_slot));
  neighbors.record_airtime(0.5F);
  EXPECT_FALSE(access.has_spare_time(relay_slot));
  EXPECT_TRUE(access.has_spare_time(reserved_slot));
}

// A quarter of the relay phase once stayed unused.
TEST_F(MediumAccessTest, RelaySlotsLastAlmostUntilTheNextCycle) {
  const std::int64_t unused_us = schedule.get_slot(cycle + 1, SlotKind::uplink, 0).start_us - list_slots(1).back().start_us;
  EXPECT_LT(unused_us, schedule.get_cycle_s() * microseconds_per_second / 10);
}

}  // namespace
}  // namespace ridgeline::core
