#include "protocol/tracking/sample_filter.hpp"

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <utility>

namespace ridgeline::core {
namespace {

constexpr int lasting_shift_sample_count = 3;
constexpr IncidentTimeS wide_limit_duration_s = 120;
constexpr IncidentTimeS checkpoint_interval_s = 10;
/// Covers the rounding of positions to 1 cm and of velocities to 1 cm/s.
constexpr std::uint32_t rounding_cm = 3;
constexpr double rounding_mps = 0.02;

}  // namespace

void SampleFilter::shift_times(std::int64_t shift_us) {
  const auto shift_s = static_cast<IncidentTimeS>(std::lround(static_cast<double>(shift_us) / 1e6));
  for (IncidentTimeS* time_s :
       {&accepted_.time_s, &checkpoint_.time_s, &refused_.time_s, &shift_until_s_, &aboard_until_s_,
        &airborne_until_s_, &fast_airborne_until_s_}) {
    *time_s = *time_s == no_time ? no_time : std::max(no_time, *time_s + shift_s);
  }
}

std::uint8_t SampleFilter::get_shift_level() const {
  const bool has_shift = accepted_.time_s < shift_until_s_ || is_shift_restored_;
  return context_.model
      .find_gnss_level(std::max(has_shift ? shift_error_cm_ : 0, cold_start_error_cm_))
      .value_or(gnss_level_count - 1);
}

void SampleFilter::restore_shift(std::uint8_t gnss_level) {
  is_shift_restored_ = gnss_level > 0;
  shift_error_cm_ = context_.model.get_accuracy_cm(gnss_level);
}

Observation SampleFilter::get_observation() const {
  Observation observation = accepted_;
  if (observation.time_s < shift_until_s_) {
    observation.accuracy_cm = std::max(observation.accuracy_cm, shift_error_cm_);
  }
  return observation;
}

std::uint64_t SampleFilter::get_reach_cm(const Observation& origin, IncidentTimeS time_s) const {
  const TrackModel& model = context_.model;
  return model.get_reach_model().get_reach_cm(
      model.get_motion_state(origin.motion),
      static_cast<std::uint32_t>(time_s - origin.time_s) * 1000);
}

bool SampleFilter::is_reachable(const Observation& origin, const Observation& target) const {
  return origin.time_s == no_time || get_distance_cm(origin.position, target.position) <=
                                         get_reach_cm(origin, target.time_s) + origin.accuracy_cm +
                                             target.accuracy_cm + rounding_cm;
}

void SampleFilter::record_shift(const Observation& observation) {
  const std::uint64_t error_cm = get_reach_cm(accepted_, observation.time_s) +
                                 get_distance_cm(accepted_.position, observation.position) +
                                 get_observation().accuracy_cm;
  shift_error_cm_ = static_cast<std::uint32_t>(
      std::min<std::uint64_t>(error_cm, context_.model.get_accuracy_cm(gnss_level_count - 1)));
  shift_until_s_ = observation.time_s + wide_limit_duration_s;
}

void SampleFilter::check_speed(IncidentTimeS time_s, double least_speed_mps, bool is_aboard) {
  const MotionLimits& limits = context_.provisioning.motion;
  // A sample's velocity is that of the second just travelled, which may have been aboard.
  const IncidentTimeS previous_time_s = accepted_.time_s;
  const bool was_on_foot = !is_aboard && !was_aboard_ && previous_time_s != no_time &&
                           time_s - previous_time_s <= max_sample_lag_s + 1;
  if (least_speed_mps * 100 > airborne_speed_cmps) {
    fast_airborne_until_s_ = time_s + wide_limit_duration_s;
  }
  if (least_speed_mps > limits.vehicle_speed_mps) {
    airborne_until_s_ = time_s + wide_limit_duration_s;
  } else if (least_speed_mps > limits.foot_speed_mps && was_on_foot) {
    aboard_until_s_ = time_s + wide_limit_duration_s;
  }
  was_aboard_ = is_aboard;
  least_speed_cmps_ = static_cast<std::uint32_t>(std::max(0.0, least_speed_mps * 100));
}

MotionClass SampleFilter::classify_motion(IncidentTimeS time_s, double ceiling_mps,
                                          bool is_aboard) const {
  if (time_s < airborne_until_s_) {
    return time_s < fast_airborne_until_s_ ? fast_airborne_motion : airborne_motion;
  }
  return is_aboard || time_s < aboard_until_s_
             ? context_.model.get_aboard_class(static_cast<std::uint32_t>(ceiling_mps * 100 + 1))
             : foot_motion;
}

bool SampleFilter::add_sample(IncidentTimeS time_s, const GnssSample& sample, bool is_aboard) {
  if (std::max(std::llabs(sample.position.east_cm), std::llabs(sample.position.north_cm)) >
      max_coordinate_cm + 100'000) {
    return false;
  }
  if (std::exchange(is_shift_restored_, false)) {
    shift_until_s_ = time_s + wide_limit_duration_s;
  }
  cold_start_error_cm_ = sample.is_cold_start ? sample.accuracy_cm : 0;
  if (sample.is_in_aircraft) {
    airborne_until_s_ = std::max(airborne_until_s_, time_s + 1);
  }
  const double speed_mps =
      get_distance_cm({sample.velocity.east_cmps, sample.velocity.north_cmps}, {}) / 100.0;
  const double speed_error_mps = context_.provisioning.gnss.velocity_accuracy_mps + rounding_mps;
  check_speed(time_s, speed_mps - speed_error_mps, is_aboard);
  const double ceiling_mps = speed_mps + speed_error_mps;

  Observation observation{time_s, sample.position, sample.accuracy_cm,
                          classify_motion(time_s, ceiling_mps, is_aboard), sample.velocity};
  if (const Observation restored = std::exchange(restored_, {});
      restored.time_s <= time_s && !is_reachable(restored, observation)) {
    accepted_ = restored;
    record_shift(observation);
  } else if (!is_reachable(accepted_, observation)) {
    const bool is_steady = refused_count_ > 0 && is_reachable(refused_, observation);
    refused_ = observation;
    if (++refused_count_ < lasting_shift_sample_count) {
      return false;
    }
    record_shift(observation);
    // Samples that also contradict each other come from movement beyond the limits.
    airborne_until_s_ = is_steady ? airborne_until_s_ : time_s + wide_limit_duration_s;
    checkpoint_ = {};
  } else if (!is_reachable(checkpoint_, observation)) {
    (checkpoint_.motion == foot_motion ? aboard_until_s_ : airborne_until_s_) =
        time_s + wide_limit_duration_s;
    checkpoint_ = {};
  }
  observation.motion = classify_motion(time_s, ceiling_mps, is_aboard);
  observation.slow_count =
      is_driving(observation.motion)
          ? 0
          : static_cast<std::uint8_t>(std::min(accepted_.slow_count + 1, UINT8_MAX));
  accepted_ = observation;
  refused_count_ = 0;
  if (checkpoint_.time_s == no_time || time_s - checkpoint_.time_s >= checkpoint_interval_s) {
    checkpoint_ = observation;
  }
  return true;
}

}  // namespace ridgeline::core
