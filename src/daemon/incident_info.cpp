#include "daemon/incident_info.hpp"

#include <fmt/format.h>

namespace ridgeline {

void IncidentInfo::refresh_roster() {
  if (const auto update = roster_feed ? roster_feed->get_update() : nullptr) {
    roster_error = update->error;
    if (update->roster_id != roster_id) {
      roster_id = update->roster_id;
      fingerprint = update->fingerprint;
      roster = update->roster;
      command_post = update->command_post;
    }
  }
}

bool IncidentInfo::is_unused_spare(std::size_t radio_id, const MapEntry& entry) const {
  return roster.at(radio_id).duty == Duty::spare && !is_expected(radio_id, entry);
}

bool IncidentInfo::is_expected(std::size_t radio_id, const MapEntry& entry) const {
  const Duty duty = roster.at(radio_id).duty;
  return duty == Duty::on_shift || entry.has_emergency ||
         (duty == Duty::spare && entry.status != EntryStatus::unknown);
}

std::string IncidentInfo::get_name(std::size_t radio_id) const {
  const std::string& name = roster.at(radio_id).name;
  return name.empty() ? fmt::format("Radio {}", radio_id) : name;
}

GeodeticPosition IncidentInfo::to_geodetic(Position position) const {
  return LocalProjection(origin).to_geodetic({position.east_cm / 100.0, position.north_cm / 100.0});
}

}  // namespace ridgeline
