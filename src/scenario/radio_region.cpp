#include "scenario/radio_region.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

namespace ridgeline {
namespace {

constexpr auto regions = std::to_array<RadioRegion>({
    {.name = "us-915",
     .rule = "47 CFR 15.247 requires a fixed channel in 902 to 928 MHz to be at least 500 kHz "
             "wide, and allows 1 W",
     .frequency_mhz = 915,
     .min_frequency_mhz = 902,
     .max_frequency_mhz = 928,
     .min_bandwidth_hz = 500'000,
     .max_power_dbm = 30},
    {.name = "eu-868",
     .rule = "ERC Recommendation 70-03 allows 25 mW and 1% of an hour in 868.0 to 868.6 MHz",
     .frequency_mhz = 868.3,
     .min_frequency_mhz = 868,
     .max_frequency_mhz = 868.6,
     .max_bandwidth_hz = 600'000,
     .max_power_dbm = 14,
     .max_hourly_airtime = 0.01},
    {.name = "eu-869",
     .rule = "ERC Recommendation 70-03 allows 500 mW and 10% of an hour in 869.4 to 869.65 MHz",
     .frequency_mhz = 869.525,
     .min_frequency_mhz = 869.4,
     .max_frequency_mhz = 869.65,
     .max_bandwidth_hz = 250'000,
     .max_power_dbm = 27,
     .max_hourly_airtime = 0.1},
    {.name = "licensed",
     .rule = "a narrowband license covers one 12.5 kHz channel",
     .frequency_mhz = 460,
     .max_frequency_mhz = std::numeric_limits<double>::infinity(),
     .max_bandwidth_hz = 12'500},
});

/// Returns the cause of an error if `value` is not from `min` to `max`.
std::optional<std::string> find_range_error(const RadioRegion& region, double value, double min,
                                            double max) {
  if (value >= min && value <= max) {
    return std::nullopt;
  }
  return fmt::format("{} is {} {}, the limit of radio.region = \"{}\": {}", value,
                     value < min ? "below" : "above", value < min ? min : max, region.name,
                     region.rule);
}

}  // namespace

std::span<const RadioRegion> list_radio_regions() { return regions; }

const RadioRegion* find_radio_region(std::string_view name) {
  const auto* region = std::ranges::find(regions, name, &RadioRegion::name);
  return region == regions.end() ? nullptr : region;
}

std::optional<std::string> find_power_error(const Scenario& scenario, double power_dbm) {
  const RadioRegion* region = find_radio_region(scenario.radio_region);
  return region == nullptr ? std::nullopt
                           : find_range_error(*region, power_dbm, power_dbm, region->max_power_dbm);
}

std::optional<RegionError> find_region_error(const Scenario& scenario) {
  const RadioRegion* region = find_radio_region(scenario.radio_region);
  if (region == nullptr) {
    return std::nullopt;
  }
  if (auto cause = find_range_error(*region, scenario.radio.bandwidth_hz, region->min_bandwidth_hz,
                                    region->max_bandwidth_hz)) {
    return RegionError{"radio", "bandwidth_hz", *cause};
  }
  if (auto cause = find_power_error(scenario, scenario.radio.tx_power_dbm[0])) {
    return RegionError{"radio", "tx_power_dbm", *cause};
  }
  if (auto cause = find_range_error(*region, scenario.budget.hourly_airtime, 0,
                                    region->max_hourly_airtime)) {
    return RegionError{"budget", "hourly_airtime", *cause};
  }
  // Whole hertz keep a channel that exactly fills the band within it.
  const double half_width_hz = scenario.radio.bandwidth_hz / 2.0;
  if (auto cause =
          find_range_error(*region, scenario.terrain.frequency_mhz,
                           std::round(region->min_frequency_mhz * 1e6 + half_width_hz) / 1e6,
                           std::round(region->max_frequency_mhz * 1e6 - half_width_hz) / 1e6)) {
    return RegionError{
        "terrain", "frequency_mhz",
        fmt::format("{}, and the channel of radio.bandwidth_hz = {} must fit the band", *cause,
                    scenario.radio.bandwidth_hz)};
  }
  return std::nullopt;
}

}  // namespace ridgeline
