#include "scenario/scenario.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "scenario/input_error.hpp"

namespace ridgeline {

double Scenario::get_antenna_height_m(std::size_t radio_id) const {
  const Repeater* repeater = find_repeater(radio_id);
  return repeater != nullptr ? repeater->mast_height_m : terrain.antenna_height_m;
}

double Scenario::get_power_offset_db(std::size_t radio_id) const {
  const Repeater* repeater = find_repeater(radio_id);
  return repeater != nullptr ? repeater->tx_power_dbm - radio.tx_power_dbm[0] : 0;
}

Budget Scenario::get_budget(std::size_t radio_id) const {
  Budget radio_budget = budget;
  if (const Repeater* repeater = find_repeater(radio_id)) {
    radio_budget.battery_wh = repeater->battery_wh;
  }
  return radio_budget;
}

std::string find_duration_error(double duration_s) {
  if (!(duration_s > max_duration_s)) {
    return {};
  }
  return fmt::format(
      "an incident lasts from 1 to {} s, which is {} days, because the times in frames and the "
      "ages on maps have fixed widths; continue it as a new incident",
      max_duration_s, max_duration_s / (24 * 3600));
}

void append_repeaters(Scenario& scenario, std::span<const Repeater> repeaters) {
  if (repeaters.empty()) {
    return;
  }
  if (scenario.get_radio_count() + repeaters.size() > max_radio_count) {
    throw InputError(fmt::format("{} radios and {} repeaters exceed the limit of {} radios",
                                 scenario.get_radio_count(), repeaters.size(), max_radio_count));
  }
  const LocalProjection projection(scenario.origin);
  auto tracks = std::make_shared<Tracks>(*scenario.tracks);
  scenario.roster.resize(tracks->size());
  for (const Repeater& repeater : repeaters) {
    tracks->emplace_back().append_row({0, projection.to_local(repeater.position), false});
    scenario.roster.push_back(make_repeater_entry(repeater.name));
    scenario.repeaters.push_back(repeater);
  }
  scenario.tracks = std::move(tracks);
}

Provisioning make_provisioning(const Scenario& scenario, RadioId radio_id, const IncidentKey& key,
                               std::int64_t incident_start_unix_s) {
  RadioParameters radio = scenario.radio;
  for (std::size_t index = 0; index < radio.power_level_count; ++index) {
    radio.tx_power_dbm.at(index) = scenario.get_tx_power_dbm(radio_id, index);
  }
  const std::vector<RadioId>& posts = scenario.command.radios;
  const auto post = std::ranges::find(posts, radio_id);
  return {.radio_id = radio_id,
          .radio_count = scenario.get_radio_count(),
          .key = key,
          .incident_start_unix_s = incident_start_unix_s,
          // The window includes the sample at `duration_s`.
          .incident_duration_s = scenario.duration_s + 1,
          .transmit_lead_us = 0,
          .radio = radio,
          .gnss = scenario.gnss,
          .motion = scenario.motion,
          .budget = scenario.get_budget(radio_id),
          .origin = scenario.origin,
          .uses_mesh_time =
              radio_id < scenario.roster.size() && scenario.roster[radio_id].surveyed_position,
          .command_post_index = post != posts.end()
                                    ? std::optional(static_cast<std::uint8_t>(post - posts.begin()))
                                    : std::nullopt};
}

}  // namespace ridgeline
