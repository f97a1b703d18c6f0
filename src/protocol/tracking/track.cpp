#include "protocol/tracking/track.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "protocol/core.hpp"

#include "protocol/tracking/predictor.hpp"

namespace ridgeline::core {
namespace {

constexpr std::uint32_t speed_step_count = speed_limit_motion - 1;
/// With a wider error bound, confirmations gain more from an exact prediction than the radius does
/// from a delayed one.
constexpr std::uint32_t max_delayed_bound_cm = 2000;
/// From this level on, a fix lasts for minutes, and so longer than its velocity.
constexpr std::uint8_t min_driftless_slack_level = 12;

std::uint32_t round_up_to_centimeters(double meters) {
  return static_cast<std::uint32_t>(std::ceil(meters * 100 - 1e-6));
}

}  // namespace

TrackModel::TrackModel(const Provisioning& provisioning, const Settings& settings)
    : reach_(provisioning.motion),
      round_s_(static_cast<std::int32_t>(settings.cycle_s) *
               static_cast<std::int32_t>(settings.shard_count)),
      drift_period_s_(static_cast<std::int32_t>(settings.drift_cycle_s) *
                      static_cast<std::int32_t>(settings.drift_shard_count)),
      accuracy_cm_(round_up_to_centimeters(provisioning.gnss.accuracy_m)),
      error_bound_cm_(round_up_to_centimeters(settings.error_bound_m)),
      foot_speed_cmps_(round_up_to_centimeters(provisioning.motion.foot_speed_mps)),
      speed_step_cmps_(std::max<std::uint32_t>(
          1, round_up_to_centimeters(std::max(0.0, provisioning.motion.vehicle_speed_mps -
                                                       provisioning.motion.foot_speed_mps) /
                                     speed_step_count))),
      velocity_percent_(static_cast<std::int32_t>(std::lround(settings.velocity_gain * 100))),
      has_velocity_delay_(settings.velocity_delay != 0) {}

bool TrackModel::is_delayed(std::uint8_t slack_level) const {
  return has_velocity_delay_ && get_prediction_bound_cm(slack_level) <= max_delayed_bound_cm;
}

Fix TrackModel::get_fix(const Track& track) const {
  Fix fix{track.fix_time_s - track.sample_lag_s, get_cell_center(track.cell), {}};
  if (track.drift != Cell{}) {
    const auto get_speed_cmps = [&](std::int32_t distance_cm) {
      return static_cast<std::int16_t>(
          std::clamp<std::int32_t>(distance_cm / drift_period_s_, -32000, 32000));
    };
    const Position drift = get_cell_center(track.drift);
    fix.velocity = {get_speed_cmps(drift.east_cm), get_speed_cmps(drift.north_cm)};
    fix.period_s =
        static_cast<std::uint16_t>(is_delayed(track.attributes.slack_level) ? round_s_ : 0);
  }
  return fix;
}

Cell TrackModel::get_expected_cell(const Track& base) const {
  if (base.drift == Cell{}) {
    return base.cell;
  }
  Fix fix = get_fix(base);
  fix.time_s = base.fix_time_s;
  fix.period_s = 0;
  return find_nearest_cell(predict_position(fix, base.confirmed_time_s + round_s_));
}

/// Continues the mean movement from the fix of `base` to that of `track`, at a speed that the
/// motion class of `track` allows. A jump that is too long for a radio on foot is not continued.
Cell TrackModel::derive_drift(const Track& base, const Track& track) const {
  const Cell movement = track.cell - base.cell;
  const Position offset = get_cell_center(movement);
  const std::int64_t length_cm = estimate_length(offset.east_cm, offset.north_cm);
  const std::int64_t elapsed_s = std::int64_t{track.fix_time_s} - base.fix_time_s;
  const bool has_stopped = is_driving(base.motion) && !is_driving(track.motion);
  if (track.attributes.slack_level >= min_driftless_slack_level || length_cm == 0 ||
      elapsed_s <= 0 || has_stopped) {
    return {};
  }
  const std::int64_t ceiling_cm = std::int64_t{get_ceiling_cmps(track.motion)} * drift_period_s_;
  const std::int64_t mean_cm = length_cm * drift_period_s_ / elapsed_s;
  if (mean_cm > ceiling_cm && !is_driving(track.motion)) {
    return {};
  }
  const std::int64_t distance_cm =
      has_known_speed(track.motion)
          ? ceiling_cm - std::int64_t{speed_step_cmps_} * drift_period_s_ * 2 / 3
          : std::min(mean_cm, ceiling_cm);
  return scale_cell(movement, distance_cm * velocity_percent_ / 100, length_cm);
}

Track TrackModel::apply_step(const Track& base, const Step& step) const {
  Track track = base;
  track.confirmed_time_s += round_s_;
  track.motion = get_motion_after(base, step);
  track.is_chain_start = false;
  if (step.has_attributes) {
    track.attributes = step.attributes;
  }
  if (step.is_delta) {
    track.fix_time_s = track.confirmed_time_s;
    // No subject states a longer lag, which could move the fix before that of `base`.
    track.sample_lag_s = std::min<IncidentTimeS>(step.sample_lag_s, round_s_ - 1);
    track.cell = get_expected_cell(base) + step.residual;
    track.drift = rotate_cell(derive_drift(base, track), step.turn);
  }
  return track;
}

std::uint32_t TrackModel::get_slack_cm(const Track& track) const {
  const std::uint32_t offset_cm =
      track.fix_time_s == track.confirmed_time_s ? max_rounding_cm : error_bound_cm_;
  return scale_slack_cm(accuracy_cm_ + offset_cm, track.attributes.slack_level) +
         get_gnss_excess_cm(track.attributes.gnss_level);
}

Track TrackModel::convert_track(const TrackModel& previous, const Track& track) const {
  if (track.confirmed_time_s == no_time) {
    return track;
  }
  const IncidentTimeS previous_period_s = previous.drift_period_s_;
  const IncidentTimeS sample_time_s = track.confirmed_time_s - track.sample_lag_s;
  Fix previous_fix = previous.get_fix(track);
  // The previous round is not stored. It divides the time between the reports, and at a report
  // the delayed prediction is the same for each such divisor.
  if (previous_fix.period_s != 0) {
    previous_fix.period_s = static_cast<std::uint16_t>(
        std::gcd(track.confirmed_time_s - track.fix_time_s, previous_period_s));
  }
  const Position previous_center = extrapolate_fix(previous_fix, sample_time_s);

  Track result = track;
  result.drift = scale_cell(track.drift, drift_period_s_, previous_period_s);
  for (std::uint8_t level = 0; level < slack_level_count; ++level) {
    result.attributes.slack_level = level;
    const Position center = extrapolate_fix(get_fix(result), sample_time_s);
    if (get_slack_cm(result) >=
        previous.get_slack_cm(track) + get_distance_cm(center, previous_center)) {
      return result;
    }
  }
  // No level covers the confirmations. The slack of the fix itself depends on no track parameter.
  result.attributes.slack_level = track.attributes.slack_level;
  result.confirmed_time_s = track.fix_time_s;
  return result;
}

std::uint32_t TrackModel::get_prediction_bound_cm(std::uint8_t slack_level) const {
  return scale_slack_cm(accuracy_cm_ + error_bound_cm_, slack_level) - accuracy_cm_;
}

std::uint32_t TrackModel::get_gnss_excess_cm(std::uint8_t gnss_level) const {
  const std::uint32_t fix_slack_cm = accuracy_cm_ + max_rounding_cm;
  return scale_slack_cm(fix_slack_cm, gnss_level) - fix_slack_cm;
}

std::optional<std::uint8_t> TrackModel::find_gnss_level(std::uint32_t accuracy_cm) const {
  for (std::uint8_t level = 0; level < gnss_level_count; ++level) {
    if (get_accuracy_cm(level) >= accuracy_cm) {
      return level;
    }
  }
  return std::nullopt;
}

std::uint32_t TrackModel::get_ceiling_cmps(MotionClass motion) const {
  const std::uint32_t vehicle_cmps =
      foot_speed_cmps_ + speed_step_cmps_ * (std::max<std::uint32_t>(motion, 1) - 1);
  if (motion < airborne_motion) {
    return vehicle_cmps;
  }
  return std::max(vehicle_cmps,
                  motion == airborne_motion ? airborne_speed_cmps : fast_airborne_speed_cmps);
}

MotionClass TrackModel::get_aboard_class(std::uint32_t speed_cmps) const {
  const std::uint32_t excess_cmps = std::max(speed_cmps, foot_speed_cmps_) - foot_speed_cmps_;
  const std::uint32_t step_count = (excess_cmps + speed_step_cmps_ - 1) / speed_step_cmps_;
  return static_cast<MotionClass>(1 + std::min(step_count, speed_step_count));
}

}  // namespace ridgeline::core
