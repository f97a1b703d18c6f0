#pragma once

#include <algorithm>
#include <array>
#include <string_view>

/// The protocol names and settings that a release accepted, and that now get an upgrade step.
namespace ridgeline {

inline constexpr std::string_view upgrade_step_reference =
    "see \"Remove the options of the earlier protocols\" in CHANGELOG.md";

/// True for a name under which a release ran the protocol core.
inline bool is_removed_protocol(std::string_view name) {
  constexpr std::array names = {"coded", "slotted"};
  return std::ranges::count(names, name) > 0;
}

inline bool is_removed_setting(std::string_view key) {
  constexpr std::array keys = {
      "aggregation",     "build_lead_ms", "coded_gossip",          "contention_share",
      "deputies",        "gather_bits",   "listener_repair",       "relay_gain",
      "relay_selection", "slotted_flood", "spread_bits",           "start_margin_db",
      "turn_ms",         "uplink_bytes",  "uplink_overhang_bytes", "uplink_retry"};
  return std::ranges::count(keys, key) > 0;
}

}  // namespace ridgeline
