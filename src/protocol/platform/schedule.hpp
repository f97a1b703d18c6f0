#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "protocol/platform/settings.hpp"
#include "protocol/provisioning.hpp"

namespace ridgeline::core {

/// GNSS time in microseconds since the start of the incident.
using IncidentTimeUs = std::int64_t;
using Cycle = std::int32_t;
inline constexpr Cycle never = -1'000'000;

/// Every frame ends with an authentication tag of this size.
inline constexpr std::size_t tag_bytes = 4;
/// A frame states its turn in three bits.
inline constexpr int max_turn = 7;

enum class SlotKind : std::uint8_t { uplink, relay };

struct Slot {
  Cycle cycle = 0;
  SlotKind kind = SlotKind::uplink;
  /// Delays the start of a relay slot by this many times `turn_ms`. At most `max_turn`.
  int turn = 0;
  /// For a relay slot its first tick, and otherwise its index among the slots of its kind.
  int index = 0;
  IncidentTimeUs start_us = 0;
  std::int64_t length_us = 0;
};

/// Divides GNSS time into cycles and slots. In cycle `c`, the radios whose number is congruent to
/// `c` modulo the shard count report their sample at the cycle's first second. The relay phase
/// follows until the end of the cycle, in ticks as long as an uplink slot.
class Schedule {
 public:
  Schedule(const Provisioning& provisioning, const Settings& settings);

  /// False if a cycle is too short for its slots.
  [[nodiscard]] bool is_feasible() const { return is_feasible_; }
  [[nodiscard]] int get_radio_count() const { return radio_count_; }
  [[nodiscard]] int get_shard_count() const { return shard_count_; }
  [[nodiscard]] int get_cycle_s() const { return cycle_s_; }
  [[nodiscard]] int get_round_s() const { return cycle_s_ * shard_count_; }
  [[nodiscard]] int get_slot_count(SlotKind kind) const { return get_phase(kind).count; }
  /// Selects the priors of the entropy code.
  [[nodiscard]] double get_error_bound_m() const { return error_bound_m_; }
  /// Bound on a sender's clock error for which uplink slots are sized.
  [[nodiscard]] std::int64_t get_guard_us() const { return guard_us_; }

  [[nodiscard]] std::int64_t get_turnaround_us() const { return turnaround_us_; }

  [[nodiscard]] int get_shard(RadioId radio) const { return radio % shard_count_; }
  [[nodiscard]] int get_shard_size(int shard) const;
  [[nodiscard]] RadioId get_member(int shard, int index) const {
    return static_cast<RadioId>(index * shard_count_ + shard);
  }
  [[nodiscard]] IncidentTimeS get_report_time_s(Cycle cycle) const { return cycle * cycle_s_; }
  /// Returns the cycle in progress at `time_us`, or 0 before the first.
  [[nodiscard]] Cycle get_cycle(IncidentTimeUs time_us) const {
    return static_cast<Cycle>(time_us / (cycle_s_ * microseconds_per_second));
  }
  /// Returns the last cycle of `shard` at or before `cycle`. It is negative if there is none.
  [[nodiscard]] Cycle get_last_cycle(int shard, Cycle cycle) const;
  /// Returns the time of the radio's last scheduled report up to `cycle`; negative if none.
  [[nodiscard]] IncidentTimeS get_due_time_s(RadioId radio, Cycle cycle) const {
    return get_report_time_s(get_last_cycle(get_shard(radio), cycle));
  }
  /// Returns the radio after `radio`, in the order of shard and then number.
  [[nodiscard]] std::optional<RadioId> find_next_radio(RadioId radio) const;

  [[nodiscard]] Slot get_uplink_slot(Cycle cycle, RadioId radio) const;
  [[nodiscard]] std::optional<RadioId> find_uplink_sender(const Slot& slot) const;
  [[nodiscard]] Slot get_relay_slot(Cycle cycle, int tick, int tick_count, int turn) const;
  /// Returns `slot` from the start of `turn`.
  [[nodiscard]] Slot delay_slot(Slot slot, int turn) const;
  /// Returns the ticks that a frame of `payload_bytes` takes.
  [[nodiscard]] int count_frame_ticks(std::size_t payload_bytes) const {
    return count_ticks(get_length_us(payload_bytes));
  }
  [[nodiscard]] Slot get_slot(Cycle cycle, SlotKind kind, int index) const;
  /// Returns the slot whose start is nearest to `time_us`, if the first cycle has begun. `turn`
  /// is what the frame states, and counts only in relay slots.
  [[nodiscard]] std::optional<Slot> find_slot(IncidentTimeUs time_us, int turn) const;
  /// Like `find_slot`, for a frame that starts at `start_us`, which may be outside its slot.
  [[nodiscard]] std::optional<Slot> find_frame_slot(IncidentTimeUs start_us, int turn,
                                                    std::size_t payload_bytes) const;
  /// Returns the delay of a frame's start in `slot`. If uplinks may overhang, their slots form
  /// pairs: the first frame starts with the pair and the second ends with it. So a frame can
  /// overlap only one other, and only every second frame can find the receiver locked on another.
  [[nodiscard]] std::int64_t get_frame_offset_us(const Slot& slot, std::size_t payload_bytes) const;
  /// Returns how much earlier than `slot` its longest frame starts.
  [[nodiscard]] std::int64_t get_overhang_us(const Slot& slot) const {
    return slot.kind == SlotKind::uplink && slot.index % 2 == 1 ? uplink_overhang_us_ : 0;
  }
  /// Returns the largest payload that stays inside `slot` and its overhang, if the
  /// clock is off by `clock_error_us`.
  [[nodiscard]] std::size_t get_capacity_bytes(const Slot& slot, std::int64_t clock_error_us) const;

 private:
  /// Slots of equal length, from an offset in the cycle.
  struct Phase {
    [[nodiscard]] std::int64_t get_end_us() const { return offset_us + length_us * count; }

    std::int64_t offset_us = 0;
    std::int64_t length_us = 0;
    int count = 0;
  };

  [[nodiscard]] const Phase& get_phase(SlotKind kind) const {
    return phases_[static_cast<std::size_t>(kind)];
  }
  [[nodiscard]] int count_ticks(std::int64_t length_us) const;
  [[nodiscard]] std::int64_t get_length_us(std::size_t payload_bytes) const;
  /// Returns the part of an uplink slot that a frame leaves. It is negative for an overhang.
  [[nodiscard]] std::int64_t get_unused_us(const Slot& slot, std::size_t payload_bytes) const;
  [[nodiscard]] IncidentTimeUs get_cycle_start_us(Cycle cycle) const;

  [[nodiscard]] int scatter_uplink(Cycle cycle, int index, bool is_inverse) const;
  [[nodiscard]] int permute_uplink(Cycle cycle, int index) const;

  RadioParameters radio_;
  int radio_count_;
  int cycle_s_;
  double error_bound_m_;
  int shard_count_;
  /// The distance between used uplink slots.
  int uplink_stride_;
  std::int64_t cycle_offset_us_;
  std::int64_t guard_us_;
  std::int64_t turnaround_us_;
  std::int64_t turn_us_;
  std::int64_t uplink_overhang_us_ = 0;
  /// Indexed by `SlotKind`, which is their order in time.
  std::array<Phase, 2> phases_;
  bool is_feasible_ = true;
};

}  // namespace ridgeline::core
