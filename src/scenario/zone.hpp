#pragma once

#include <array>
#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/types.hpp"
#include "scenario/geodesy.hpp"
#include "zones/plane_polygon.hpp"

namespace ridgeline {

inline constexpr std::size_t max_zone_count = 32;
/// For all zones of a radio together, after `project_polygons` has divided the long edges.
inline constexpr std::size_t max_zone_vertex_count = 250'000;

/// Only a `danger` zone causes alerts.
enum class ZoneKind : std::uint8_t { danger, safety, other };
inline constexpr std::array<std::string_view, 3> zone_kind_names = {"danger", "safety", "other"};

inline std::string_view get_kind_name(ZoneKind kind) {
  return zone_kind_names.at(static_cast<std::size_t>(kind));
}

/// The rings of a `PlanePolygon` in WGS 84. An edge is straight in longitude and latitude, as in
/// GeoJSON.
using GeodeticPolygon = std::vector<std::vector<GeodeticPosition>>;

struct Zone {
  /// Chosen by whoever creates the zone. It outlasts every change of the other fields.
  std::string id;
  /// The user's text: each output format must escape it.
  std::string name;
  ZoneKind kind = ZoneKind::danger;
  std::vector<GeodeticPolygon> polygons;
  /// In a cluster, only the command radios get the zone, and at this time.
  std::optional<IncidentTimeS> at_s{};
};

// These functions throw an `InputError` with only the cause.

void check_zone_id(std::string_view id);
/// Returns `name` as one line. It must be UTF-8 within the size limit of a roster's names.
std::string clean_zone_name(std::string_view name);
ZoneKind parse_zone_kind(std::string_view name);
void check_zone_totals(std::size_t zone_count, std::size_t vertex_count);

/// Returns `line` in the plane around `origin`, with enough further vertices that no edge deviates
/// from its curve by more than 0.1 m, up to a latitude of 85 degrees.
std::vector<Vector2> project_line(std::span<const GeodeticPosition> line, GeodeticPosition origin);
/// Applies `project_line` to each ring. Refuses an open ring, and a zone without an area.
std::vector<PlanePolygon> project_polygons(std::span<const GeodeticPolygon> polygons,
                                           GeodeticPosition origin);
/// Returns the polygon whose edges are straight in the plane. `corners_m` need not be closed.
GeodeticPolygon unproject_corners(std::vector<Vector2> corners_m, GeodeticPosition origin);
std::size_t count_vertices(std::span<const PlanePolygon> polygons);

/// Convert a GeoJSON position, to about 1 cm.
void to_json(nlohmann::ordered_json& json, const GeodeticPosition& position);
void from_json(const nlohmann::ordered_json& json, GeodeticPosition& position);
/// Returns a GeoJSON feature with a `MultiPolygon`.
nlohmann::ordered_json convert_to_feature(const Zone& zone);
/// The inverse of `convert_to_feature`. Also throws the JSON library's exceptions.
Zone convert_to_zone(const nlohmann::ordered_json& feature);

}  // namespace ridgeline
