#pragma once

#include <string>

#include "scenario/geodesy.hpp"

namespace ridgeline {

inline constexpr double max_mast_height_m = 1000;

/// One `[[repeater]]` table: a fixed radio that runs the same protocol as the others.
struct Repeater {
  std::string name;
  GeodeticPosition position;
  /// Antenna height above the ground.
  double mast_height_m = 6;
  /// The highest level. The others keep the steps of `radio.tx_power_dbm`, on which receivers rely.
  double tx_power_dbm = 0;
  double battery_wh = 0;
  friend bool operator==(const Repeater&, const Repeater&) = default;
};

/// Returns the `[[repeater]]` table.
std::string format_repeater(const Repeater& repeater);

}  // namespace ridgeline
