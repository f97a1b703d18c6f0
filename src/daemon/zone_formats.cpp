#include "daemon/zone_formats.hpp"

#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "xml/xml.hpp"

namespace ridgeline {
namespace {

using Json = nlohmann::ordered_json;

constexpr int api_version = 1;

/// Returns east and north of each vertex in turn, rounded to 0.1 m.
Json convert_vertices(std::span<const Vector2> vertices_m) {
  Json numbers = Json::array();
  for (const Vector2 vertex_m : vertices_m) {
    numbers.push_back(std::round(vertex_m.east * 10) / 10);
    numbers.push_back(std::round(vertex_m.north * 10) / 10);
  }
  return numbers;
}

Json describe_zone(const Zone& zone) {
  return {{"id", zone.id}, {"name", zone.name}, {"kind", get_kind_name(zone.kind)}};
}

/// Groups the alerts, because a new zone or a lost link raises many at once.
Json convert_alerts(std::span<const ZoneAlert> alerts) {
  std::map<std::tuple<LocalTimeUs, ZoneAlertCause, bool>, std::vector<RadioId>> groups;
  for (const ZoneAlert& alert : alerts) {
    groups[{alert.raise_time_us, alert.cause, alert.is_active}].push_back(alert.subject);
  }
  Json array = Json::array();
  for (const auto& [key, radios] : groups) {
    const auto [raise_time_us, cause, is_active] = key;
    array.push_back({{"radios", radios},
                     {"cause", zone_alert_cause_names.at(static_cast<std::size_t>(cause))},
                     {"uptime_ms", raise_time_us / 1000},
                     {"is_active", is_active}});
  }
  return array;
}

Json convert_status(const ZoneStatus& status) {
  Json object = describe_zone(status.projected->zone);
  add_radio_lists(status.radios, zone_relation_names, object);
  object["off_duty"] = status.off_duty;
  object["certain_for_ms"] = status.certain_for_ms;
  object["alerts"] = convert_alerts(status.alerts);
  return object;
}

Json convert_shape(const ZoneStatus& status) {
  const ProjectedZone& projected = *status.projected;
  Json object = describe_zone(projected.zone);
  object["is_provisioned"] = projected.is_provisioned;
  object["geometry"] = std::move(convert_to_feature(projected.zone)["geometry"]);
  Json& polygons_m = object["polygons_m"];
  for (const PlanePolygon& polygon_m : projected.polygons_m) {
    Json& rings_m = polygons_m.emplace_back(Json::array());
    std::ranges::transform(polygon_m, std::back_inserter(rings_m), convert_vertices);
  }
  return object;
}

/// Only one zone's tree exists at a time, because it takes many times the memory of its text.
std::string format_document(const ZoneReport& report,
                            const std::function<Json(const ZoneStatus&)>& convert_zone) {
  std::string json = dump_json({{"version", api_version},
                                {"boot_id", fmt::format("{:016x}", report.view.boot_id)},
                                {"uptime_ms", report.view.uptime_us / 1000},
                                {"revision", report.revision},
                                {"problems", report.problems}});
  json.pop_back();
  std::vector<std::string> zones;
  zones.reserve(report.zones.size());
  for (const ZoneStatus& status : report.zones) {
    zones.push_back(convert_zone(status).dump());
  }
  return fmt::format(R"({},"zones":[{}]}})", json, fmt::join(zones, ","));
}

std::string format_names(const IncidentInfo& incident, std::span<const RadioId> radio_ids) {
  std::vector<std::string> names;
  for (const RadioId radio_id : radio_ids) {
    names.push_back(fmt::format("{} (radio {})", incident.get_name(radio_id), radio_id));
  }
  return names.empty() ? "nobody" : fmt::format("{}", fmt::join(names, "; "));
}

}  // namespace

std::string dump_json(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::string format_zones_json(const ZoneReport& report) {
  return format_document(report, convert_shape);
}

std::string format_zone_outlines_json(const ZoneReport& report) {
  std::vector<std::string> zones;
  for (const ZoneStatus& status : report.zones) {
    Json zone = convert_shape(status);
    zone.erase("geometry");
    zones.push_back(zone.dump());
  }
  return fmt::format("[{}]", fmt::join(zones, ","));
}

std::string format_zone_status_json(const ZoneReport& report) {
  return format_document(report, convert_status);
}

std::string format_zone_people_json(const IncidentInfo& incident, const ZoneStatus& status) {
  Json object = describe_zone(status.projected->zone);
  object["version"] = api_version;
  object["off_duty"] = status.off_duty;
  object["divisions"] = group_radio_lists(incident, status.radios, zone_relation_names);
  return object.dump();
}

std::string format_landmarks_json(const IncidentInfo& incident) {
  const LocalProjection projection(incident.origin);
  Json lines = Json::array();
  Json points = Json::array();
  for (const Feature& landmark : incident.landmarks) {
    std::vector<Vector2> vertices_m;
    vertices_m.reserve(landmark.vertices.size());
    for (const GeodeticPosition vertex : landmark.vertices) {
      vertices_m.push_back(projection.to_local(vertex));
    }
    (landmark.kind == GeometryKind::point ? points : lines)
        .push_back({{"name", landmark.name}, {"vertices_m", convert_vertices(vertices_m)}});
  }
  return dump_json(
      {{"version", api_version}, {"lines", std::move(lines)}, {"points", std::move(points)}});
}

Json make_zone_feature(const ZoneStatus& status) {
  Json feature = convert_to_feature(status.projected->zone);
  // GDAL would merge the ID `7` with that of radio 7.
  feature.erase("id");
  add_radio_lists(status.radios, zone_relation_names, feature["properties"]);
  return feature;
}

void append_zone_track(pugi::xml_node gpx, const IncidentInfo& incident, const ZoneStatus& status) {
  const Zone& zone = status.projected->zone;
  const auto& [inside, possibly_inside, outside] = status.radios;
  const pugi::xml_node track = append_element(gpx, "trk");
  append_element(track, "name", {}, zone.name);
  append_element(track, "cmt", {}, zone.id);
  append_element(track, "desc", {},
                 fmt::format("Certainly inside: {}. Possibly inside: {}. Certainly outside: {}.",
                             format_names(incident, inside),
                             format_names(incident, possibly_inside), outside.size()));
  append_element(track, "type", {}, fmt::format("{} zone", get_kind_name(zone.kind)));
  for (const GeodeticPolygon& polygon : zone.polygons) {
    for (const std::vector<GeodeticPosition>& ring : polygon) {
      const pugi::xml_node segment = append_element(track, "trkseg");
      for (const GeodeticPosition vertex : ring) {
        append_gpx_waypoint(segment, vertex).set_name("trkpt");
      }
    }
  }
}

}  // namespace ridgeline
