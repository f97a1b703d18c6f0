#pragma once

#include <array>
#include <string_view>

#include "scenario/scenario.hpp"
#include "scenario/table_reader.hpp"

namespace ridgeline {

inline constexpr double min_bitrate_bps = 100;

inline constexpr std::array<std::string_view, 8> parameter_table_names = {
    "origin", "radio", "channel", "gnss", "motion", "budget", "storage", "terrain"};

/// Calls `visit(key, member, range)` for each scalar numeric key of the table `table_name`. The
/// loader and the writer share this list. `ScenarioType` is `Scenario`, optionally const.
template <typename ScenarioType, typename Visitor>
void visit_number_keys(ScenarioType& scenario, std::string_view table_name, Visitor&& visit) {
  const auto declare = [&](std::string_view key, auto& member, double min, double max) {
    visit(key, member, ValueRange{min, max});
  };
  if (table_name == "origin") {
    declare("latitude_deg", scenario.origin.latitude_deg, -90, 90);
    declare("longitude_deg", scenario.origin.longitude_deg, -180, 180);
  } else if (table_name == "radio") {
    declare("bitrate_bps", scenario.radio.bitrate_bps, min_bitrate_bps, 1e7);
    declare("overhead_bytes", scenario.radio.overhead_bytes, 0, 255);
    declare("max_payload_bytes", scenario.radio.max_payload_bytes, 1, max_frame_payload_bytes);
    declare("turnaround_ms", scenario.radio.turnaround_ms, 0, 1000);
    declare("sensitivity_dbm", scenario.radio.sensitivity_dbm, -200, 0);
    declare("carrier_sense_us", scenario.radio.carrier_sense_us, 0, 100'000);
    declare("rssi_bias_db", scenario.radio.rssi_bias_db, 0, 30);
    declare("rssi_noise_db", scenario.radio.rssi_noise_db, 0, 30);
  } else if (table_name == "channel") {
    declare("range_m", scenario.channel.range_m, 1, 1e6);
    declare("path_loss_exponent", scenario.channel.path_loss_exponent, 1, 10);
    declare("shadowing_db", scenario.channel.shadowing_db, 0, 30);
    declare("shadowing_distance_m", scenario.channel.shadowing_distance_m, 0.1, 1e6);
    declare("capture_db", scenario.channel.capture_db, 0, 100);
    declare("loss", scenario.channel.loss, 0, 1);
    declare("loss_burst_s", scenario.channel.loss_burst_s, 0.001, 3600);
    declare("corruption", scenario.channel.corruption, 0, 1);
    declare("max_scored_loss", scenario.channel.max_scored_loss, 0.30, 1);
  } else if (table_name == "gnss") {
    declare("accuracy_m", scenario.gnss.accuracy_m, 0, 1000);
    declare("error_sigma_m", scenario.gnss_error.error_sigma_m, 0, 1000);
    declare("error_correlation_s", scenario.gnss_error.error_correlation_s, 0, 1e6);
    declare("velocity_accuracy_mps", scenario.gnss.velocity_accuracy_mps, 0, 20);
    declare("first_fix_s", scenario.gnss_error.first_fix_s, 0, 3600);
    declare("time_error_us", scenario.gnss.time_error_us, 0, 100'000);
    declare("drift_ppm", scenario.gnss.drift_ppm, 0, 1000);
    declare("latency_ms", scenario.gnss.latency_ms, 0, 1000);
  } else if (table_name == "motion") {
    // The upper bounds keep a measured velocity within `Velocity`'s 16 bits.
    declare("foot_speed_mps", scenario.motion.foot_speed_mps, 0.1, 300);
    declare("vehicle_speed_mps", scenario.motion.vehicle_speed_mps, 0.1, 300);
    declare("vehicle_acceleration_mps2", scenario.motion.vehicle_acceleration_mps2, 0.01, 300);
    declare("boarding_s", scenario.motion.boarding_s, 0, 3600);
  } else if (table_name == "budget") {
    declare("airtime", scenario.budget.airtime, 0.0001, 1);
    declare("battery_wh", scenario.budget.battery_wh, 0.001, 1e6);
    declare("initial_charge", scenario.budget.initial_charge, 0, 1);
    declare("reserve", scenario.budget.reserve, 0, 1);
    declare("shift_s", scenario.budget.shift_s, 1, max_duration_s);
    declare("base_mw", scenario.budget.base_mw, 0, 1e6);
    declare("receive_mw", scenario.budget.receive_mw, 0, 1e6);
    declare("transmit_mw", scenario.budget.transmit_mw, 0, 1e6);
    declare("amplifier_efficiency", scenario.budget.amplifier_efficiency, 0.001, 1);
  } else if (table_name == "storage") {
    declare("sync_ms", scenario.storage.sync_ms, 5, 60'000);
  } else if (table_name == "terrain") {
    declare("antenna_height_m", scenario.terrain.antenna_height_m, 0, 1000);
    declare("frequency_mhz", scenario.terrain.frequency_mhz, 30, 10'000);
  }
}

/// Like `visit_number_keys`, for the keys that the writer omits at their defaults.
template <typename ScenarioType, typename Visitor>
void visit_optional_number_keys(ScenarioType& scenario, std::string_view table_name,
                                Visitor&& visit) {
  const auto declare = [&](std::string_view key, auto& member, double min, double max) {
    visit(key, member, ValueRange{min, max});
  };
  if (table_name == "radio") {
    declare("spreading_factor", scenario.radio.spreading_factor, 0, 12);
    declare("bandwidth_hz", scenario.radio.bandwidth_hz, 1000, 1e7);
    declare("coding_rate", scenario.radio.coding_rate, 5, 8);
    declare("preamble_symbols", scenario.radio.preamble_symbols, 6, 64);
  } else if (table_name == "channel") {
    declare("bit_error_rate", scenario.channel.bit_error_rate, 0, 0.01);
    declare("carrier_miss", scenario.channel.carrier_miss, 0, 1);
    declare("carrier_margin_db", scenario.channel.carrier_margin_db, 0, 100);
    declare("tx_power_spread_db", scenario.channel.tx_power_spread_db, 0, 30);
    declare("sensitivity_spread_db", scenario.channel.sensitivity_spread_db, 0, 30);
    declare("noise_rise_db", scenario.channel.noise_rise_db, 0, 30);
  } else if (table_name == "budget") {
    declare("hourly_airtime", scenario.budget.hourly_airtime, 0.0001, 1);
  }
}

}  // namespace ridgeline
