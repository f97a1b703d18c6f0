#include "plan/geographic_export.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <span>
#include <vector>

#include "xml/xml.hpp"

namespace ridgeline {
namespace {

using Json = nlohmann::ordered_json;

Json convert_position(GeodeticPosition position) {
  const auto round_angle = [](double angle_deg) { return std::round(angle_deg * 1e7) / 1e7; };
  return Json::array({round_angle(position.longitude_deg), round_angle(position.latitude_deg)});
}

Json make_feature(const char* geometry_type, const Json& coordinates, const Json& properties) {
  return {{"type", "Feature"},
          {"geometry", {{"type", geometry_type}, {"coordinates", coordinates}}},
          {"properties", properties}};
}

/// Returns one ring, or two if the rectangle with these `corners` crosses 180 degrees.
std::vector<Json> cut_at_antimeridian(std::span<const GeodeticPosition> corners) {
  std::vector<Json> rings;
  const double start_deg = corners.front().longitude_deg;
  for (const double shift_deg : {0, -360, 360}) {
    Json ring = Json::array();
    bool is_visible = false;
    for (const GeodeticPosition corner : corners) {
      const double longitude_deg =
          start_deg + std::remainder(corner.longitude_deg - start_deg, 360) + shift_deg;
      is_visible |= std::abs(longitude_deg) < 180;
      ring.push_back(
          convert_position({corner.latitude_deg, std::clamp(longitude_deg, -180.0, 180.0)}));
    }
    if (is_visible) {
      rings.push_back(std::move(ring));
    }
  }
  return rings;
}

std::string format_collection(const Json& features) {
  return Json{{"type", "FeatureCollection"}, {"features", features}}.dump() + "\n";
}

}  // namespace

std::string format_sites_geojson(const Plan& plan) {
  Json features = Json::array();
  for (const RepeaterSite& site : plan.list_sites()) {
    Json properties = {{"name", site.repeater.name},
                       {"radio", site.radio},
                       {"status", site.status},
                       {"mast_height_m", site.repeater.mast_height_m},
                       {"tx_power_dbm", site.repeater.tx_power_dbm},
                       {"battery_wh", site.repeater.battery_wh}};
    if (site.elevation_m) {
      properties["elevation_m"] = std::lround(*site.elevation_m);
    }
    features.push_back(make_feature("Point", convert_position(site.repeater.position), properties));
  }
  return format_collection(features);
}

std::string format_sites_gpx(const Plan& plan) {
  pugi::xml_document document;
  const pugi::xml_node gpx = append_gpx_root(document);
  for (const RepeaterSite& site : plan.list_sites()) {
    const pugi::xml_node waypoint = append_gpx_waypoint(gpx, site.repeater.position);
    // The GPX 1.1 schema fixes this order.
    if (site.elevation_m) {
      append_element(waypoint, "ele", {}, fmt::format("{:.0f}", *site.elevation_m));
    }
    append_element(waypoint, "name", {}, site.repeater.name);
    append_element(
        waypoint, "desc", {},
        fmt::format("Radio {}: {} m mast, {} dBm, {} Wh", site.radio, site.repeater.mast_height_m,
                    site.repeater.tx_power_dbm, site.repeater.battery_wh));
    append_element(waypoint, "type", {}, site.status);
  }
  return serialize_xml(document, pugi::format_indent);
}

std::string format_dead_zones_geojson(const Plan& plan) {
  const LocalProjection projection(plan.scenario.origin);
  Json features = Json::array();
  for (const auto& [low, high] : plan.list_rectangles(Coverage::dead_zone)) {
    std::vector<GeodeticPosition> corners;
    for (const Vector2 corner_m :
         {low, Vector2{high.east, low.north}, high, Vector2{low.east, high.north}, low}) {
      corners.push_back(projection.to_geodetic(corner_m));
    }
    for (const Json& ring : cut_at_antimeridian(corners)) {
      features.push_back(make_feature("Polygon", Json::array({ring}), {{"name", "Dead zone"}}));
    }
  }
  return format_collection(features);
}

}  // namespace ridgeline
