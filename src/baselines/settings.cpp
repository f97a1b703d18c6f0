#include "baselines/settings.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <initializer_list>
#include <vector>

#include "baselines/message.hpp"

namespace ridgeline::baselines {
namespace {

constexpr unsigned get_mask(Kind kind) { return 1U << static_cast<unsigned>(kind); }

constexpr unsigned flood = get_mask(Kind::flood);
constexpr unsigned meshtastic = get_mask(Kind::meshtastic);
constexpr unsigned dead_reckoning = get_mask(Kind::dead_reckoning);

struct Binding {
  /// The baselines that offer the setting. Meshtastic's channel access is fixed in its firmware.
  unsigned kind_mask = 0;
  double Settings::*field = nullptr;
  SettingSpec spec;
};

constexpr bool integer = true;

constexpr std::array bindings = {
    Binding{flood | meshtastic | dead_reckoning,
            &Settings::period_s,
            {"period_s", 1, 3600, "Longest time between a radio's own reports."}},
    Binding{meshtastic,
            &Settings::is_poisson,
            {"poisson", 0, 1, "1 draws each period from an exponential distribution.", integer}},
    Binding{meshtastic | dead_reckoning,
            &Settings::threshold_m,
            {"threshold_m", 1, unreachable_threshold,
             "Distance from the last report's prediction that triggers a report."}},
    Binding{meshtastic | dead_reckoning,
            &Settings::min_interval_s,
            {"min_interval_s", 1, 3600, "Shortest time before a report that distance triggers."}},
    Binding{meshtastic,
            &Settings::max_channel_use,
            {"max_channel_use", 0, 1, "Channel use that withholds own reports; 1 never does."}},
    Binding{flood | dead_reckoning,
            &Settings::min_velocity_mps,
            {"min_velocity_mps", 0, unreachable_threshold,
             "Lowest speed at which a report carries a velocity to extrapolate."}},
    Binding{dead_reckoning,
            &Settings::anchor_period_s,
            {"anchor_period_s", 0, 3600, "Age at which an anchor is replaced; 0 sends no deltas."}},
    Binding{meshtastic,
            &Settings::payload_bytes,
            {"payload_bytes", max_message_bytes, max_frame_payload_bytes,
             "Size of a position packet, without the frame overhead.", integer}},
    Binding{flood | dead_reckoning,
            &Settings::slot_ms,
            {"slot_ms", 0.1, 100, "Duration of a backoff slot."}},
    Binding{flood | dead_reckoning,
            &Settings::min_window_exponent,
            {"min_window_exponent", 1, 16, "Base 2 logarithm of the smallest backoff window.",
             integer}},
    Binding{
        flood | dead_reckoning,
        &Settings::max_window_exponent,
        {"max_window_exponent", 1, 16, "Base 2 logarithm of the largest backoff window.", integer}},
    Binding{
        dead_reckoning,
        &Settings::relay_offset_slots,
        {"relay_offset_slots", 0, 1000, "Slots that a relay waits before its backoff.", integer}},
    Binding{dead_reckoning,
            &Settings::cancel_count,
            {"cancel_count", 0, 16, "Overheard duplicates that cancel a relay; 0 never cancels.",
             integer}},
    Binding{flood | dead_reckoning,
            &Settings::queue_capacity,
            {"queue_capacity", 1, 8192, "Frames that the transmit queue holds.", integer}},
    Binding{meshtastic,
            &Settings::hop_limit,
            {"hop_limit", 1, max_hop_limit, "Relays along one path.", integer}},
    Binding{dead_reckoning,
            &Settings::hop_limit,
            {"hop_limit", 0, max_hop_limit, "Relays along one path; 0 sets no limit.", integer}},
    Binding{
        flood | meshtastic | dead_reckoning,
        &Settings::power_index,
        {"power_index", 0, max_power_level_count - 1, "Index into radio.tx_power_dbm.", integer}},
    Binding{dead_reckoning,
            &Settings::timeout_s,
            {"timeout_s", 1, 3600, "Silence after which an entry is no longer live."}},
    Binding{
        dead_reckoning,
        &Settings::is_threshold_radius,
        {"threshold_radius", 0, 1,
         "1 shows threshold_m plus the GNSS error in place of the reachability radius.", integer}},
};

/// journal/baselines.md records how the values that the protocols leave open were tuned.
Settings get_defaults(Kind kind) {
  if (kind == Kind::flood) {
    return {.period_s = 10,
            .min_velocity_mps = 3,
            .slot_ms = 1,
            .max_window_exponent = 12,
            .relay_offset_slots = 0,
            .cancel_count = 0,
            .queue_capacity = 2,
            .hop_limit = 0};
  }
  if (kind == Kind::meshtastic) {
    return {.period_s = 180,
            .threshold_m = 20,
            .min_interval_s = 15,
            .max_channel_use = 0.4,
            .payload_bytes = 42,
            .is_time_ordered = false};
  }
  return {.period_s = 55,
          .threshold_m = 30,
          .min_interval_s = 10,
          .min_velocity_mps = 0.8,
          .anchor_period_s = 60,
          .slot_ms = 2,
          .relay_offset_slots = 24,
          .queue_capacity = 8,
          .hop_limit = 0,
          .timeout_s = 132};
}

std::vector<SettingSpec> select_specs(unsigned kind_mask) {
  std::vector<SettingSpec> specs;
  for (const Binding& binding : bindings) {
    if ((binding.kind_mask & kind_mask) != 0) {
      specs.push_back(binding.spec);
    }
  }
  return specs;
}

}  // namespace

std::span<const SettingSpec> get_setting_specs(Kind kind) {
  static const std::array specs = {select_specs(flood), select_specs(meshtastic),
                                   select_specs(dead_reckoning)};
  return specs.at(static_cast<std::size_t>(kind));
}

Settings resolve_settings(Kind kind, std::span<const SettingValue> values) {
  Settings settings = get_defaults(kind);
  for (const SettingValue& value : values) {
    for (const Binding& binding : bindings) {
      if (binding.spec.name == value.name) {
        settings.*binding.field = value.value;
      }
    }
  }
  return settings;
}

std::string_view find_configuration_error(const Provisioning& provisioning,
                                          const Settings& settings) {
  if (settings.min_window_exponent > settings.max_window_exponent) {
    return "min_window_exponent exceeds max_window_exponent";
  }
  if (settings.power_index >= provisioning.radio.power_level_count) {
    return "power_index exceeds the last index of radio.tx_power_dbm";
  }
  if (std::max<double>(settings.payload_bytes, max_message_bytes) >
      provisioning.radio.max_payload_bytes) {
    return "a position message exceeds radio.max_payload_bytes";
  }
  return {};
}

}  // namespace ridgeline::baselines
