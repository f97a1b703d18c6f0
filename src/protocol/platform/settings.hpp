#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "protocol/core.hpp"
#include "protocol/provisioning.hpp"

namespace ridgeline::core {

inline constexpr int max_deputy_count = 6;
inline constexpr int max_shard_count = 32;
inline constexpr int max_cycle_s = 600;

/// Constants of the schedule and the backbone that differ in a large roster. They follow from
/// `is_large_roster`, and cannot be overridden.
struct RosterConstants {
  /// The short contention slots get this fraction of the contention time.
  int short_phase_divisor = 8;
  /// The largest share of the long contention slots that extra slots may take.
  int extra_slot_percent = 0;
  /// Only the relays within this many hops contend for the same open slot.
  std::size_t contention_hops = SIZE_MAX;
  /// Two heard relays without a strong path of at most this many hops leave a weak gap.
  std::size_t max_strong_path_hops = SIZE_MAX;
  /// A radio that hears this many relays is covered, whatever their margins.
  std::size_t covering_relay_count = SIZE_MAX;
  /// A relay withdraws the claim of a linked relay that it has not heard for this many cycles. Most
  /// are alive behind a fading link, but a dead one cuts the tree of a large roster's sweeps.
  int silent_relay_cycles = 14;
  /// With more relays, the backbone is overloaded, and claims are throttled.
  float max_planned_relay_count = 26;
  /// Deputies with a higher margin rank lower: they share the relay's shadowing and vehicle.
  int best_deputy_margin_db = UINT8_MAX;
};

/// Protocol settings. `list_setting_specs` describes each one.
struct Settings {
  double cycle_s = 0;
  double shard_count = 0;
  double error_bound_m = 0;
  double uplink_bytes = 0;
  double uplink_overhang_bytes = 0;
  double gather_bits = 0;
  double spread_bits = 0;
  double turn_ms = 0;
  double build_lead_ms = 0;
  double contention_share = 0;
  double relay_gain = 0;
  double start_margin_db = 0;
  double velocity_gain = 0.8;
  double velocity_delay = 1;

  double deputies = 0;
  double uplink_retry = 1;
  double listener_repair = 1;

  /// Off: on, each radio sends an anchor every so many rounds, which repairs chains without
  /// requests but costs more bytes. Turn it on for receive-only listeners.
  /// See journal/anchors-and-repair.md.
  double keyframe_rounds = 0;
  /// Off: on, it selects the `full-fix` baseline, which needs no anchors and several times the
  /// bytes. Turn it on for comparisons only. See journal/baselines.md.
  double full_fix = 0;
  /// Off: on, it selects the `slotted` protocol, which halves the bytes and keeps the radii small
  /// in mountains, at six hops and under heavy loss. It is off because it costs more on flat
  /// ground. See journal/slotted-flood.md.
  double slotted_flood = 0;
  /// Off: on, it selects the `coded` protocol, which needs the fewest bytes and keeps the radii
  /// small at six hops and over ridges. It is off until it passes every fault test of the default.
  /// See journal/coded-gossip.md.
  double coded_gossip = 1;
  double suppression = 1;
  double deltas = 1;
  double aggregation = 1;
  double relay_selection = 1;
  RosterConstants roster;
  /// A drift is a distance per `drift_cycle_s * drift_shard_count` seconds. Stored tracks are bound
  /// to these, so their defaults must never change. Overrides of the round set them too.
  double drift_cycle_s = 0;
  double drift_shard_count = 0;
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
