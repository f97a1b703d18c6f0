#include "scenario/zone.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "scenario/input_error.hpp"
#include "scenario/roster.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

constexpr std::size_t max_id_length = 40;
/// Includes the corners of the square in which radios have positions.
constexpr double max_origin_distance_m = 150'000;
/// A chord of length L deviates from a parallel by L^2 tan(latitude) / (8 R).
constexpr double max_edge_length_m = 500;

std::size_t get_piece_count(Vector2 start_m, Vector2 end_m) {
  return static_cast<std::size_t>(get_length(end_m - start_m) / max_edge_length_m) + 1;
}

void check_origin_distance(Vector2 position_m, std::string_view hint) {
  if (!(get_length(position_m) <= max_origin_distance_m)) {
    throw InputError(
        fmt::format("a vertex is {:.0f} km from the incident's origin, and the limit is {} km{}",
                    get_length(position_m) / 1000, max_origin_distance_m / 1000, hint));
  }
}

/// True unless all vertices lie within 0.5 m of one straight line.
bool has_area(const std::vector<Vector2>& ring_m) {
  const Vector2 axis_m =
      std::ranges::max(ring_m, {},
                       [&](Vector2 vertex_m) { return get_length(vertex_m - ring_m[0]); }) -
      ring_m[0];
  return std::ranges::any_of(ring_m, [&](Vector2 vertex_m) {
    const Vector2 offset_m = vertex_m - ring_m[0];
    return std::abs(axis_m.east * offset_m.north - axis_m.north * offset_m.east) >
           0.5 * get_length(axis_m);
  });
}

}  // namespace

void check_zone_id(std::string_view id) {
  if (id.empty() || id.size() > max_id_length ||
      id.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-_") != std::string_view::npos) {
    throw InputError(fmt::format(
        "the zone ID {} must consist of 1 to {} lowercase letters, digits, hyphens and underscores",
        quote_text(id), max_id_length));
  }
}

std::string clean_zone_name(std::string_view name) {
  std::string line(trim_whitespace(to_single_line(name)));
  if (line.empty() || line.size() > max_roster_text_bytes || !is_valid_utf8(line)) {
    throw InputError(fmt::format("the zone name {} must consist of 1 to {} bytes of UTF-8",
                                 quote_text(name), max_roster_text_bytes));
  }
  return line;
}

ZoneKind parse_zone_kind(std::string_view name) {
  const auto* match = std::ranges::find(zone_kind_names, name);
  if (match == zone_kind_names.end()) {
    throw InputError(fmt::format("the zone kind {} is not one of {}", quote_text(name),
                                 fmt::join(zone_kind_names, ", ")));
  }
  return static_cast<ZoneKind>(match - zone_kind_names.begin());
}

void check_zone_totals(std::size_t zone_count, std::size_t vertex_count) {
  if (zone_count > max_zone_count) {
    throw InputError(fmt::format("{} zones exceed the limit of {}", zone_count, max_zone_count));
  }
  if (vertex_count > max_zone_vertex_count) {
    throw InputError(fmt::format(
        "the zones exceed the limit of {} vertices, with at least one every {} m; remove a zone, "
        "or reduce the file with ogr2ogr -simplify",
        max_zone_vertex_count, max_edge_length_m));
  }
}

std::vector<Vector2> project_line(std::span<const GeodeticPosition> line, GeodeticPosition origin) {
  const LocalProjection projection(origin);
  const std::string hint =
      fmt::format("; the origin is at latitude {}, longitude {}; check the file's coordinate order",
                  origin.latitude_deg, origin.longitude_deg);
  std::vector<Vector2> line_m;
  for (std::size_t index = 0; index < line.size(); ++index) {
    const Vector2 end_m = projection.to_local(line[index]);
    check_origin_distance(end_m, hint);
    const std::size_t piece_count = index == 0 ? 1 : get_piece_count(line_m.back(), end_m);
    for (std::size_t piece = 1; piece < piece_count; ++piece) {
      const double share = static_cast<double>(piece) / static_cast<double>(piece_count);
      const GeodeticPosition start = line[index - 1];
      line_m.push_back(projection.to_local(
          {std::lerp(start.latitude_deg, line[index].latitude_deg, share),
           start.longitude_deg +
               share * std::remainder(line[index].longitude_deg - start.longitude_deg, 360)}));
    }
    line_m.push_back(end_m);
    check_zone_totals(1, line_m.size());
  }
  return line_m;
}

