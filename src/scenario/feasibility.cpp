#include "scenario/feasibility.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <string>

#include "protocol/platform/budget_guard.hpp"
#include "protocol/platform/settings.hpp"
#include "protocol/wire/flag_frame.hpp"
#include "scenario/input_error.hpp"

namespace ridgeline {
namespace {

/// The time after a boot by which the `rebuild` promise requires live entries.
constexpr double rebuild_limit_s = 120;

void check_airtime_budget(const Provisioning& provisioning) {
  const double frame_s =
      static_cast<double>(get_airtime_us(provisioning.radio, core::flag_frame_bytes)) /
      microseconds_per_second;
  const double burst_s = core::get_max_burst_s(provisioning.budget);
  if (frame_s > burst_s) {
    Budget minute_budget = provisioning.budget;
    minute_budget.hourly_airtime = 1;
    const bool is_hourly = core::get_max_burst_s(minute_budget) > burst_s;
    const double airtime = is_hourly ? provisioning.budget.hourly_airtime : minute_budget.airtime;
    const std::string_view key = is_hourly ? "budget.hourly_airtime" : "budget.airtime";
    const double min_airtime = airtime * frame_s / burst_s;
    throw InputError(
        fmt::format("{} = {} allows frames of at most {:.1f} ms, but an emergency flag takes "
                    "{:.1f} "
                    "ms at radio.bitrate_bps = {}; raise {} to at least {:.4f}, and to much more "
                    "for relaying, or raise radio.bitrate_bps",
                    key, airtime, 1000 * burst_s, 1000 * frame_s, provisioning.radio.bitrate_bps,
                    key, (std::floor(min_airtime * 1e4) + 1) / 1e4));
  }
}

std::string describe_round_remedy(const Provisioning& provisioning,
                                  std::span<const SettingValue> settings) {
  if (std::ranges::any_of(settings, [](const SettingValue& setting) {
        return setting.name == "cycle_s" || setting.name == "shard_count";
      })) {
    return "lower protocol.cycle_s or protocol.shard_count";
  }
  return fmt::format(
      "raise radio.bitrate_bps = {}, or lower radio.overhead_bytes = {}, gnss.time_error_us = {} "
      "or the radio count of {}",
      provisioning.radio.bitrate_bps, provisioning.radio.overhead_bytes,
      provisioning.gnss.time_error_us, provisioning.radio_count);
}

void check_rebuild_time(const Provisioning& provisioning, std::span<const SettingValue> settings,
                        double first_fix_s) {
  const core::Settings resolved = core::resolve_settings(provisioning, settings);
  const double round_s = std::floor(resolved.cycle_s) * std::floor(resolved.shard_count);
  if (first_fix_s + round_s <= rebuild_limit_s) {
    return;
  }
  std::string remedy;
  if (round_s <= rebuild_limit_s) {
    remedy = fmt::format("lower gnss.first_fix_s to at most {}", rebuild_limit_s - round_s);
  }
  if (remedy.empty() || first_fix_s < round_s) {
    remedy += (remedy.empty() ? "" : ", or ") + describe_round_remedy(provisioning, settings);
  }
  throw InputError(fmt::format(
      "each radio would report once in {} s{}, so a map cannot be complete {} s after a boot; {}",
      round_s,
      round_s > rebuild_limit_s ? ""
                                : fmt::format(", starting at gnss.first_fix_s = {}", first_fix_s),
      rebuild_limit_s, remedy));
}

}  // namespace

void check_feasibility(const Provisioning& provisioning, std::span<const SettingValue> settings,
                       double first_fix_s) {
  check_rebuild_time(provisioning, settings, first_fix_s);
  check_airtime_budget(provisioning);
}

}  // namespace ridgeline
