#include "protocol/contention_access.hpp"

#include <algorithm>

#include "protocol/contention_turn.hpp"
#include "protocol/platform/hash.hpp"

namespace ridgeline::core {
namespace {

constexpr double low_power_slot_share = 0.2;
/// Among few neighbors, a low priority would only leave slots unused. They share at least this.
constexpr float min_total_priority = 0.5F;

/// A pause is uniform between 0 and twice the sum of the frame's airtime and this.
constexpr std::int64_t base_pause_us = 20'000;

}  // namespace

std::optional<Slot> ContentionAccess::find_next_slot(Cycle cycle, IncidentTimeUs after_us) const {
  const Schedule& schedule = state_.context.schedule;
  for (int index = 0; index < schedule.get_slot_count(SlotKind::long_contention); ++index) {
    const Slot slot =
        schedule.delay_slot(schedule.get_slot(cycle, SlotKind::long_contention, index), 1);
    if (slot.start_us > after_us) {
      return slot;
    }
  }
  return std::nullopt;
}

bool ContentionAccess::is_reserved_for_low_power(const Slot& slot) const {
  return state_.context.provisioning.radio.power_level_count > 1 &&
         slot.index < low_power_slot_share * state_.context.schedule.get_slot_count(slot.kind);
}

std::optional<Slot> ContentionAccess::draw_turn(const Slot& slot, float priority,
                                                std::uint8_t power_index) const {
  if (power_index == 0 && (is_reserved_for_low_power(slot) || slot.start_us < pause_end_us_)) {
    return std::nullopt;
  }

  const NeighborCounts& counts = neighbor_counts_;
  const float min_priority = min_total_priority / static_cast<float>(counts.total + 1);
  const float quantile = state_.context.draw_share() / std::max(priority, min_priority);
  if (quantile >= 1) {
    return std::nullopt;
  }
  const Schedule& schedule = state_.context.schedule;
  return schedule.delay_slot(
      slot, select_contention_turn(quantile, power_index == 0 ? counts.total : counts.near,
                                   schedule.get_last_contention_turn()));
}

void ContentionAccess::record_frame(const Slot& slot, RadioId sender, std::size_t body_bytes) {
  const std::uint64_t hash = mix_bits(static_cast<std::uint64_t>(slot.start_us) + sender);
  const std::int64_t airtime_us =
      get_airtime_us(state_.context.provisioning.radio, body_bytes + sender_bytes + tag_bytes);
  const auto max_pause_us = static_cast<std::uint64_t>(2 * (airtime_us + base_pause_us));
  pause_end_us_ = slot.start_us + airtime_us + static_cast<std::int64_t>(hash % max_pause_us);
}

}  // namespace ridgeline::core
