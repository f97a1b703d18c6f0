#pragma once

#include <cstddef>
#include <cstdint>

namespace ridgeline {

/// Radio number, from 0 to `radio_count - 1`.
using RadioId = std::uint16_t;
/// Reading of a radio's own monotonic clock. It starts at 0 at boot and drifts.
using LocalTimeUs = std::int64_t;
/// GNSS time in whole seconds since `Provisioning::incident_start_unix_s`.
using IncidentTimeS = std::int32_t;

inline constexpr std::int64_t microseconds_per_second = 1'000'000;
inline constexpr std::size_t max_radio_count = 8192;
inline constexpr std::size_t max_frame_payload_bytes = 255;
inline constexpr std::size_t storage_capacity_bytes = std::size_t{3} << 19U;
/// Largest supported distance from the origin along either axis.
inline constexpr std::int32_t max_coordinate_cm = 10'000'000;
/// An entry is live only while its age is below this.
inline constexpr std::uint32_t stale_age_ms = 60'000;
/// A report can carry a GNSS sample that is up to this much older than the report's time.
inline constexpr IncidentTimeS max_sample_lag_s = 7;

/// Point in the incident's east-north tangent plane.
struct Position {
  std::int32_t east_cm = 0;
  std::int32_t north_cm = 0;
  friend bool operator==(const Position&, const Position&) = default;
};

struct Velocity {
  std::int16_t east_cmps = 0;
  std::int16_t north_cmps = 0;
  friend bool operator==(const Velocity&, const Velocity&) = default;
};

/// One of a radio's GNSS samples, rounded, with the parameters that the predictor needs.
struct Fix {
  IncidentTimeS time_s = 0;
  Position position;
  Velocity velocity;
  /// The interval between the subject's reports, if the predictor is to delay the estimate between
  /// them for a smaller radius. 0 selects constant velocity.
  std::uint16_t period_s = 0;
  friend bool operator==(const Fix&, const Fix&) = default;
};

/// Output of a GNSS receiver for one whole GNSS second.
struct GnssSample {
  std::int64_t unix_time_s = 0;
  /// Local clock at `unix_time_s`, within `GnssLimits::time_error_us`.
  LocalTimeUs local_time_us = 0;
  Position position;
  Velocity velocity;
  /// Bound on the error of `position`.
  std::uint32_t accuracy_cm = 0;
  /// The radio is in an aircraft, so the vehicle limits do not apply.
  bool is_in_aircraft = false;
  /// `accuracy_cm` covers a recent cold start of the receiver. The host cannot tell that after its
  /// own restart, so the node stores the bound.
  bool is_cold_start = false;
};

/// What a confirmation states about how fast its subject can move afterwards.
struct MotionState {
  /// Bound on the speed at the confirmation. Values below the foot speed count as the foot speed.
  std::uint16_t speed_ceiling_cmps = 0;
  /// The foot speed limit holds for at least this long after the confirmation.
  std::uint16_t foot_limit_s = 0;
  bool is_aboard = false;
  friend bool operator==(const MotionState&, const MotionState&) = default;
};

enum class EntryStatus : std::uint8_t { unknown, live, stale, recovered };

/// One subject on an observer's map. Only `status` and the flag fields are valid for `unknown`.
struct MapEntry {
  /// Time and position of the fix; for `recovered`, of the last known position.
  IncidentTimeS fix_time_s = 0;
  Position fix_position;
  /// Predictor output at `estimate_time_s`; for `recovered`, equal to `fix_position`.
  Position estimate;
  /// The observer's current second for `live`; the confirmation's for `stale` and `recovered`.
  IncidentTimeS estimate_time_s = 0;
  std::uint32_t radius_cm = 0;
  /// Upper bound on the time since the last confirmation.
  std::uint32_t age_ms = 0;
  MotionState motion;
  EntryStatus status = EntryStatus::unknown;
  bool has_emergency = false;
  /// Orders the values of `has_emergency` for one subject, across observers and restarts: the
  /// greater one wins. It is below 2^47. 0 means that the observer knows of no raise and no clear,
  /// or that the protocol does not order flags.
  std::uint64_t flag_version = 0;
  friend bool operator==(const MapEntry&, const MapEntry&) = default;
};

}  // namespace ridgeline
