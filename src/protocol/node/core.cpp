#include "protocol/core.hpp"

#include <algorithm>

#include "protocol/node/radio_node.hpp"
#include "protocol/platform/energy_budget.hpp"

namespace ridgeline {
namespace {

constexpr std::uint32_t min_payload_bytes = 32;

std::string_view find_key_schedule_error(const Provisioning& provisioning) {
  if (provisioning.key_schedule.change_count > max_key_change_count) {
    return "an incident has at most 12 key changes";
  }
  const auto changes = provisioning.key_schedule.get_changes();
  IncidentTimeS previous_time_s = 0;
  for (const ScheduledKey& change : changes) {
    if (change.time_s <= previous_time_s || change.time_s > max_incident_duration_s) {
      return "each key change must be after the incident's start and after the previous change, "
             "and within 47 days";
    }
    if (change.key == IncidentKey{} || change.key == provisioning.key ||
        std::ranges::count(changes, change.key, &ScheduledKey::key) > 1) {
      return "each key change needs a new key from `ridgeline keygen`";
    }
    previous_time_s = change.time_s;
  }
  return {};
}

}  // namespace

std::span<const SettingSpec> get_setting_specs() { return core::list_setting_specs(); }

std::string_view find_configuration_error(const Provisioning& provisioning,
                                          std::span<const SettingValue> settings) {
  const RadioParameters& radio = provisioning.radio;
  if (provisioning.radio_count > max_radio_count ||
      provisioning.radio_id >= provisioning.radio_count) {
    return "radio_id must be below radio_count, and radio_count at most 8192";
  }
  if (provisioning.command_post_index >= max_command_post_count) {
    return "command_post_index must be from 0 to 3";
  }
  if (provisioning.incident_duration_s <= 0 ||
      provisioning.incident_duration_s > max_incident_duration_s) {
    return "the incident window must be longer than 0 s and at most 47 days";
  }
  if (radio.max_payload_bytes < min_payload_bytes ||
      radio.max_payload_bytes > max_frame_payload_bytes) {
    return "radio.max_payload_bytes must be from 32 to 255";
  }
  if (!(radio.bitrate_bps > 0) || radio.power_level_count == 0 ||
      radio.power_level_count > max_power_level_count) {
    return "radio.bitrate_bps must be positive, and radio.tx_power_dbm must have 1 to 8 values";
  }
  if (radio.spreading_factor != 0 &&
      (radio.spreading_factor < 7 || radio.spreading_factor > 12 || radio.bandwidth_hz == 0 ||
       radio.coding_rate < 5 || radio.coding_rate > 8)) {
    return "LoRa needs a radio.spreading_factor of 7 to 12, a radio.coding_rate of 5 to 8, and "
           "radio.bandwidth_hz";
  }
  if (provisioning.key == IncidentKey{}) {
    return "the key is all zeros; use one from `ridgeline keygen`";
  }
  if (const std::string_view error = find_key_schedule_error(provisioning); !error.empty()) {
    return error;
  }
  if (!(provisioning.budget.airtime > 0)) {
    return "budget.airtime must be positive";
  }
  if (!(provisioning.budget.hourly_airtime > 0)) {
    return "budget.hourly_airtime must be positive";
  }
  if (const std::string_view error = core::find_setting_error(settings); !error.empty()) {
    return error;
  }
  const core::Settings resolved = core::resolve_settings(provisioning, settings);
  if (resolved.cycle_s > core::max_cycle_s ||
      !core::SlotLayout(provisioning, core::Schedule(provisioning, resolved)).is_feasible()) {
    return "the round, cycle_s * shard_count, is too short for the radios' slots; raise "
           "radio.bitrate_bps, protocol.cycle_s or protocol.shard_count";
  }
  if (core::get_spare_power_mw(provisioning, resolved) < 0) {
    return "budget.battery_wh does not cover base_mw, receive_mw and the radio's own reports for "
           "shift_s; raise battery_wh or radio.bitrate_bps, or lower shift_s or reserve";
  }
  return {};
}

std::unique_ptr<Node> create_node(const Provisioning& provisioning,
                                  std::span<const SettingValue> settings, Platform& platform) {
  const core::Settings resolved = core::resolve_settings(provisioning, settings);
  return std::make_unique<core::RadioNode>(provisioning, resolved, platform);
}

}  // namespace ridgeline
