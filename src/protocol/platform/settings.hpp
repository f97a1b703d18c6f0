#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "protocol/core.hpp"
#include "protocol/provisioning.hpp"

namespace ridgeline::core {

inline constexpr int max_shard_count = 32;
inline constexpr int max_cycle_s = 600;
/// The payload of a short slot: the tag, and a keyframe near the origin.
inline constexpr std::size_t short_payload_bytes = 8;

/// Protocol settings. `list_setting_specs` describes each one.
struct Settings {
  double cycle_s = 0;
  double shard_count = 0;
  double error_bound_m = 0;
  double velocity_gain = 0.8;
  double velocity_delay = 1;

  /// Off: on, each radio sends a keyframe every so many rounds, which repairs chains without
  /// requests but costs more bytes. Turn it on for receive-only listeners.
  /// See journal/anchors-and-repair.md.
  double keyframe_rounds = 0;
  /// Off: on, it selects the `full-fix` baseline, which needs no repair and several times the
  /// bytes. Turn it on for comparisons only. See journal/baselines.md.
  double full_fix = 0;
  double suppression = 1;
  double deltas = 1;
  /// A drift is a distance per `drift_cycle_s * drift_shard_count` seconds. Stored tracks are bound
  /// to these, so their defaults must never change. Overrides of the round set them too.
  double drift_cycle_s = 0;
  double drift_shard_count = 0;
  /// The `error_bound_m` that commit 6108c66c and earlier ones resolved. `RecordCodec` converts the
  /// tracks that they stored.
  double previous_error_bound_m = 0;
};

/// True if the roster's reports nearly fill the channel: from 616 radios at 20 kbps, and never for
/// 400 or fewer. See journal/large-rosters.md.
bool is_large_roster(const Provisioning& provisioning);

std::span<const SettingSpec> list_setting_specs();
/// Returns the setting that `list_setting_specs` describes at `index`.
SettingValue get_setting(const Settings& settings, std::size_t index);
/// Returns the defaults for the roster size and radio, with `overrides` applied.
Settings resolve_settings(const Provisioning& provisioning,
                          std::span<const SettingValue> overrides);
/// Returns an empty string if each name is known and each value is in range.
std::string_view find_setting_error(std::span<const SettingValue> overrides);
/// Returns a hash of the settings and of `hash_provisioning`. It omits the radio and GNSS timing: a
/// mismatch there changes the slots, and so the nonces.
std::uint64_t hash_configuration(const Provisioning& provisioning, const Settings& settings);

}  // namespace ridgeline::core
