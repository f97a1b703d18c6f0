#include "protocol/platform/schedule.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "protocol/platform/hash.hpp"

namespace ridgeline::core {
namespace {

/// A cycle starts this long after the delivery of its GNSS sample.
constexpr std::int64_t sample_margin_us = 10'000;

/// A radio cannot hear the uplink slots next to its own. In a shard of at most this size the same
/// radios would be adjacent too often, so every second slot stays empty.
constexpr int max_spaced_shard_size = 24;

constexpr std::size_t full_fix_uplink_payload_bytes = 12;
/// Holds a header, a tag and the largest anchor.
constexpr std::size_t min_relay_payload_bytes = 24;
/// The relay phase must hold this many frames of `min_relay_payload_bytes`.
constexpr int min_relay_frame_count = 32;

/// Returns the multiplicative inverse of `value`, which must be coprime to `modulus`.
int invert_modulo(int value, int modulus) {
  int inverse = 0;
  for (int remainder = modulus, coefficient = 1; value != 0;) {
    const int quotient = remainder / value;
    inverse = std::exchange(coefficient, inverse - quotient * coefficient);
    remainder = std::exchange(value, remainder - quotient * value);
  }
  return (inverse + modulus) % modulus;
}

}  // namespace

Schedule::Schedule(const Provisioning& provisioning, const Settings& settings)
    : radio_(provisioning.radio),
      radio_count_(static_cast<int>(provisioning.radio_count)),
      cycle_s_(static_cast<int>(settings.cycle_s)),
      error_bound_m_(settings.error_bound_m),
      shard_count_(static_cast<int>(settings.shard_count)),
      uplink_stride_(get_shard_size(0) <= max_spaced_shard_size ? 2 : 1),
      cycle_offset_us_(std::llround(provisioning.gnss.latency_ms * 1000) + sample_margin_us +
                       4 * std::llround(settings.turn_ms * 1000) +
                       2 * std::llround(settings.build_lead_ms * 1000)),
      guard_us_(static_cast<std::int64_t>(
          std::ceil(provisioning.gnss.time_error_us + 1.1 * provisioning.gnss.drift_ppm + 3))),
      turnaround_us_(static_cast<std::int64_t>(std::ceil(radio_.turnaround_ms * 1000))),
      turn_us_(std::llround(settings.turn_ms * 1000)) {
  auto& [uplinks, ticks] = phases_;
  const std::size_t uplink_bytes = settings.deltas == 0
                                       ? full_fix_uplink_payload_bytes
                                       : static_cast<std::size_t>(settings.uplink_bytes);
  const std::size_t overhang_bytes =
      settings.deltas == 0 ? 0
                           : std::min(static_cast<std::size_t>(settings.uplink_overhang_bytes),
                                      uplink_bytes - tag_bytes);
  const std::int64_t slot_airtime_us = get_airtime_us(radio_, uplink_bytes - overhang_bytes);
  uplink_overhang_us_ = get_airtime_us(radio_, uplink_bytes) - slot_airtime_us;
  uplinks = {0, slot_airtime_us + 2 * guard_us_, uplink_stride_ * get_shard_size(0)};

  const std::int64_t cycle_us = cycle_s_ * microseconds_per_second;
  // If the count is odd, the last uplink overhangs the end of its phase.
  const std::int64_t ticks_offset_us =
      uplinks.get_end_us() + uplinks.count % 2 * uplink_overhang_us_ + turnaround_us_;
  ticks = {ticks_offset_us, uplinks.length_us,
           static_cast<int>((cycle_us - ticks_offset_us) / uplinks.length_us)};
  is_feasible_ = ticks.count >= min_relay_frame_count * count_frame_ticks(min_relay_payload_bytes);
}

int Schedule::count_ticks(std::int64_t length_us) const {
  return static_cast<int>((length_us - 1) / get_phase(SlotKind::relay).length_us + 1);
}

/// Slots other than uplinks end with a turnaround, so that senders hear the adjacent slots.
std::int64_t Schedule::get_length_us(std::size_t payload_bytes) const {
  return get_airtime_us(radio_, payload_bytes) + 2 * guard_us_ + turnaround_us_;
}

int Schedule::get_shard_size(int shard) const {
  return (radio_count_ - shard + shard_count_ - 1) / shard_count_;
}

Cycle Schedule::get_last_cycle(int shard, Cycle cycle) const {
  return cycle - (cycle - shard + shard_count_) % shard_count_;
}

std::optional<RadioId> Schedule::find_next_radio(RadioId radio) const {
  if (radio + shard_count_ < radio_count_) {
    return radio + shard_count_;
  }
  const int shard = get_shard(radio) + 1;
  return shard < std::min(shard_count_, radio_count_) ? std::optional(get_member(shard, 0))
                                                      : std::nullopt;
}

IncidentTimeUs Schedule::get_cycle_start_us(Cycle cycle) const {
  return get_report_time_s(cycle) * microseconds_per_second + cycle_offset_us_;
}

/// Overhanging uplinks collide at the relays if their senders are near each other, as radios with
/// consecutive numbers often are. This multiplies by a unit that changes with the cycle.
int Schedule::scatter_uplink(Cycle cycle, int index, bool is_inverse) const {
  if (uplink_overhang_us_ == 0) {
    return index;
  }
  const int count = get_shard_size(0);
  auto factor = static_cast<int>(mix_bits(~static_cast<std::uint64_t>(cycle)) %
                                 static_cast<std::uint64_t>(count));
  while (std::gcd(factor, count) != 1) {
    ++factor;
  }
  return index * (is_inverse ? invert_modulo(factor, count) : factor) % count;
}

/// An involution that changes with the cycle. A radio cannot hear the slots next to its own while
/// it turns around, so no two radios may be adjacent in every round.
int Schedule::permute_uplink(Cycle cycle, int index) const {
  const std::uint64_t key = mix_bits(static_cast<std::uint64_t>(cycle));
  const auto count = static_cast<std::uint32_t>(get_shard_size(0));
  const auto own = static_cast<std::uint32_t>(index);
  const std::uint32_t partner = (static_cast<std::uint32_t>(key >> 33U) + count - own) % count;
  return (mix_bits(key ^ std::max(own, partner)) & 1U) != 0 ? static_cast<int>(partner) : index;
}

Slot Schedule::get_slot(Cycle cycle, SlotKind kind, int index) const {
  const Phase& phase = get_phase(kind);
  return {cycle,
          kind,
          0,
          index,
          get_cycle_start_us(cycle) + phase.offset_us + index * phase.length_us,
          phase.length_us};
}

Slot Schedule::get_uplink_slot(Cycle cycle, RadioId radio) const {
  return get_slot(
      cycle, SlotKind::uplink,
      uplink_stride_ * permute_uplink(cycle, scatter_uplink(cycle, radio / shard_count_, false)));
}

std::optional<RadioId> Schedule::find_uplink_sender(const Slot& slot) const {
  const RadioId sender = get_member(
      slot.cycle % shard_count_,
      scatter_uplink(slot.cycle, permute_uplink(slot.cycle, slot.index / uplink_stride_), true));
  return sender < radio_count_ && slot.index % uplink_stride_ == 0 ? std::optional(sender)
                                                                   : std::nullopt;
}

Slot Schedule::get_relay_slot(Cycle cycle, int tick, int tick_count, int turn) const {
  Slot slot = get_slot(cycle, SlotKind::relay, tick);
  slot.length_us *= tick_count;
  return delay_slot(slot, turn);
}

Slot Schedule::delay_slot(Slot slot, int turn) const {
  const std::int64_t delay_us = (turn - slot.turn) * turn_us_;
  slot.turn = turn;
  slot.start_us += delay_us;
  slot.length_us -= delay_us;
  return slot;
}

std::optional<Slot> Schedule::find_slot(IncidentTimeUs time_us, int turn) const {
  // No slot is shorter than an uplink slot, so half of one is a safe tolerance on either side.
  const std::int64_t tolerance_us = get_phase(SlotKind::uplink).length_us / 2;
  const std::int64_t shifted_us = time_us - cycle_offset_us_ + tolerance_us;
  if (shifted_us < 0) {
    return std::nullopt;
  }
  const std::int64_t cycle_us = cycle_s_ * microseconds_per_second;
  const auto cycle = static_cast<Cycle>(shifted_us / cycle_us);
  const std::int64_t offset_us = shifted_us % cycle_us;
  const SlotKind kind =
      offset_us >= get_phase(SlotKind::relay).offset_us ? SlotKind::relay : SlotKind::uplink;
  const Phase& phase = get_phase(kind);
  turn = kind == SlotKind::relay ? turn : 0;
  const std::int64_t phase_us = offset_us - phase.offset_us - turn * turn_us_;
  const int index = std::min(static_cast<int>(phase_us / phase.length_us), phase.count - 1);
  const Slot slot = delay_slot(get_slot(cycle, kind, index), turn);
  return phase_us >= 0 && time_us - slot.start_us <= 2 * tolerance_us ? std::optional(slot)
                                                                      : std::nullopt;
}

std::optional<Slot> Schedule::find_frame_slot(IncidentTimeUs start_us, int turn,
                                              std::size_t payload_bytes) const {
  const std::optional<Slot> slot = find_slot(start_us, turn);
  if (!slot || slot->kind != SlotKind::uplink || uplink_overhang_us_ == 0) {
    return slot;
  }
  // The center of an uplink is nearer to that of its slot than the start is to the slot's start.
  return find_slot(start_us - get_unused_us(*slot, payload_bytes) / 2, turn);
}

std::int64_t Schedule::get_unused_us(const Slot& slot, std::size_t payload_bytes) const {
  return slot.length_us - 2 * guard_us_ - get_airtime_us(radio_, payload_bytes);
}

std::int64_t Schedule::get_frame_offset_us(const Slot& slot, std::size_t payload_bytes) const {
  return get_overhang_us(slot) > 0 ? get_unused_us(slot, payload_bytes) : 0;
}

std::size_t Schedule::get_capacity_bytes(const Slot& slot, std::int64_t clock_error_us) const {
  const auto airtime_us =
      static_cast<double>(slot.length_us - 2 * clock_error_us +
                          (slot.kind == SlotKind::uplink ? uplink_overhang_us_ : -turnaround_us_));
  const double bytes =
      std::floor(airtime_us * radio_.bitrate_bps / 8e6 + 1e-9) - radio_.overhead_bytes;
  return static_cast<std::size_t>(std::clamp<double>(bytes, 0, radio_.max_payload_bytes));
}

}  // namespace ridgeline::core
