#include "protocol/dissemination/medium_access.hpp"

#include <algorithm>

#include "protocol/platform/hash.hpp"

namespace ridgeline::core {
namespace {

/// A slot's payload has a fixed part, and a part per radio of a shard.
constexpr double slot_base_bytes = 32;
constexpr double slot_bytes_per_radio = 0.73;
constexpr float min_slots_per_relay = 3;

std::size_t get_nominal_slot_bytes(const Schedule& schedule) {
  return static_cast<std::size_t>(slot_base_bytes +
                                  slot_bytes_per_radio * schedule.get_shard_size(0));
}

int count_slot_ticks(const Context& context) {
  return context.schedule.count_frame_ticks(std::min<std::size_t>(
      get_nominal_slot_bytes(context.schedule), context.provisioning.radio.max_payload_bytes));
}

}  // namespace

MediumAccess::MediumAccess(const Context& context, const SubjectTable& /*table*/,
                           const NeighborTable& neighbors)
    : context_(context),
      neighbors_(neighbors),
      slot_ticks_(count_slot_ticks(context)),
      slot_count_(context.schedule.get_slot_count(SlotKind::relay) / slot_ticks_),
      slot_index_(slot_count_) {}

void MediumAccess::plan_cycle(Cycle cycle) {
  cycle_ = cycle;
  rivals_ = {};
  const auto add_rival = [&](RadioId radio) {
    if (std::ranges::count(rivals_, radio) == 0) {
      rivals_.append(radio);
    }
  };
  for (const AdjacentRelay& relay : neighbors_.get_relays()) {
    add_rival(relay.radio);
    for (const Link& link : relay.links.value_or(RelayLinks{})) {
      add_rival(link.radio);
    }
  }
  slot_index_ = -1;
  advance_slot();
}

bool MediumAccess::wins_slot(int index) const {
  const auto get_priority = [&](RadioId radio) {
    return mix_bits((static_cast<std::uint64_t>(cycle_) * slot_count_ + index) * max_radio_count +
                    radio);
  };
  const std::uint64_t own_priority = get_priority(context_.get_own_id());
  return index < slot_count_ && std::ranges::none_of(rivals_, [&](RadioId radio) {
           return get_priority(radio) > own_priority;
         });
}

void MediumAccess::advance_slot() {
  do {
    ++slot_index_;
  } while (slot_index_ < slot_count_ && !wins_slot(slot_index_));
}

std::optional<Slot> MediumAccess::find_slot() const {
  if (slot_index_ >= slot_count_) {
    return std::nullopt;
  }
  return context_.schedule.get_relay_slot(cycle_, slot_index_ * slot_ticks_,
                                          slot_ticks_ * (wins_slot(slot_index_ + 1) ? 2 : 1), 0);
}

bool MediumAccess::is_crowded() const {
  // A lower `max_payload_bytes` gives more slots, but no more capacity.
  const Schedule& schedule = context_.schedule;
  const int nominal_ticks = schedule.count_frame_ticks(get_nominal_slot_bytes(schedule));
  return static_cast<float>(rivals_.size() * nominal_ticks) * min_slots_per_relay >
         static_cast<float>(schedule.get_slot_count(SlotKind::relay));
}

}  // namespace ridgeline::core
