#include "protocol/dissemination/medium_access.hpp"
#include <algorithm>
#include "protocol/flood/component_fixture.hpp"

namespace ridgeline::core {
namespace {

class MediumAccessTest : public FloodComponentTest {
 protected:
  /// Returns the slots of `radio` in `cycle`, if it hears the relay `adjacent` with `links`.
  std::vector<Slot> list_slots(RadioId radio, std::optional<RadioId> adjacent = {},
                               const RelayLinks& links = {}) {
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
      slots.push_back(*slot);
      access.advance_slot();
    }
    return slots;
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

TEST_F(MediumAccessTest, SlotsStayInsideTheRelayPhase) {
  const std::vector<Slot> slots = list_slots(1);
  ASSERT_FALSE(slots.empty());
  for (const Slot& slot : slots) {
    EXPECT_GE(slot.start_us, schedule.get_slot(cycle, SlotKind::relay, 0).start_us);
    EXPECT_LE(slot.start_us + slot.length_us,
              schedule.get_slot(cycle + 1, SlotKind::uplink, 0).start_us);
  }
}

}  // namespace
}  // namespace ridgeline::core
