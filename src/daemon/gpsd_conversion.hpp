#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>

#include "link/messages.hpp"
#include "protocol/provisioning.hpp"
#include "scenario/geodesy.hpp"
#include "scenario/roster.hpp"

namespace ridgeline {

/// How the host clock's reading at a sample's GNSS time is found. See docs/gnss.md.
enum class GnssTimeSource : std::uint8_t {
  /// gpsd's timestamps of the receiver's pulse per second.
  pps,
  /// The host's wall clock, which the operator keeps within `gnss.time_error_us` of GNSS time.
  host,
  /// The arrival of the report, which follows the sample by up to `gnss.latency_ms`.
  arrival
};

std::int64_t get_latency_us(const GnssLimits& limits);

/// Returns `limits` with a latency and a time error that are no tighter than `source` supports.
GnssLimits widen_gnss_limits(GnssLimits limits, GnssTimeSource source);

/// A position report from gpsd, with host timestamps. A missing value is NaN.
struct GpsdReport {
  std::int64_t unix_time_us = 0;
  GeodeticPosition position{};
  double speed_mps = 0;
  double track_deg = 0;
  /// gpsd's estimate of the horizontal error.
  double error_m = 0;
  /// The report reached this process between these times.
  HostTimeUs earliest_arrival_us = 0;
  HostTimeUs latest_arrival_us = 0;
  /// The wall clock minus the host clock.
  std::int64_t wall_clock_offset_us = 0;
  /// The least error bound after a recent cold start, or 0.
  double cold_start_accuracy_m = 0;
  /// The distance to another position that may be the right one: the report's other, or that in
  /// WGS 84.
  double position_spread_m = 0;
};

/// A pulse per second.
struct GpsdPulse {
  std::int64_t unix_time_us = 0;
  HostTimeUs host_time_us = 0;
};

/// Covers the 46.7 m error of a parked consumer receiver; see journal/real-receivers.md.
inline constexpr double default_receiver_accuracy_m = 47;

struct GpsdConversionSettings {
  GnssTimeSource time_source = GnssTimeSource::pps;
  /// gpsd has no vehicle signal, so the radio counts as aboard unless this is `foot`.
  RadioKind kind = RadioKind::unspecified;
  GeodeticPosition origin;
  GnssLimits gnss;
  MotionLimits motion;
  /// The least bound on this receiver's position error.
  double receiver_accuracy_m = default_receiver_accuracy_m;
};

/// Returns the whole second of a report. Some receivers state it as slightly earlier at times.
std::int64_t get_report_second(std::int64_t unix_time_us);

/// Returns the speed for a sample that follows one with `speed_mps` by up to `interval_us`.
double bound_later_speed_mps(const GpsdConversionSettings& settings, double speed_mps,
                             std::int64_t interval_us);

/// Returns `report` with the time of its position, which is `interval_us` earlier. The speed may
/// be the later epoch's, so the accuracy covers all movement in between.
GpsdReport backdate_report(const GpsdConversionSettings& settings, GpsdReport report,
                           std::int64_t interval_us);

/// Returns the sample for the report's whole second, or why the report is outside the limits.
std::variant<GnssDelivery, std::string> convert_gpsd_report(const GpsdConversionSettings& settings,
                                                            const GpsdReport& report,
                                                            const std::optional<GpsdPulse>& pulse);

}  // namespace ridgeline
