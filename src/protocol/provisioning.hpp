#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "protocol/types.hpp"

namespace ridgeline {

inline constexpr std::size_t max_power_level_count = 8;
using IncidentKey = std::array<std::uint8_t, 16>;

/// WGS 84 coordinates.
struct GeodeticPosition {
  double latitude_deg = 0;
  double longitude_deg = 0;
  friend bool operator==(const GeodeticPosition&, const GeodeticPosition&) = default;
};

/// The scenario's `[radio]` table.
struct RadioParameters {
  double bitrate_bps = 20000;
  std::uint32_t overhead_bytes = 7;
  std::uint32_t max_payload_bytes = 255;
  double turnaround_ms = 1.0;
  /// The first `power_level_count` values are valid, in descending order.
  std::array<double, max_power_level_count> tx_power_dbm = {30, 20, 10, 0};
  std::uint32_t power_level_count = 4;
  double sensitivity_dbm = -105;
  /// A carrier is detected only after it has been on air this long.
  double carrier_sense_us = 400;
  /// Bound on each receiver's constant signal strength error.
  double rssi_bias_db = 3;
  /// Standard deviation of the signal strength error of each frame.
  double rssi_noise_db = 1.5;
  /// If false, a receiver past one frame's `overhead_bytes` misses frames that start during it.
  bool late_capture = false;
};

/// The bounds in the scenario's `[gnss]` table.
struct GnssLimits {
  double accuracy_m = 5;
  double velocity_accuracy_mps = 0.5;
  double time_error_us = 50;
  double drift_ppm = 20;
  /// Bound on the time from a GNSS second to the delivery of its sample.
  double latency_ms = 0;
};

/// The scenario's `[motion]` table.
struct MotionLimits {
  double foot_speed_mps = 5;
  double vehicle_speed_mps = 35;
  double vehicle_acceleration_mps2 = 3;
  double boarding_s = 20;
};

/// The scenario's `[budget]` table.
struct Budget {
  /// The share of the battery by which use may exceed its pro rata share before `shift_s`.
  static constexpr double lead_share = 0.01;

  /// Returns the mean power that leaves `reserve` of a full battery after `shift_s`.
  [[nodiscard]] constexpr double get_allowed_power_mw() const {
    return (1 - reserve) * battery_wh * 3.6e6 / shift_s;
  }
  [[nodiscard]] constexpr double get_listening_power_mw() const { return base_mw + receive_mw; }

  double airtime = 0.10;
  double battery_wh = 4.4;
  double reserve = 0.20;
  double shift_s = 50400;
  double base_mw = 150;
  double receive_mw = 60;
  double transmit_mw = 100;
  double amplifier_efficiency = 0.33;
  /// The share of `battery_wh` at the start of the shift. A radio that measures less uses that.
  double initial_charge = 1;
};

/// An age in milliseconds of up to this fits 32 bits.
inline constexpr IncidentTimeS max_incident_duration_s = 40 * 24 * 3600;

/// Everything that a radio knows at boot, apart from its protocol settings and its storage.
struct Provisioning {
  RadioId radio_id = 0;
  std::uint32_t radio_count = 0;
  IncidentKey key{};
  /// GNSS times outside this window are refused. The shift starts with the window.
  std::int64_t incident_start_unix_s = 0;
  IncidentTimeS incident_duration_s = 0;
  /// The host needs each frame this long before its start, in addition to `radio.turnaround_ms`.
  std::int64_t transmit_lead_us = 0;
  /// The host implements `Transmission::idle_from_us`, and the node never calls `is_channel_busy`.
  /// Off by default, because it needs support from the host. Turn it on if `transmit_lead_us` is
  /// not 0: a turn then takes 1.9 ms instead of 11.9 ms at a lead of 5 ms. See
  /// journal/real-time-medium.md.
  bool has_listen_before_talk = false;
  RadioParameters radio;
  GnssLimits gnss;
  MotionLimits motion;
  Budget budget;
  /// Where `Position` is zero. The host projects; the node only refuses data of another origin.
  GeodeticPosition origin{};
};

/// Returns the time on air of a frame with `payload_bytes`, rounded up.
constexpr std::int64_t get_airtime_us(const RadioParameters& radio, std::size_t payload_bytes) {
  const double exact_us =
      static_cast<double>(radio.overhead_bytes + payload_bytes) * 8e6 / radio.bitrate_bps;
  const auto truncated_us = static_cast<std::int64_t>(exact_us);
  return truncated_us + (static_cast<double>(truncated_us) < exact_us ? 1 : 0);
}

}  // namespace ridgeline
