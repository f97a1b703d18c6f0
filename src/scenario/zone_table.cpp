#include "scenario/zone_table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "scenario/geodata_client.hpp"
#include "scenario/input_path.hpp"
#include "scenario/text_file.hpp"
#include "scenario/zone_file.hpp"

namespace ridgeline {
namespace {

std::vector<Vector2> parse_corners_m(const toml::node& node) {
  constexpr const char* cause = "expected an array of [east_m, north_m] pairs";
  if (!node.is_array()) {
    throw InputError(cause);
  }
  std::vector<Vector2> corners_m;
  for (const toml::node& element : *node.as_array()) {
    const toml::array* pair = element.as_array();
    if (pair == nullptr || pair->size() != 2 || !(*pair)[0].is_number() ||
        !(*pair)[1].is_number()) {
      throw InputError(cause);
    }
    corners_m.push_back({(*pair)[0].value_or(0.0), (*pair)[1].value_or(0.0)});
  }
  return corners_m;
}

/// Adds the vertices of the zone to `vertex_count`.
Zone read_zone(TableReader& table, Scenario& scenario, std::size_t& vertex_count) {
  Zone zone;
  zone.id = table.find_string("id").value_or("");
  const std::optional<std::string> name = table.find_string("name");
  table.read_choice("kind", zone.kind, zone_kind_names);
  const FeatureRequest request{.path = find_input_path(table, "file", scenario),
                               .crs = table.find_string("crs").value_or(""),
                               .crs_key = "zone.crs",
                               .name_field = table.find_string("name_field").value_or("")};
  const std::optional<std::string> feature_name = table.find_string("feature");
  const toml::node* corners = table.find_node("vertices_m");
  if (table.find_node("at_s") != nullptr) {
    table.read_number("at_s", zone.at_s.emplace(), {0, max_incident_duration_s});
  }
  table.reject_unknown_keys();
  table.require_key("id");
  if (request.path.empty() == (corners == nullptr)) {
    table.throw_key_error("file", "a zone needs exactly one of file and vertices_m");
  }
  table.read_for_key("id", [&] { check_zone_id(zone.id); });
  if (std::ranges::count(scenario.zones, zone.id, &Zone::id) != 0) {
    table.throw_key_error("id", "another zone has this ID");
  }
  const std::string_view shape_key = corners != nullptr ? "vertices_m" : "file";
  ZoneAreas areas = table.read_for_key(shape_key, [&]() -> ZoneAreas {
    if (corners != nullptr) {
      return {{unproject_corners(parse_corners_m(*corners), scenario.origin)}, "", ""};
    }
    return select_zone_areas(run_feature_reader(request, scenario.input_paths), feature_name);
  });
  zone.polygons = std::move(areas.polygons);
  zone.name = table.read_for_key("name", [&] {
    return clean_zone_name(name.value_or(areas.name.empty() ? zone.id : areas.name));
  });
  table.read_for_key(shape_key, [&] {
    vertex_count += count_vertices(project_polygons(zone.polygons, scenario.origin));
    check_zone_totals(scenario.zones.size() + 1, vertex_count);
  });
  if (!areas.warning.empty()) {
    scenario.warnings.push_back(fmt::format("{}: {}", table.get_location("file"), areas.warning));
  }
  return zone;
}

}  // namespace

void read_zones(TableReader& root, Scenario& scenario) {
  std::size_t vertex_count = 0;
  for (TableReader& table : root.find_tables("zone")) {
    scenario.zones.push_back(read_zone(table, scenario, vertex_count));
  }
}

std::string stage_zones(const Scenario& scenario, const std::filesystem::path& output_directory,
                        OutputTransaction& transaction) {
  std::string text;
  for (const Zone& zone : scenario.zones) {
    const std::string file_name = fmt::format("zone-{}.geojson", zone.id);
    transaction.stage_file(output_directory / file_name,
                           [&](std::ostream& stream) { stream << convert_to_feature(zone); });
    // The file holds the name.
    text += fmt::format("\n[[zone]]\nid = \"{}\"\nkind = \"{}\"\nfile = \"{}\"\n", zone.id,
                        get_kind_name(zone.kind), file_name);
    text += zone.at_s ? fmt::format("at_s = {}\n", *zone.at_s) : "";
  }
  return text;
}

}  // namespace ridgeline
