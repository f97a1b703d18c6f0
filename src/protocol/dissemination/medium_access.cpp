#include "protocol/dissemination/medium_access.hpp"

#include <algorithm>
#include <array>
#include <cmath>

#include "protocol/platform/hash.hpp"

namespace ridgeline::core {
namespace {

/// Relays on the map are rivals up to this multiple of the estimated range.
constexpr double rival_range_factor = 1.2;
/// The last slots of a cycle are reserved for peer frames.
constexpr float reserved_share = 0.04F;
constexpr float min_slots_per_relay = 3;

}  // namespace

MediumAccess::MediumAccess(const Context& context, const SubjectTable& table,
                           const NeighborTable& neighbors)
    : context_(context),
      table_(table),
      neighbors_(neighbors),
      slot_ticks_(context.schedule.count_flood_slot_ticks()),
      slot_count_(context.schedule.get_slot_count(SlotKind::relay) / slot_ticks_),
      slot_index_(slot_count_) {}

std::uint32_t MediumAccess::get_distance_to_cm(RadioId radio) const {
  return get_distance_cm(get_cell_center(table_[context_.get_own_id()].track.cell),
                         get_cell_center(table_[radio].track.cell));
}

/// Returns the radius that holds as many radios of the map as this radio hears. Unlike the distance
/// to the farthest neighbor, it shrinks where terrain blocks most links.
std::uint32_t MediumAccess::estimate_range_cm() const {
  constexpr float bins_per_octave = 8;
  std::array<std::uint16_t, 257> histogram{};
  int heard_count = 0;
  for (RadioId radio = 0; radio < table_.get_size(); ++radio) {
    if (table_[radio].track.confirmed_time_s != no_time) {
      const float octaves = std::log2(static_cast<float>(get_distance_to_cm(radio)) + 1);
      ++histogram[static_cast<std::size_t>(bins_per_octave * octaves)];
      heard_count +=
          neighbors_[radio].heard_cycle >= cycle_ - 2 * context_.schedule.get_shard_count() ? 1 : 0;
    }
  }
  std::size_t bin = 0;
  for (; heard_count > histogram[bin]; ++bin) {
    heard_count -= histogram[bin];
  }
  return static_cast<std::uint32_t>(std::exp2(static_cast<float>(bin) / bins_per_octave));
}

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
  const double rival_cm = rival_range_factor * estimate_range_cm();
  const IncidentTimeS oldest_s =
      context_.schedule.get_report_time_s(cycle) - log_depth * context_.schedule.get_round_s();
  for (RadioId radio = 0; radio < table_.get_size(); ++radio) {
    const Track& track = table_[radio].track;
    if (track.attributes.sparseness != 0 && track.confirmed_time_s >= oldest_s &&
        get_distance_to_cm(radio) < rival_cm) {
      add_rival(radio);
    }
  }
  slot_index_ = -1;
  advance_slot();
}

int MediumAccess::get_relay_slot_count() const {
  return slot_count_ - std::max(std::min(2, slot_count_ / 4),
                                static_cast<int>(reserved_share * static_cast<float>(slot_count_)));
}

bool MediumAccess::has_spare_time(const Slot& slot) const {
  return slot.index >= get_relay_slot_count() * slot_ticks_ || neighbors_.is_channel_idle();
}

std::uint64_t MediumAccess::get_priority(Cycle cycle, int index, RadioId radio) const {
  return mix_bits((static_cast<std::uint64_t>(cycle) * slot_count_ + index) * max_radio_count +
                  radio);
}

int MediumAccess::count_slots(std::int64_t duration_us) const {
  const std::int64_t slot_us = context_.schedule.get_relay_slot(0, 0, slot_ticks_, 0).length_us;
  return static_cast<int>(
      std::clamp<std::int64_t>((duration_us + slot_us - 1) / slot_us, 0, slot_count_));
}

bool MediumAccess::is_adjacent(RadioId radio) const {
  return std::ranges::count(neighbors_.get_relays(), radio, &AdjacentRelay::radio) > 0;
}

bool MediumAccess::has_hidden_winner(Cycle cycle, int index) const {
  std::uint64_t audible_priority = 0;
  std::uint64_t hidden_priority = 0;
  for (const AdjacentRelay& relay : neighbors_.get_relays()) {
    audible_priority = std::max(audible_priority, get_priority(cycle, index, relay.radio));
    for (const Link& link : relay.links.value_or(RelayLinks{})) {
      std::uint64_t& priority =
          link.radio == context_.get_own_id() ? audible_priority : hidden_priority;
      priority = std::max(priority, get_priority(cycle, index, link.radio));
    }
  }
  return index < get_relay_slot_count() && hidden_priority > audible_priority;
}

std::optional<int> MediumAccess::find_own_turn(int index) const {
  const std::uint64_t own_priority = get_priority(cycle_, index, context_.get_own_id());
  int turn = 0;
  for (const RadioId radio : rivals_) {
    // Carrier sense shows only whether an adjacent relay uses its turn.
    if (get_priority(cycle_, index, radio) > own_priority &&
        (++turn >= relay_turn_count || !is_adjacent(radio))) {
      return std::nullopt;
    }
  }
  return index < get_relay_slot_count() ? std::optional(turn) : std::nullopt;
}

void MediumAccess::advance_slot() {
  do {
    ++slot_index_;
  } while (slot_index_ < slot_count_ && !find_own_turn(slot_index_));
}

std::optional<Slot> MediumAccess::find_slot() const {
  if (slot_index_ >= slot_count_) {
    return std::nullopt;
  }
  return context_.schedule.get_relay_slot(
      cycle_, slot_index_ * slot_ticks_,
      slot_ticks_ * (find_own_turn(slot_index_ + 1) == 0 ? 2 : 1),
      find_own_turn(slot_index_).value_or(relay_turn_count - 1));
}

bool MediumAccess::has_first_turn() const {
  int index = slot_index_;
  while (index < slot_count_ && find_own_turn(index) != 0) {
    ++index;
  }
  return index < slot_count_;
}

std::optional<Slot> MediumAccess::find_turn(Cycle cycle, int index, int turn) const {
  while (has_hidden_winner(cycle, index)) {
    ++index;
  }
  if (index >= slot_count_) {
    return std::nullopt;
  }
  return context_.schedule.get_relay_slot(cycle, index * slot_ticks_, slot_ticks_, turn);
}

std::optional<Slot> MediumAccess::draw_reserved_slot(Cycle cycle, int turn) const {
  const int first_index = get_relay_slot_count();
  return find_turn(
      cycle, first_index + context_.draw_index(std::max(1, slot_count_ - first_index - 1)), turn);
}

bool MediumAccess::is_crowded() const {
  // A lower `max_payload_bytes` gives more slots, but no more capacity.
  const Schedule& schedule = context_.schedule;
  const int nominal_ticks = schedule.count_frame_ticks(schedule.get_flood_slot_bytes());
  return static_cast<float>(rivals_.size() * nominal_ticks) * min_slots_per_relay >
         static_cast<float>(schedule.get_slot_count(SlotKind::relay));
}

}  // namespace ridgeline::core
