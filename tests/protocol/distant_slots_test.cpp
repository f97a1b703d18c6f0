// The sweep slots in which a peer of a large roster may continue its reply.
#include "protocol/distant_slots.hpp"

#include <gtest/gtest.h>

#include <vector>

#include "protocol/backbone_fixture.hpp"

namespace ridgeline::core {
namespace {

constexpr Cycle now = 100;
constexpr RadioId relay_count = 12;
constexpr RadioId heard_relay = 3;
constexpr std::uint8_t lowest_power_index = 3;

/// The relays 1 to `relay_count` form a line, and the radio is next to `heard_relay`.
class DistantSlotsTest : public testing::Test {
 protected:
  void SetUp() override {
    backbone.merge_claim(make_claim(1, now - 10), now - 10);
    for (RadioId relay = 2; relay <= relay_count; ++relay) {
      backbone.merge_claim(make_claim(relay, now - 10, {{static_cast<RadioId>(relay - 1)}}),
                           now - 10);
    }
    backbone.start_cycle(now, all_vertices);
  }

  std::vector<Slot> list_slots(std::uint16_t heard_hash) {
    DigestHeader header;
    header.kind = DigestKind::spread;
    header.backbone_hash = heard_hash;
    neighborhood.record_relay_frame(
        heard_relay, now - 1, static_cast<float>(provisioning.radio.sensitivity_dbm + 40), header);
    DistantSlots distant_slots(context, backbone, neighborhood);
    distant_slots.plan_cycle(now, lowest_power_index);
    std::vector<Slot> slots;
    while (const auto slot =
               distant_slots.find_next_slot(now, slots.empty() ? 0 : slots.back().start_us)) {
      slots.push_back(*slot);
    }
    return slots;
  }

  Provisioning provisioning = harness::make_provisioning(2000);
  harness::MemoryPlatform platform{1};
  Context context{provisioning, resolve_settings(provisioning, {}), platform};
  Backbone backbone{context};
  Neighborhood neighborhood{context};
};

bool is_overlapping(const Slot& first, const Slot& second) {
  return first.start_us < second.start_us + second.length_us &&
         second.start_us < first.start_us + first.length_us;
}

TEST_F(DistantSlotsTest, AvoidAllSlotsInWhichANearRelaySendsOrReceives) {
  const SweepPlan plan = backbone.make_plan(heard_relay);
  std::vector<Slot> near_slots;
  for (RadioId relay = heard_relay - 1; relay <= heard_relay + 1; ++relay) {
    for (const bool is_spread : {false, true}) {
      near_slots.push_back(context.schedule.get_sweep_slot(
          now, is_spread, plan.get_stage(plan.find_rank(relay).value_or(0)),
          {plan.get_stage_count()}, 0));
    }
  }
  std::int64_t total_us = 0;
  for (const Slot& slot : list_slots(backbone.get_hash(heard_relay))) {
    total_us += slot.length_us;
    for (const Slot& near_slot : near_slots) {
      EXPECT_FALSE(is_overlapping(slot, near_slot)) << "tick=" << slot.index;
    }
  }
  EXPECT_GT(total_us, 900'000);
}

TEST_F(DistantSlotsTest, RequireTheBackboneOfTheStrongestRelay) {
  EXPECT_TRUE(list_slots(backbone.get_hash(heard_relay) ^ 1U).empty());
}

}  // namespace
}  // namespace ridgeline::core
