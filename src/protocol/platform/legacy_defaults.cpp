#include "protocol/platform/legacy_defaults.hpp"

#include <algorithm>
#include <cmath>

namespace ridgeline::core {
namespace {

double get_legacy_frame_s(const Provisioning& provisioning) {
  return static_cast<double>(get_airtime_us(provisioning.radio, 9)) / 1e6 +
         2e-6 * provisioning.gnss.time_error_us;
}

}  // namespace

bool has_legacy_stated_bound(const Provisioning& provisioning) {
  return provisioning.radio_count > 400 &&
         get_legacy_frame_s(provisioning) * provisioning.radio_count >= 4;
}

Settings make_legacy_defaults(const Provisioning& provisioning) {
  const double frame_s = get_legacy_frame_s(provisioning);
  const double uplink_s = frame_s * provisioning.radio_count;
  const bool is_tight = uplink_s <= 13.1;
  const auto make_settings = [&](double round_s, double min_cycle_s, double error_bound_m) {
    Settings settings;
    settings.cycle_s = std::max({min_cycle_s, std::ceil(frame_s * 400), std::ceil(round_s / 32)});
    settings.shard_count = std::max(2.0, std::round(round_s / settings.cycle_s));
    settings.error_bound_m = error_bound_m;
    settings.velocity_delay = 1;
    return settings;
  };
  if (has_legacy_stated_bound(provisioning)) {
    const double round_s = std::max({28.0, uplink_s + (is_tight ? 15 : 22), uplink_s * 1.5});
    return make_settings(round_s, round_s < 30 ? 4 : 5, is_tight ? 28 : 40);
  }
  const double load = std::clamp((uplink_s - 3) / 10, 0.0, 1.0);
  const double round_s =
      is_tight ? 15 + 13 * load : std::max(28 + (uplink_s - 13.1) * 1.1, uplink_s * 1.5);
  return make_settings(round_s, load < 0.3 ? 5 : 4, 9.95 + 18 * load);
}

}  // namespace ridgeline::core
