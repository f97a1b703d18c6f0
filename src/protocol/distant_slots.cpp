#include "protocol/distant_slots.hpp"

#include <algorithm>

namespace ridgeline::core {
namespace {

/// A frame that arrives this far below the sensitivity still disturbs a relay that receives over a
/// weak link, possibly from a team that this radio does not hear.
constexpr int interference_margin_db = 12;
constexpr std::size_t min_payload_bytes = 48;
/// Like all replies, the frames start after the first turn.
constexpr int reply_turn = 1;

}  // namespace

void DistantSlots::plan_cycle(Cycle cycle, std::uint8_t power_index) {
  if (!neighborhood_.matches_strongest_relay(backbone_)) {
    return;
  }
  const std::vector<HeardRelay>& relays = neighborhood_.get_relays();
  const SweepWidth width = backbone_.get_width(cycle, true);
  const SweepPlan plan = backbone_.make_plan(relays.front().radio, width);
  const RadioParameters& radio = context_.provisioning.radio;
  const double disturbed_margin_db =
      radio.tx_power_dbm[0] - radio.tx_power_dbm[power_index] - interference_margin_db;
  VertexSet near_ranks = 0;
  for (const HeardRelay& relay : relays) {
    if (const std::optional<std::size_t> rank = plan.find_rank(relay.radio)) {
      near_ranks |= make_vertex_set(*rank);
      if (relay.margin_db >= disturbed_margin_db) {
        near_ranks |= plan.get_children(*rank) | make_vertex_set(plan.get_parent(*rank));
      }
    }
  }
  near_stages_ = 0;
  for (; near_ranks != 0; near_ranks &= near_ranks - 1) {
    near_stages_ |= std::uint64_t{1} << plan.get_stage(get_first_vertex(near_ranks));
  }
  size_ = {plan.get_stage_count(), width};
  cycle_ = cycle;
}

std::optional<Slot> DistantSlots::find_next_slot(Cycle cycle, IncidentTimeUs after_us) const {
  if (cycle != cycle_ || size_.stage_count == 0) {
    return std::nullopt;
  }
  const Schedule& schedule = context_.schedule;
  const int min_tick_count = schedule.count_frame_ticks(min_payload_bytes);
  const int max_tick_count =
      schedule.count_frame_ticks(context_.provisioning.radio.max_payload_bytes);
  const std::int64_t tick_us = schedule.get_slot(cycle, SlotKind::relay, 0).length_us;
  // The gather slots run from the last stage to stage 1, and the spread slots back from stage 0.
  const auto last_stage = static_cast<int>(size_.stage_count) - 1;
  int tick = 0;
  for (int position = -last_stage; position <= last_stage + 1; ++position) {
    const auto stage = static_cast<std::size_t>(std::min(std::abs(position), last_stage));
    const bool is_end = position > last_stage;
    if (!is_end && (near_stages_ >> stage & 1U) == 0) {
      continue;
    }
    const Slot sweep_slot = schedule.get_sweep_slot(cycle, position >= 0, stage, size_, 0);
    const int end_tick = sweep_slot.index + static_cast<int>(sweep_slot.length_us / tick_us);
    const int limit_tick = is_end ? end_tick : sweep_slot.index;
    for (; tick + min_tick_count <= limit_tick; tick += max_tick_count) {
      const Slot slot = schedule.get_relay_slot(
          cycle, tick, std::min(max_tick_count, limit_tick - tick), reply_turn);
      if (slot.start_us > after_us) {
        return slot;
      }
    }
    tick = end_tick;
  }
  return std::nullopt;
}

}  // namespace ridgeline::core
