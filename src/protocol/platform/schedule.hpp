#pragma once

#include <cstddef>
#include <cstdint>

#include "protocol/platform/settings.hpp"
#include "protocol/provisioning.hpp"

namespace ridgeline::core {

/// GNSS time in microseconds since the start of the incident.
using IncidentTimeUs = std::int64_t;

/// Only its owner sends in an `owned` slot. Any radio may send an `extra` frame.
enum class SlotKind : std::uint8_t { owned, extra };

/// See `SlotLayout`.
struct Slot {
  std::int32_t round = 0;
  SlotKind kind = SlotKind::owned;
  /// The period within the round.
  int index = 0;
  IncidentTimeUs start_us = 0;
  std::int64_t length_us = 0;
  /// Positive for an extra frame, which starts this long after the slot.
  std::int64_t delay_us = 0;
};

/// The round, in which each radio reports once, and the margins that all slots keep.
class Schedule {
 public:
  Schedule(const Provisioning& provisioning, const Settings& settings);

  [[nodiscard]] int get_radio_count() const { return radio_count_; }
  [[nodiscard]] int get_cycle_s() const { return cycle_s_; }
  [[nodiscard]] int get_round_s() const { return round_s_; }
  /// See `is_large_roster`.
  [[nodiscard]] bool is_large() const { return is_large_; }
  /// Bound on a sender's clock error for which slots are sized.
  [[nodiscard]] std::int64_t get_guard_us() const { return guard_us_; }
  /// Returns the time from a GNSS second to the first slot that may state its sample.
  [[nodiscard]] std::int64_t get_cycle_offset_us() const { return cycle_offset_us_; }
  [[nodiscard]] std::int64_t get_turnaround_us() const { return turnaround_us_; }
  /// Returns the largest payload that stays inside `slot` if the clock is off by `clock_error_us`.
  [[nodiscard]] std::size_t get_capacity_bytes(const Slot& slot, std::int64_t clock_error_us) const;

 private:
  RadioParameters radio_;
  int radio_count_;
  int cycle_s_;
  int round_s_;
  bool is_large_;
  std::int64_t cycle_offset_us_;
  std::int64_t guard_us_;
  std::int64_t turnaround_us_;
};

}  // namespace ridgeline::core
