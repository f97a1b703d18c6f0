#pragma once

#include <algorithm>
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
/// In the slotted flood, relays use the first turns of a slot, and peer frames the others.
inline constexpr int relay_turn_count = 3;

enum class SlotKind : std::uint8_t { uplink, relay, short_contention, long_contention };

struct Slot {
  /// True for a slot in which only a relay sends; see `Schedule::get_extra_slot`.
  [[nodiscard]] bool is_extra() const { return kind == SlotKind::long_contention && turn == 0; }

  Cycle cycle = 0;
  SlotKind kind = SlotKind::uplink;
  /// Delays the start: the sender's position in its team, or its backoff in a long slot.
  int turn = 0;
  /// For a relay slot its first tick, and otherwise its index among the slots of its kind.
  int index = 0;
  IncidentTimeUs start_us = 0;
  std::int64_t length_us = 0;
  /// Positive for an extra frame of `SlotLayout`, which starts this long after the slot.
  std::int64_t delay_us = 0;
};

/// Wider sweep slots add capacity and latency. The widest take most of the relay phase. In a large
/// roster the slots keep their size, and more shared stages leave more open slots instead.
enum class SweepWidth : std::uint8_t { usual, wide, widest };

/// How far teams may share the stages of a sweep; see `SweepPlan`.
struct StageSharing {
  /// Up to this many teams, each has a stage of its own.
  std::size_t preferred_stage_count = SIZE_MAX;
  /// Relays within this many hops never share a stage. At least 1.
  std::size_t min_interference_hops = 1;
  /// The root is the center by strong links, if those join most relays. The tree prefers these
  /// links, so that root needs fewer stages.
  bool has_strong_center = false;
};

/// What the sweep slots depend on.
struct SweepSize {
  std::size_t stage_count = 0;
  SweepWidth width = SweepWidth::usual;
};

/// Divides GNSS time into cycles and slots. In cycle `c`, the radios whose number is congruent to
/// `c` modulo the shard count report their sample at the cycle's first second. The relay phase
/// follows, in ticks as long as an uplink slot: the gather sweep, the spread sweep, and open slots
/// in the remaining time. Short and long contention slots end the cycle.
class Schedule {
 public:
  Schedule(const Provisioning& provisioning, const Settings& settings);

  /// False if a cycle is too short for its slots.
  [[nodiscard]] bool is_feasible() const { return is_feasible_; }
  [[nodiscard]] int get_radio_count() const { return radio_count_; }
  [[nodiscard]] int get_shard_count() const { return shard_count_; }
  [[nodiscard]] int get_cycle_s() const { return cycle_s_; }
  [[nodiscard]] int get_round_s() const { return cycle_s_ * shard_count_; }
  /// The relay has the first and the last turn in its slot, and its deputies those between.
  [[nodiscard]] int get_last_turn() const { return last_turn_; }
  /// Requests and replies start in the turns from 1 to this one.
  [[nodiscard]] int get_last_contention_turn() const { return last_contention_turn_; }
  [[nodiscard]] int get_slot_count(SlotKind kind) const { return get_phase(kind).count; }
  /// Selects the priors of the entropy code.
  [[nodiscard]] double get_error_bound_m() const { return error_bound_m_; }
  /// Bound on a sender's clock error for which uplink slots are sized.
  [[nodiscard]] std::int64_t get_guard_us() const { return guard_us_; }

  /// Returns the time from a GNSS second to the first slot that may state its sample.
  [[nodiscard]] std::int64_t get_cycle_offset_us() const { return cycle_offset_us_; }
  [[nodiscard]] std::int64_t get_turnaround_us() const { return turnaround_us_; }

