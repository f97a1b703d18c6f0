#pragma once

#include <cstddef>

#include "scenario/random.hpp"
#include "scenario/scenario.hpp"

namespace ridgeline {

/// How one radio differs from `[radio]`, for the whole run. The radio does not know it.
struct RadioDeviation {
  /// Added to the radiated power, and not to the power drawn from the battery.
  double tx_power_db = 0;
  /// Added to the thresholds of reception and of carrier sense.
  double sensitivity_db = 0;
  /// Added to the noise, and so to the threshold of reception only. At least 0.
  double noise_rise_db = 0;

  [[nodiscard]] double get_threshold_db() const { return sensitivity_db + noise_rise_db; }
};

inline bool has_unequal_radios(const ChannelParameters& channel) {
  return channel.tx_power_spread_db + channel.sensitivity_spread_db + channel.noise_rise_db > 0;
}

/// The fields are independent, and uniform within their bounds.
inline RadioDeviation draw_radio_deviation(const Scenario& scenario, std::size_t radio) {
  auto random = RandomGenerator(scenario.seed, RandomStream::radio_deviation).derive(radio);
  return {random.draw_symmetric(scenario.channel.tx_power_spread_db),
          random.draw_symmetric(scenario.channel.sensitivity_spread_db),
          random.draw_uniform() * scenario.channel.noise_rise_db};
}

}  // namespace ridgeline
