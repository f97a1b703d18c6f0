#include "daemon/gpsd_conversion.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numbers>

#include "protocol/tracking/track.hpp"

namespace ridgeline {
namespace {

/// Allowance for the kernel's timestamp of a pulse.
constexpr double pulse_error_us = 10;
/// Allowance for this process's polling and scheduling.
constexpr double arrival_interval_us = 200'000;
/// A receiver that sends one sample a second cannot take longer without falling behind.
constexpr double default_latency_ms = 1000;
/// gpsd's error estimate is at best a 95th percentile.
constexpr double error_estimate_factor = 2;
/// A report this near to a whole second belongs to that second.
constexpr std::int64_t max_epoch_jitter_us = 10'000;
/// The largest speed that fits `Velocity`.
constexpr double max_speed_mps = 327;

/// The host clock at a GNSS time, within `error_us`.
struct TimeEstimate {
  HostTimeUs host_time_us = 0;
  double error_us = 0;
};

std::optional<TimeEstimate> estimate_time(const GpsdConversionSettings& settings,
                                          const GpsdReport& report,
                                          const std::optional<GpsdPulse>& pulse) {
  if (settings.time_source == GnssTimeSource::host) {
    return TimeEstimate{report.unix_time_us - report.wall_clock_offset_us,
                        settings.gnss.time_error_us};
  }
  if (settings.time_source == GnssTimeSource::arrival) {
    const HostTimeUs earliest_us = report.earliest_arrival_us - get_latency_us(settings.gnss);
    const std::int64_t half_width_us = (report.latest_arrival_us - earliest_us + 1) / 2;
    return TimeEstimate{earliest_us + half_width_us, static_cast<double>(half_width_us)};
  }
  if (!pulse) {
    return std::nullopt;
  }
  const std::int64_t interval_us = report.unix_time_us - pulse->unix_time_us;
  const double drift_us =
      static_cast<double>(std::abs(interval_us)) * settings.gnss.drift_ppm / 1e6;
  return TimeEstimate{pulse->host_time_us + interval_us, pulse_error_us + drift_us};
}

/// Returns why `time` is unusable, or an empty string.
std::string find_time_error(const GpsdConversionSettings& settings, const GpsdReport& report,
                            const std::optional<TimeEstimate>& time) {
  if (!time) {
    return "gpsd reports no pulse per second; see --gpsd-time";
  }
  if (time->error_us > settings.gnss.time_error_us) {
    return fmt::format("the sample's time error of {:.0f} us exceeds gnss.time_error_us={}",
                       time->error_us, settings.gnss.time_error_us);
  }
  const auto error_us = static_cast<std::int64_t>(time->error_us);
  if (report.latest_arrival_us < time->host_time_us - error_us ||
      report.earliest_arrival_us >
          time->host_time_us + error_us + max_sample_lag_s * microseconds_per_second) {
    return fmt::format("the report arrived {:.3f} s after its GNSS time, outside 0 to {} s",
                       static_cast<double>(report.latest_arrival_us - time->host_time_us) / 1e6,
                       max_sample_lag_s);
  }
  return {};
}

double get_speed_limit_mps(const GpsdConversionSettings& settings) {
  if (settings.kind == RadioKind::aircraft) {
    return std::max(settings.motion.vehicle_speed_mps, core::airborne_speed_cmps / 100.0);
  }
  return settings.kind == RadioKind::foot ? settings.motion.foot_speed_mps
                                          : settings.motion.vehicle_speed_mps;
}

/// No radius depends on the direction, so a missing `track_deg` is north.
Velocity convert_velocity(double speed_mps, double track_deg) {
  const double track_rad = std::isfinite(track_deg) ? track_deg * std::numbers::pi / 180 : 0;
  return {static_cast<std::int16_t>(std::lround(speed_mps * 100 * std::sin(track_rad))),
          static_cast<std::int16_t>(std::lround(speed_mps * 100 * std::cos(track_rad)))};
}

}  // namespace

std::int64_t get_latency_us(const GnssLimits& limits) {
  return std::llround(limits.latency_ms * 1000);
}

GnssLimits widen_gnss_limits(GnssLimits limits, GnssTimeSource source) {
  limits.latency_ms = limits.latency_ms > 0 ? limits.latency_ms : default_latency_ms;
  const double arrival_error_us = (get_latency_us(limits) + arrival_interval_us) / 2;
  limits.time_error_us = std::max(
      limits.time_error_us, source == GnssTimeSource::arrival ? arrival_error_us : pulse_error_us);
  return limits;
}

std::int64_t get_report_second(std::int64_t unix_time_us) {
  return (unix_time_us + max_epoch_jitter_us) / microseconds_per_second;
}

double bound_later_speed_mps(const GpsdConversionSettings& settings, double speed_mps,
                             std::int64_t interval_us) {
  // Only a vehicle's radius grows from its stated speed.
  if (settings.kind == RadioKind::foot) {
    return speed_mps;
  }
  const double gain_mps =
      settings.motion.vehicle_acceleration_mps2 * static_cast<double>(interval_us) / 1e6;
  return std::fmin(std::fmax(settings.motion.vehicle_speed_mps, speed_mps), speed_mps + gain_mps);
}

GpsdReport backdate_report(const GpsdConversionSettings& settings, GpsdReport report,
                           std::int64_t interval_us) {
  report.unix_time_us -= interval_us;
  report.position_spread_m += std::fmax(get_speed_limit_mps(settings), report.speed_mps) *
                              static_cast<double>(interval_us) / 1e6;
  return report;
}

std::variant<GnssDelivery, std::string> convert_gpsd_report(const GpsdConversionSettings& settings,
                                                            const GpsdReport& report,
                                                            const std::optional<GpsdPulse>& pulse) {
  const std::optional<TimeEstimate> time = estimate_time(settings, report, pulse);
  if (std::string error = find_time_error(settings, report, time); !error.empty()) {
    return error;
  }
  const Vector2 position_cm = LocalProjection(settings.origin).to_local(report.position) * 100;
  // The negated comparisons also refuse NaN.
  if (!(std::abs(position_cm.east) <= max_coordinate_cm &&
        std::abs(position_cm.north) <= max_coordinate_cm)) {
    return fmt::format("position {:.5f}, {:.5f} is more than {} km from the scenario's origin",
                       report.position.latitude_deg, report.position.longitude_deg,
                       max_coordinate_cm / 100'000);
  }
  const double speed_limit_mps = get_speed_limit_mps(settings);
  const double speed_mps = std::isnan(report.speed_mps) ? speed_limit_mps : report.speed_mps;
  if (speed_mps < 0 || speed_mps > max_speed_mps) {
    return fmt::format("speed_mps={} is outside 0 to {}", speed_mps, max_speed_mps);
  }
  // A receiver may sample between whole seconds. The accuracy covers the movement in between.
  const std::int64_t shift_us =
      get_report_second(report.unix_time_us) * microseconds_per_second - report.unix_time_us;
  const double accuracy_m =
      std::fmax(std::max({settings.gnss.accuracy_m, settings.receiver_accuracy_m,
                          report.cold_start_accuracy_m}),
                error_estimate_factor * report.error_m) +
      report.position_spread_m + speed_limit_mps * static_cast<double>(std::abs(shift_us)) / 1e6;
  return GnssDelivery{
      .unix_time_s = (report.unix_time_us + shift_us) / microseconds_per_second,
      .sample_time_us = time->host_time_us + shift_us,
      .position = {static_cast<std::int32_t>(std::lround(position_cm.east)),
                   static_cast<std::int32_t>(std::lround(position_cm.north))},
      .velocity = convert_velocity(speed_mps, report.track_deg),
      .accuracy_cm = static_cast<std::uint32_t>(std::min(std::ceil(accuracy_m * 100), 1e9)),
      .is_aboard = settings.kind != RadioKind::foot,
      .is_cold_start = report.cold_start_accuracy_m > 0};
}

}  // namespace ridgeline
