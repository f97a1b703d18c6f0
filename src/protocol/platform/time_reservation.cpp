#include "protocol/platform/time_reservation.hpp"

#include <algorithm>

namespace ridgeline::core {
namespace {

/// The bound is raised to `max_margin_us` ahead of the clock once it is less than `min_margin_us`
/// ahead. A sync has the smaller margin to finish, and a restart waits for at most the larger.
constexpr std::int64_t min_margin_us = 5 * microseconds_per_second;
constexpr std::int64_t max_margin_us = 8 * microseconds_per_second;

}  // namespace

void TimeReservation::restore_times(IncidentTimeS reached_s, IncidentTimeS reserved_s) {
  reached_s_ = reached_s;
  restored_s_ = reserved_s_ = reserved_s;
}

IncidentTimeUs TimeReservation::get_first_unused_us(IncidentTimeUs boot_time_us) const {
  // No boot precedes one without storage at the incident's start.
  if (restored_s_ == 0 && boot_time_us < microseconds_per_second) {
    return get_restored_us();
  }
  return std::max(get_restored_us(), boot_time_us + max_leap_error_us + 2 * transmit_lead_us_);
}

void TimeReservation::extend_bound(IncidentTimeUs time_us, IncidentTimeUs boot_time_us) {
  // A frame is built two leads before its slot.
  const IncidentTimeUs slot_time_us = time_us + 2 * transmit_lead_us_;
  if (slot_time_us + min_margin_us <= reserved_s_ * microseconds_per_second) {
    return;
  }
  // The second covers the drift of a clock that has had no sample for hours.
  reached_s_ = std::max(reached_s_, round_up_to_seconds(time_us) - 2);
  reserved_s_ = round_up_to_seconds(
      std::max(slot_time_us + max_margin_us, get_first_unused_us(boot_time_us)));
}

void TimeReservation::record_sync_result(bool is_durable) {
  is_storage_failing_ = !is_durable;
  durable_s_ = is_durable ? syncing_s_ : durable_s_;
}

}  // namespace ridgeline::core
