#pragma once

#include <array>
#include <string>
#include <string_view>

#include "daemon/incident_info.hpp"
#include "daemon/view_snapshot.hpp"
#include "daemon/zone_monitor.hpp"

/// The text formats of the HTTP API, as specified in docs/http-api.md.
namespace ridgeline {

/// Indexed by `EntryStatus`.
inline constexpr std::array<std::string_view, 4> entry_status_names = {"unknown", "live", "stale",
                                                                       "recovered"};

inline std::string_view get_status_name(const MapEntry& entry) {
  return entry_status_names.at(static_cast<std::size_t>(entry.status));
}

/// Returns a sentence with the entry's status, age, radius and emergency flag.
std::string describe_entry(const MapEntry& entry);

/// Appends the four coordinates as members of an object.
void append_position_json(std::string& json, const IncidentInfo& incident, Position position);

std::string format_incident_json(const IncidentInfo& incident);
std::string format_view_json(const IncidentInfo& incident, const ViewSnapshot& view);
std::string format_view_geojson(const IncidentInfo& incident, const ViewSnapshot& view,
                                std::span<const ZoneStatus> zones = {});
std::string format_view_gpx(const IncidentInfo& incident, const ViewSnapshot& view,
                            std::span<const ZoneStatus> zones = {});

}  // namespace ridgeline