std::vector<PlanePolygon> project_polygons(std::span<const GeodeticPolygon> polygons,
                                           GeodeticPosition origin) {
  std::vector<PlanePolygon> polygons_m;
  std::size_t vertex_count = 0;
  for (const GeodeticPolygon& polygon : polygons) {
    PlanePolygon& polygon_m = polygons_m.emplace_back();
    for (const std::vector<GeodeticPosition>& ring : polygon) {
      const std::vector<Vector2>& ring_m = polygon_m.emplace_back(project_line(ring, origin));
      if (ring_m.empty() || ring_m.front() != ring_m.back()) {
        throw InputError("a ring is empty, or does not end at its first vertex");
      }
      vertex_count += ring_m.size();
      check_zone_totals(1, vertex_count);
    }
  }
  if (std::ranges::none_of(polygons_m, [](const PlanePolygon& polygon_m) {
        return !polygon_m.empty() && has_area(polygon_m.front());
      })) {
    throw InputError("the zone has no area: it needs three vertices that are not on one line");
  }
  return polygons_m;
}

GeodeticPolygon unproject_corners(std::vector<Vector2> corners_m, GeodeticPosition origin) {
  if (corners_m.size() < 3) {
    throw InputError(fmt::format("a zone needs 3 vertices, but has {}", corners_m.size()));
  }
  for (const Vector2 corner_m : corners_m) {
    check_origin_distance(corner_m, "");
  }
  if (corners_m.front() != corners_m.back()) {
    corners_m.push_back(corners_m.front());
  }
  const LocalProjection projection(origin);
  std::vector<GeodeticPosition> ring;
  for (std::size_t index = 1; index < corners_m.size(); ++index) {
    const Vector2 start_m = corners_m[index - 1];
    const std::size_t piece_count = get_piece_count(start_m, corners_m[index]);
    for (std::size_t piece = 0; piece < piece_count; ++piece) {
      const double share = static_cast<double>(piece) / static_cast<double>(piece_count);
      const GeodeticPosition vertex =
          projection.to_geodetic(start_m + (corners_m[index] - start_m) * share);
      ring.push_back({round_degrees(vertex.latitude_deg), round_degrees(vertex.longitude_deg)});
    }
    check_zone_totals(1, ring.size());
  }
  ring.push_back(ring.front());
  return {ring};
}

std::size_t count_vertices(std::span<const PlanePolygon> polygons) {
  std::size_t count = 0;
  for (const PlanePolygon& polygon : polygons) {
    for (const std::vector<Vector2>& ring : polygon) {
      count += ring.size();
    }
  }
  return count;
}

void to_json(nlohmann::ordered_json& json, const GeodeticPosition& position) {
  json = {round_degrees(position.longitude_deg), round_degrees(position.latitude_deg)};
}

void from_json(const nlohmann::ordered_json& json, GeodeticPosition& position) {
  position = {json.at(1).get<double>(), json.at(0).get<double>()};
}

nlohmann::ordered_json convert_to_feature(const Zone& zone) {
  return {
      {"type", "Feature"},
      {"id", zone.id},
      {"properties", {{"zone", zone.id}, {"name", zone.name}, {"kind", get_kind_name(zone.kind)}}},
      {"geometry", {{"type", "MultiPolygon"}, {"coordinates", zone.polygons}}}};
}

Zone convert_to_zone(const nlohmann::ordered_json& feature) {
  const nlohmann::ordered_json& properties = feature.at("properties");
  return {feature.at("id"), clean_zone_name(properties.at("name").get<std::string>()),
          parse_zone_kind(properties.at("kind").get<std::string>()),
          feature.at("geometry").at("coordinates").get<std::vector<GeodeticPolygon>>()};
}

}  // namespace ridgeline
