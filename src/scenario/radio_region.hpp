#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "scenario/scenario.hpp"

namespace ridgeline {

/// The rules for one fixed channel in a band. docs/hardware.md names their sources.
struct RadioRegion {
  std::string_view name;
  /// For error messages.
  std::string_view rule;
  /// The default of `terrain.frequency_mhz`, and the edges of the band.
  double frequency_mhz = 0;
  double min_frequency_mhz = 0;
  double max_frequency_mhz = 0;
  std::uint32_t min_bandwidth_hz = 1;
  std::uint32_t max_bandwidth_hz = std::numeric_limits<std::uint32_t>::max();
  double max_power_dbm = std::numeric_limits<double>::infinity();
  /// Also the default of `budget.hourly_airtime`.
  double max_hourly_airtime = 1;
};

std::span<const RadioRegion> list_radio_regions();
/// Returns null if no region has this name.
const RadioRegion* find_radio_region(std::string_view name);

/// A key whose value breaks a rule.
struct RegionError {
  std::string_view table_name;
  std::string_view key;
  /// States the value, the limit and the rule.
  std::string cause;
};

/// Returns the first rule of `scenario.radio_region` that the parameter tables break.
std::optional<RegionError> find_region_error(const Scenario& scenario);
/// Returns `RegionError::cause` if the region does not allow a transmitter of `power_dbm`.
std::optional<std::string> find_power_error(const Scenario& scenario, double power_dbm);

}  // namespace ridgeline
