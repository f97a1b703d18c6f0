#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "protocol/key_schedule.hpp"
#include "protocol/types.hpp"

namespace ridgeline {

inline constexpr std::size_t max_power_level_count = 8;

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
  /// 7 to 12 for LoRa, or 0 for FSK. With LoRa, `bitrate_bps` and `overhead_bytes` are the means
  /// that follow from this field and the next three, and only `get_airtime_us` is exact.
  std::uint8_t spreading_factor = 0;
  /// LoRa sends this many bits for every 4.
  std::uint8_t coding_rate = 5;
  std::uint8_t preamble_symbols = 8;
  /// The occupied bandwidth. It may be 0 for FSK.
  std::uint32_t bandwidth_hz = 0;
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
  /// The share of any hour that a radio may be on air. `airtime` limits any minute.
  double hourly_airtime = 1;
};

/// An age in milliseconds fits 32 bits for 49 days, and a notice's time bound its field for 48.
inline constexpr IncidentTimeS max_incident_duration_s = 47 * 24 * 3600;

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
  /// Without GNSS samples, the radio asks its neighbors for the time, and so keeps its map. That
  /// costs two frames every 30 s, so it is off by default. Turn it on for a radio that may stay
  /// indoors. See journal/mesh-time.md.
  bool uses_mesh_time = false;
  /// Gives the radio the command role. It is below `max_command_post_count`, and differs between
  /// the command posts of an incident. Other radios need not know it.
  std::optional<std::uint8_t> command_post_index = std::nullopt;
  KeySchedule key_schedule{};
};

constexpr double get_lora_symbol_us(const RadioParameters& radio) {
  return 1e6 * (1U << radio.spreading_factor) / radio.bandwidth_hz;
}

/// Returns the bits in `coding_rate` symbols. Symbols of 16 ms or more carry two bits less each.
constexpr std::size_t get_lora_block_bits(const RadioParameters& radio) {
  return std::size_t{4} * (radio.spreading_factor - (get_lora_symbol_us(radio) >= 16'000 ? 2 : 0));
}

/// Returns the time on air of a frame with `payload_bytes`. A LoRa frame has an explicit header
/// and no payload CRC.
constexpr double get_exact_airtime_us(const RadioParameters& radio, std::size_t payload_bytes) {
  if (radio.spreading_factor == 0) {
    return static_cast<double>(radio.overhead_bytes + payload_bytes) * 8e6 / radio.bitrate_bps;
  }
  // After the preamble come 4.25 symbols of sync and 8 of header, which also hold some payload.
  const std::size_t header_payload_bits = std::size_t{4} * radio.spreading_factor - 28;
  const std::size_t block_bits = get_lora_block_bits(radio);
  const std::size_t block_count =
      (8 * payload_bytes + block_bits - 1 - header_payload_bits) / block_bits;
  return (radio.preamble_symbols + 12.25 + static_cast<double>(block_count * radio.coding_rate)) *
         get_lora_symbol_us(radio);
}

/// Returns `get_exact_airtime_us`, rounded up.
constexpr std::int64_t get_airtime_us(const RadioParameters& radio, std::size_t payload_bytes) {
  const double exact_us = get_exact_airtime_us(radio, payload_bytes);
  const auto truncated_us = static_cast<std::int64_t>(exact_us);
  return truncated_us + (static_cast<double>(truncated_us) < exact_us ? 1 : 0);
}

/// Returns the longest payload, up to `max_payload_bytes`, that is on air for at most `airtime_s`,
/// or 0 if there is none.
constexpr std::size_t get_payload_capacity(const RadioParameters& radio, double airtime_s) {
  // LoRa's airtime rises in steps, of at most 6 bytes, around the line that the means describe.
  const bool is_lora = radio.spreading_factor != 0;
  const double bytes = airtime_s * radio.bitrate_bps / 8 - radio.overhead_bytes + (is_lora ? 6 : 0);
  auto capacity = static_cast<std::size_t>(std::clamp<double>(bytes, 0, radio.max_payload_bytes));
  while (is_lora && capacity > 0 && get_exact_airtime_us(radio, capacity) / 1e6 > airtime_s) {
    --capacity;
  }
  return capacity;
}

}  // namespace ridgeline
