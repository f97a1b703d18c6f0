#pragma once

#include <cstdint>

#include "protocol/platform/schedule.hpp"

namespace ridgeline::core {

/// Receivers that do not know all leap seconds yet are up to 18 s ahead, and many by the same
/// amount. So other radios' frames are no evidence against an error of this size.
inline constexpr std::int64_t max_leap_error_us = 20 * microseconds_per_second;

constexpr IncidentTimeS round_up_to_seconds(IncidentTimeUs time_us) {
  return static_cast<IncidentTimeS>((time_us + microseconds_per_second - 1) /
                                    microseconds_per_second);
}

/// Keeps a stored bound ahead of the times that the radio puts into nonces and reports, so that a
/// later boot uses none of them again, whatever its receiver states.
class TimeReservation {
 public:
  explicit TimeReservation(std::int64_t transmit_lead_us) : transmit_lead_us_(transmit_lead_us) {}

  /// Adopts the stored values of `get_reached_s` and `get_reserved_s`, which are 0 without any.
  void restore_times(IncidentTimeS reached_s, IncidentTimeS reserved_s);
  /// Returns the stored bound of the earlier boots, or 0.
  [[nodiscard]] IncidentTimeUs get_restored_us() const {
    return restored_s_ * microseconds_per_second;
  }
  /// Returns the first time that no boot before `boot_time_us` has used. The stored bound may be
  /// outdated, so it also allows for a clock that was `max_leap_error_us` ahead.
  [[nodiscard]] IncidentTimeUs get_first_unused_us(IncidentTimeUs boot_time_us) const;

  /// Raises the bound if `time_us` is close to it. The new bound counts once it is synced.
  void extend_bound(IncidentTimeUs time_us, IncidentTimeUs boot_time_us);
  /// Returns a time that the clock has passed.
  [[nodiscard]] IncidentTimeS get_reached_s() const { return reached_s_; }
  [[nodiscard]] IncidentTimeS get_reserved_s() const { return reserved_s_; }

  /// Call when a sync starts that includes `get_reserved_s`.
  void record_sync_start() { syncing_s_ = reserved_s_; }
  /// `is_durable` is false if a sync has failed, or is overdue.
  void record_sync_result(bool is_durable);
  /// True if `time_us` is below the durable bound. Also true while storage fails, because the radio
  /// must stay visible.
  [[nodiscard]] bool is_usable(IncidentTimeUs time_us) const {
    return is_storage_failing_ || time_us < durable_s_ * microseconds_per_second;
  }

 private:
  std::int64_t transmit_lead_us_;
  IncidentTimeS restored_s_ = 0;
  IncidentTimeS reached_s_ = 0;
  IncidentTimeS reserved_s_ = 0;
  IncidentTimeS syncing_s_ = 0;
  /// 0 until this boot has synced a bound.
  IncidentTimeS durable_s_ = 0;
  bool is_storage_failing_ = false;
};

}  // namespace ridgeline::core
