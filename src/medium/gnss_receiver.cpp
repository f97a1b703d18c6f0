#include "medium/gnss_receiver.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

#include "medium/normal_distribution.hpp"

namespace ridgeline {
namespace {

/// Rounding both axes to hundredths moves a vector by at most this.
constexpr double rounding_error = 0.0071;
/// `velocity_accuracy_mps` in standard deviations per axis.
constexpr double velocity_bound_sigmas = 3;

/// Shortens `error` so that it is within `bound` after rounding.
Vector2 clip_error(Vector2 error, double bound) {
  const double max_length = std::max(bound - rounding_error, 0.0);
  const double length = get_length(error);
  return length > max_length ? error * (max_length / length) : error;
}

template <typename Integer>
Integer to_hundredths(double value) {
  constexpr double limit = std::numeric_limits<Integer>::max();
  return static_cast<Integer>(std::lround(std::clamp(value * 100, -limit, limit)));
}

}  // namespace

GnssReceiver::GnssReceiver(const Scenario& scenario, RadioId radio)
    : limits_(scenario.gnss),
      sigma_m_(scenario.gnss_error.error_sigma_m),
      correlation_(std::exp(-1 / scenario.gnss_error.error_correlation_s)),
      first_fix_us_(to_microseconds(scenario.gnss_error.first_fix_s)),
      position_random_(RandomGenerator(scenario.seed, RandomStream::gnss_position).derive(radio)),
      measurement_random_(
          RandomGenerator(scenario.seed, RandomStream::gnss_measurement).derive(radio)),
      error_m_(draw_normal_vector(position_random_) * sigma_m_) {}

std::optional<GnssMeasurement> GnssReceiver::measure(IncidentTimeS time_s, const TrackState& truth,
                                                     const RadioCondition& condition,
                                                     TrueTimeUs boot_us) {
  const TrueTimeUs time_us = time_s * microseconds_per_second;
  if (!condition.is_running() || condition.has_gnss_outage || time_us < boot_us + first_fix_us_) {
    return std::nullopt;
  }
  advance_error(time_s);
  RandomGenerator random = measurement_random_.derive(time_s);
  const Vector2 position_m =
      truth.position_m + clip_error(error_m_, limits_.accuracy_m) + condition.gnss_offset_m;
  const double velocity_sigma_mps = limits_.velocity_accuracy_mps / velocity_bound_sigmas;
  const Vector2 velocity_mps =
      truth.velocity_mps +
      clip_error(draw_normal_vector(random) * velocity_sigma_mps, limits_.velocity_accuracy_mps);
  // Converting the pulse to a drifting clock's whole microseconds can add up to 1 us.
  const double time_error_us = random.draw_symmetric(std::max(limits_.time_error_us - 1, 0.0));
  return GnssMeasurement{
      .pulse_time_us = time_us + static_cast<std::int64_t>(time_error_us),
      .position = {to_hundredths<std::int32_t>(position_m.east),
                   to_hundredths<std::int32_t>(position_m.north)},
      .velocity = {to_hundredths<std::int16_t>(velocity_mps.east),
                   to_hundredths<std::int16_t>(velocity_mps.north)},
      .accuracy_cm = static_cast<std::uint32_t>(std::max(std::ceil(limits_.accuracy_m * 100), 1.0)),
      .is_aboard = truth.is_aboard && !condition.is_aboard_stuck};
}

void GnssReceiver::advance_error(IncidentTimeS time_s) {
  const double innovation_sigma_m = sigma_m_ * std::sqrt(1 - correlation_ * correlation_);
  for (; error_time_s_ < time_s; ++error_time_s_) {
    error_m_ = error_m_ * correlation_ + draw_normal_vector(position_random_) * innovation_sigma_m;
  }
}

}  // namespace ridgeline
