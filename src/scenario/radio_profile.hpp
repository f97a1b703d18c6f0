#pragma once

#include <span>
#include <string_view>

#include "scenario/scenario.hpp"

namespace ridgeline {

/// The values of a radio that can be bought. docs/hardware.md names the source of each.
struct RadioProfile {
  std::string_view name;
  /// The default of `radio.region`.
  std::string_view region_name;
  RadioParameters radio;
  double capture_db = 0;
  double bit_error_rate = 0;
  double receive_mw = 0;
  double transmit_mw = 0;
  double amplifier_efficiency = 0;
};

std::span<const RadioProfile> list_radio_profiles();
/// Returns null if no profile has this name.
const RadioProfile* find_radio_profile(std::string_view name);

/// Returns a scenario that has only the defaults under these values of `radio.profile` and
/// `radio.region`. A name that is not listed, such as an empty one, changes no default.
Scenario make_default_scenario(std::string_view profile_name, std::string_view region_name);

/// Returns `radio` with the `bitrate_bps` and `overhead_bytes` that its LoRa fields give.
RadioParameters derive_lora_means(RadioParameters radio);

}  // namespace ridgeline
