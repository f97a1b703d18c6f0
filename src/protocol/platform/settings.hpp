#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "protocol/core.hpp"
#include "protocol/provisioning.hpp"

namespace ridgeline::core {

inline constexpr int max_shard_count = 32;
inline constexpr int max_cycle_s = 600;

/// The settings that give a stored track its meaning.
struct TrackParameters {
  /// A track's drift is a distance per round.
  double cycle_s = 0;
  double shard_count = 0;
  double error_bound_m = 0;
  double velocity_delay = 1;
  friend bool operator==(const TrackParameters&, const TrackParameters&) = default;
};

/// Protocol settings. `list_setting_specs` describes each one.
struct Settings {
  double cycle_s = 0;
  double shard_count = 0;
  double error_bound_m = 0;
  double uplink_bytes = 0;
  double uplink_overhang_bytes = 0;
  double turn_ms = 0;
  double build_lead_ms = 0;
  double velocity_gain = 0.8;
  double velocity_delay = 1;

  double listener_repair = 1;

  /// Off: on, each radio sends an anchor every so many rounds, which repairs chains without
  /// requests but costs more bytes. Turn it on for receive-only listeners.
  /// See journal/anchors-and-repair.md.
  double keyframe_rounds = 0;
  /// Off: on, it selects the `full-fix` baseline, which needs no anchors and several times the
  /// bytes. Turn it on for comparisons only. See journal/baselines.md.
  double full_fix = 0;
  double suppression = 1;
  double deltas = 1;
  double aggregation = 1;

  /// What earlier releases used with the same provisioning and overrides. It is not a setting.
  TrackParameters legacy_track_parameters;
};

TrackParameters get_track_parameters(const Settings& settings);

std::span<const SettingSpec> list_setting_specs();
/// Returns the defaults for the roster size and radio, with `overrides` applied.
Settings resolve_settings(const Provisioning& provisioning,
                          std::span<const SettingValue> overrides);
/// Returns an empty string if each name is known and each value is in range.
std::string_view find_setting_error(std::span<const SettingValue> overrides);
/// Returns a hash of the settings and of `hash_provisioning`. It omits the radio and GNSS timing: a
/// mismatch there changes the slots, and so the nonces.
std::uint64_t hash_configuration(const Provisioning& provisioning, const Settings& settings);

}  // namespace ridgeline::core
