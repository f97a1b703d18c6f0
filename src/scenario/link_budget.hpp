#pragma once

#include <cmath>

#include "scenario/scenario.hpp"

namespace ridgeline {

/// `channel.range_m` holds over level ground with both antennas at this height.
inline constexpr double reference_antenna_height_m = 1.5;

/// Returns the highest path loss at which a frame at the highest power reaches the sensitivity.
inline double get_link_budget_db(const RadioParameters& radio) {
  return radio.tx_power_dbm[0] - radio.sensitivity_dbm;
}

/// Returns the default of `channel.range_m`: the range of `scenario.radio` over the path loss that
/// gives the default radio 2,500 m.
inline double derive_range_m(const Scenario& scenario) {
  const double extra_budget_db = get_link_budget_db(scenario.radio) - get_link_budget_db({});
  return ChannelParameters().range_m *
         std::pow(10, extra_budget_db / (10 * scenario.channel.path_loss_exponent));
}

}  // namespace ridgeline
