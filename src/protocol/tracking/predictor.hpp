#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>

#include "protocol/tracking/lattice.hpp"
#include "protocol/types.hpp"

/// The body of `predict_position`, inline because a map evaluates it for each subject.
///
/// The radius includes the predictor's displacement since the confirmation, so each meter of it
/// trades radius for error. journal/predictor.md has the measurements behind the constants.
namespace ridgeline::core {

/// The prediction stops after this. Any 16-bit speed times its milliseconds fits into 32 bits.
inline constexpr std::int32_t prediction_horizon_s = 60;

inline bool is_slow(std::int64_t speed_cmps) { return speed_cmps <= 400; }

/// Returns the time for which the delayed estimate of `fix` has moved.
inline std::int32_t get_travel_time_ms(const Fix& fix, std::int32_t elapsed_s) {
  constexpr std::int32_t max_lead_cm = 7500;
  constexpr std::int32_t max_lag_cm = 9500;
  const auto speed_cmps =
      static_cast<std::int32_t>(estimate_length(fix.velocity.east_cmps, fix.velocity.north_cmps));
  if (is_slow(speed_cmps)) {
    // Each period's movement falls into its last third. That leaves the radius at the median age
    // unchanged, and equals constant velocity at each report.
    const std::int32_t phase_s = elapsed_s < fix.period_s ? elapsed_s : elapsed_s % fix.period_s;
    return 1000 * (elapsed_s - phase_s + std::max<std::int32_t>(0, 3 * phase_s - 2 * fix.period_s));
  }
  // The estimate stops after `max_lead_cm`, and resumes once it is `max_lag_cm` behind.
  return std::clamp(1000 * max_lead_cm / speed_cmps,
                    1000 * elapsed_s - 1000 * max_lag_cm / speed_cmps, 1000 * elapsed_s);
}

/// Returns a time up to which the prediction stays at its value for `time_s >= fix.time_s`.
inline IncidentTimeS get_hold_end_s(const Fix& fix, IncidentTimeS time_s) {
  if (fix.velocity == Velocity{}) {
    return std::numeric_limits<IncidentTimeS>::max();
  }
  const bool is_waiting = fix.period_s != 0 && (time_s - fix.time_s) % fix.period_s == 0 &&
                          is_slow(estimate_length(fix.velocity.east_cmps, fix.velocity.north_cmps));
  return time_s + (is_waiting ? 2 * fix.period_s / 3 : 0);
}

inline Position extrapolate_fix(const Fix& fix, IncidentTimeS time_s) {
  const std::int32_t elapsed_s =
      std::clamp<std::int32_t>(time_s - fix.time_s, 0, prediction_horizon_s);
  const std::int32_t travel_ms =
      fix.period_s == 0 ? 1000 * elapsed_s : get_travel_time_ms(fix, elapsed_s);
  const auto advance = [travel_ms](std::int64_t start_cm, std::int32_t speed_cmps) {
    return static_cast<std::int32_t>(start_cm + speed_cmps * travel_ms / 1000);
  };
  return {advance(fix.position.east_cm, fix.velocity.east_cmps),
          advance(fix.position.north_cm, fix.velocity.north_cmps)};
}

}  // namespace ridgeline::core
