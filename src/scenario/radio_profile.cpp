#include "scenario/radio_profile.hpp"

#include <algorithm>
#include <array>
#include <cmath>

#include "scenario/radio_region.hpp"

namespace ridgeline {
namespace {

/// A maker measures the sensitivity at the connector or the chip, without an antenna or a body.
constexpr double handheld_loss_db = 4;

const auto& get_profiles() {
  static const auto profiles = std::to_array<RadioProfile>({
      {.name = "sx1262-lora",
       .region_name = "us-915",
       .radio = derive_lora_means({.tx_power_dbm = {22, 14, 6, -2},
                                   .sensitivity_dbm = -117 + handheld_loss_db,
                                   .carrier_sense_us = 1152,
                                   .spreading_factor = 7,
                                   .bandwidth_hz = 500'000}),
       .capture_db = 6,
       // 1% of the frames with 64 bytes of payload and a CRC.
       .bit_error_rate = 5.4e-5,
       .receive_mw = 23,
       .transmit_mw = 108,
       .amplifier_efficiency = 0.55},
      {.name = "sx1262-gfsk",
       .region_name = "eu-869",
       .radio = {.bitrate_bps = 38'400,
                 .overhead_bytes = 7,
                 .tx_power_dbm = {22, 14, 6, -2},
                 .sensitivity_dbm = -109 + handheld_loss_db,
                 .bandwidth_hz = 118'400},
       .capture_db = 9,
       .bit_error_rate = 0.001,
       .receive_mw = 21,
       .transmit_mw = 108,
       .amplifier_efficiency = 0.55},
      {.name = "narrowband-9600",
       .region_name = "licensed",
       .radio = {.bitrate_bps = 9600,
                 .overhead_bytes = 7,
                 .turnaround_ms = 2,
                 .tx_power_dbm = {30, 20, 10},
                 .power_level_count = 3,
                 // The maker states -113 dBm for 1% of bit errors, and 0.1% takes 2 dB more.
                 .sensitivity_dbm = -111 + handheld_loss_db,
                 .carrier_sense_us = 1000,
                 .bandwidth_hz = 12'500},
       .capture_db = 12,
       .bit_error_rate = 0.001,
       .receive_mw = 60,
       .transmit_mw = 100,
       .amplifier_efficiency = 0.33},
  });
  return profiles;
}

void apply_profile(const RadioProfile& profile, Scenario& scenario) {
  scenario.radio = profile.radio;
  scenario.budget.receive_mw = profile.receive_mw;
  scenario.budget.transmit_mw = profile.transmit_mw;
  scenario.budget.amplifier_efficiency = profile.amplifier_efficiency;
  ChannelParameters& channel = scenario.channel;
  channel.capture_db = profile.capture_db;
  channel.bit_error_rate = profile.bit_error_rate;
  channel.mid_frame_fades = true;
  channel.carrier_miss = 0.05;
  channel.tx_power_spread_db = 2;
  channel.sensitivity_spread_db = 2;
  channel.noise_rise_db = 4;
}

}  // namespace

std::span<const RadioProfile> list_radio_profiles() { return get_profiles(); }

const RadioProfile* find_radio_profile(std::string_view name) {
  const auto* profile = std::ranges::find(get_profiles(), name, &RadioProfile::name);
  return profile == get_profiles().end() ? nullptr : profile;
}

Scenario make_default_scenario(std::string_view profile_name, std::string_view region_name) {
  Scenario scenario;
  scenario.radio_profile = profile_name;
  scenario.radio_region = region_name;
  if (const RadioProfile* profile = find_radio_profile(profile_name)) {
    apply_profile(*profile, scenario);
  }
  if (const RadioRegion* region = find_radio_region(region_name)) {
    scenario.terrain.frequency_mhz = region->frequency_mhz;
    scenario.budget.hourly_airtime = region->max_hourly_airtime;
  }
  return scenario;
}

RadioParameters derive_lora_means(RadioParameters radio) {
  const auto block_bits = static_cast<double>(get_lora_block_bits(radio));
  radio.bitrate_bps = 1e6 * block_bits / (radio.coding_rate * get_lora_symbol_us(radio));
  // The mean of the excess airtime over all payload sizes.
  double excess_bytes = 0;
  for (std::size_t size = 1; size <= max_frame_payload_bytes; ++size) {
    excess_bytes +=
        get_exact_airtime_us(radio, size) * radio.bitrate_bps / 8e6 - static_cast<double>(size);
  }
  radio.overhead_bytes =
      static_cast<std::uint32_t>(std::lround(excess_bytes / max_frame_payload_bytes));
  return radio;
}

}  // namespace ridgeline