  [[nodiscard]] int get_shard(RadioId radio) const { return radio % shard_count_; }
  [[nodiscard]] int get_shard_size(int shard) const;
  [[nodiscard]] RadioId get_member(int shard, int index) const {
    return static_cast<RadioId>(index * shard_count_ + shard);
  }
  [[nodiscard]] IncidentTimeS get_report_time_s(Cycle cycle) const { return cycle * cycle_s_; }
  /// Returns the cycle in progress at `time_us`, or 0 before the first. A cycle starts when its
  /// GNSS sample is due.
  [[nodiscard]] Cycle get_cycle(IncidentTimeUs time_us) const {
    return static_cast<Cycle>(std::max<IncidentTimeUs>(time_us - latency_us_, 0) /
                              (cycle_s_ * microseconds_per_second));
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
  /// Returns a contention slot with room for `payload_bytes`, or up to the end of its phase.
  [[nodiscard]] Slot extend_slot(Slot slot, std::size_t payload_bytes) const;
  /// Returns the gather or spread slot of `stage`, from the start of `turn`.
  [[nodiscard]] Slot get_sweep_slot(Cycle cycle, bool is_spread, std::size_t stage, SweepSize size,
                                    int turn) const;
  /// Returns the number of teams whose sweep slots fit into a cycle at their usual size.
  [[nodiscard]] int get_team_capacity() const;
  /// Only a large roster shares stages, and more so if `width` is not the usual one.
  [[nodiscard]] StageSharing get_stage_sharing(SweepWidth width) const;
  /// False if the team capacity is so low that the channel has no time for gossip or for relays
  /// that are not strictly needed.
  [[nodiscard]] bool has_spare_capacity() const;
  /// See `is_large_roster`. A large roster never has spare capacity.
  [[nodiscard]] bool is_large() const { return is_large_; }
  /// Returns the ticks that a frame of `payload_bytes` takes.
  [[nodiscard]] int count_frame_ticks(std::size_t payload_bytes) const {
    return count_ticks(get_length_us(payload_bytes));
  }
  /// Return the payload for which the slotted flood sizes its slots, and their length, which
  /// `max_payload_bytes` may reduce.
  [[nodiscard]] std::size_t get_flood_slot_bytes() const;
  [[nodiscard]] int count_flood_slot_ticks() const;
  /// Returns the number of open slots that sweeps of `size` leave.
  [[nodiscard]] int count_open_slots(SweepSize size) const;
  /// Open slots are numbered backward from the end of the relay phase.
  [[nodiscard]] Slot get_open_slot(Cycle cycle, int index) const;
  /// Returns the number of *extra slots*: open slots in place of the last long contention
  /// slots, which the relays of a large roster use while they have a backlog of anchors.
  [[nodiscard]] int count_extra_slots() const { return extra_slot_count_; }
  /// True for the long contention slots that are one frame of the largest size apart, in phase with
  /// the extra slots.
  [[nodiscard]] bool is_aligned(const Slot& slot) const {
    return (get_slot_count(SlotKind::long_contention) - slot.index) % extra_slot_span_ == 0;
  }
  /// Shortens a long contention slot so that it ends before the next aligned one.
  [[nodiscard]] Slot truncate_at_aligned_slot(Slot slot) const;
  /// Extra slots are numbered backward from the end of the cycle, and have turn 0.
  [[nodiscard]] Slot get_extra_slot(Cycle cycle, int index) const;
  [[nodiscard]] Slot get_slot(Cycle cycle, SlotKind kind, int index) const;
  /// Returns the slot whose start is nearest to `time_us`, if the first cycle has begun. `turn`
  /// is what the frame states, and counts only in relay and long contention slots.
  [[nodiscard]] std::optional<Slot> find_slot(IncidentTimeUs time_us, int turn) const;
  /// Two clocks differ by up to two guard times. False if `find_slot` tolerates less than that.
  [[nodiscard]] bool is_slot_unambiguous() const {
    return 4 * guard_us_ < get_phase(SlotKind::uplink).length_us;
  }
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
  struct SweepTicks {
    int gather = 0;
    int spread = 0;
  };

  [[nodiscard]] const Phase& get_phase(SlotKind kind) const {
    return phases_[static_cast<std::size_t>(kind)];
  }
  /// Returns the time from the start of a slot to that of `turn`.
  [[nodiscard]] std::int64_t get_turn_delay_us(int turn) const;
  /// Returns the ticks of the relay phase that the sweeps may use.
  [[nodiscard]] int count_available_ticks() const;
  [[nodiscard]] int count_sweep_ticks(double bits_per_radio) const;
  [[nodiscard]] int count_ticks(std::int64_t length_us) const;
  [[nodiscard]] SweepTicks get_sweep_ticks(SweepSize size) const;
  [[nodiscard]] std::int64_t get_length_us(std::size_t payload_bytes) const;
  /// Returns the part of an uplink slot that a frame leaves. It is negative for an overhang.
  [[nodiscard]] std::int64_t get_unused_us(const Slot& slot, std::size_t payload_bytes) const;
  [[nodiscard]] IncidentTimeUs get_cycle_start_us(Cycle cycle) const;

  [[nodiscard]] int scatter_uplink(Cycle cycle, int index, bool is_inverse) const;
  [[nodiscard]] int permute_uplink(Cycle cycle, int index) const;

  RadioParameters radio_;
  int radio_count_;
  bool is_large_;
  int cycle_s_;
  double error_bound_m_;
  int shard_count_;
  int last_turn_;
  /// The distance between used uplink slots.
  int uplink_stride_;
  std::int64_t latency_us_;
  std::int64_t cycle_offset_us_;
  std::int64_t guard_us_;
  std::int64_t turnaround_us_;
  std::int64_t turn_us_;
  /// In the slotted flood, no peer frame starts later, so that each fits its slot.
  std::int64_t max_peer_delay_us_ = INT64_MAX;
  std::int64_t uplink_overhang_us_ = 0;
  /// Indexed by `SlotKind`, which is their order in time.
  std::array<Phase, 4> phases_;
  SweepTicks sweep_ticks_;
  int open_ticks_ = 0;
  int extra_slot_count_ = 0;
  /// The number of long contention slots that an extra slot spans.
  int extra_slot_span_ = 1;
  /// The idle ticks before and after the root's slot. Its frame depends on the previous one, and
  /// the next one on it, so each must arrive `build_lead_ms` before the following slot.
  /// In a large roster the frames end early instead; see `Team::get_end_gap_us`.
  int root_gap_ticks_ = 0;
  int last_contention_turn_ = 0;
  bool is_feasible_ = true;
};

}  // namespace ridgeline::core
