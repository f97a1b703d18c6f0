#pragma once

#include <cstdint>

#include "protocol/provisioning.hpp"

namespace ridgeline::core {

/// Returns the lowest power that leaves 12 dB of margin to a peer that is heard with `rssi_dbm` at
/// full power.
inline std::uint8_t find_power_index(const RadioParameters& radio, float rssi_dbm) {
  constexpr double min_margin_db = 12;
  const double spare_db = rssi_dbm - radio.sensitivity_dbm - min_margin_db;
  std::uint8_t index = 0;
  while (index + 1U < radio.power_level_count &&
         radio.tx_power_dbm[0] - radio.tx_power_dbm.at(index + 1) <= spare_db) {
    ++index;
  }
  return index;
}

}  // namespace ridgeline::core
