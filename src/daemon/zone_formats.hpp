#pragma once

#include <nlohmann/json_fwd.hpp>
#include <pugixml.hpp>
#include <string>

#include "daemon/incident_info.hpp"
#include "daemon/zone_monitor.hpp"

/// The zones in the HTTP API and in the exports, as specified in docs/zones.md.
namespace ridgeline {

/// Replaces invalid UTF-8, which a file's name or an error about its content can have.
std::string dump_json(const nlohmann::ordered_json& json);

std::string format_zones_json(const ZoneReport& report);
/// Returns an array with what a map needs to draw each zone.
std::string format_zone_outlines_json(const ZoneReport& report);
std::string format_zone_status_json(const ZoneReport& report);
/// Returns the zone's people by division and crew.
std::string format_zone_people_json(const IncidentInfo& incident, const ZoneStatus& status);
std::string format_landmarks_json(const IncidentInfo& incident);

nlohmann::ordered_json make_zone_feature(const ZoneStatus& status);
void append_zone_track(pugi::xml_node gpx, const IncidentInfo& incident, const ZoneStatus& status);

}  // namespace ridgeline
