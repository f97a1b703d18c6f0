#include "scenario/capacity.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "scenario/input_error.hpp"

namespace ridgeline {
namespace {

/// The most radios that stay live on a perimeter of `length_km`, at `measured_bitrate_bps`.
struct Capacity {
  double length_km;
  double radio_count;
};
constexpr Capacity short_fire{10, 3000};
constexpr Capacity long_fire{40, 2000};
constexpr double measured_bitrate_bps = 20'000;

/// A slower channel has a longer round, which `check_feasibility` limits.
std::size_t get_max_running_count(const RadioParameters& radio, double length_km) {
  const double share = std::clamp(
      (length_km - short_fire.length_km) / (long_fire.length_km - short_fire.length_km), 0.0, 1.0);
  return static_cast<std::size_t>(std::lerp(short_fire.radio_count, long_fire.radio_count, share) *
                                  std::max(1.0, radio.bitrate_bps / measured_bitrate_bps));
}

std::string describe_capacity() {
  return fmt::format(
      "at {} bit/s, one channel keeps up to {} radios live on a perimeter {} km long, and {} on "
      "one "
      "of {} km; split the incident over several channels, or raise radio.bitrate_bps",
      measured_bitrate_bps, short_fire.radio_count, short_fire.length_km, long_fire.radio_count,
      long_fire.length_km);
}

/// Omits the radios that are off shift, and those that never boot.
std::size_t count_running_radios(const Scenario& scenario) {
  std::size_t count = std::ranges::count(scenario.roster, Duty::on_shift, &RosterEntry::duty);
  for (const Fault& fault : scenario.faults) {
    if (fault.kind == FaultKind::crash && fault.at_s == 0 &&
        fault.duration_s >= scenario.duration_s) {
      count -= std::min(count, fault.radios.size() + fault.selection_count);
    }
  }
  return count;
}

}  // namespace

void check_channel_capacity(const RadioParameters& radio, std::size_t running_count) {
  if (const std::size_t max_count = get_max_running_count(radio, 0); running_count > max_count) {
    throw InputError(fmt::format("{} radios on shift exceed the limit of {}: {}", running_count,
                                 max_count, describe_capacity()));
  }
}

std::vector<std::string> list_capacity_warnings(const Scenario& scenario) {
  Bounds bounds;
  for (std::size_t radio_id = 0; radio_id < scenario.get_radio_count(); ++radio_id) {
    bounds.include(scenario.get_track_state(radio_id, 0).position_m);
  }
  // Crews stand on both sides of the line, so their extent exceeds the perimeter's.
  constexpr double margin_km = 1;
  const Vector2 size_m = bounds.high - bounds.low;
  const double extent_km = std::max(size_m.east, size_m.north) / 1000;
  const std::size_t running_count = count_running_radios(scenario);
  if (running_count <= get_max_running_count(scenario.radio, extent_km - margin_km)) {
    return {};
  }
  return {fmt::format("{} radios run over {:.0f} km, so expect stale entries: {}", running_count,
                      extent_km, describe_capacity())};
}

}  // namespace ridgeline
