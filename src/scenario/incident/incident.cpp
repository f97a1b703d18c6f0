#include "scenario/incident/incident.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "scenario/geodata_client.hpp"
#include "scenario/incident/perimeter.hpp"
#include "scenario/input_error.hpp"
#include "scenario/input_path.hpp"
#include "scenario/landmarks.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

/// Returns no features for an absent key.
std::vector<Feature> read_feature_file(TableReader& table, const std::string& key,
                                       Scenario& scenario) {
  const FeatureRequest request{.path = find_input_path(table, key, scenario),
                               .crs = table.find_string(key + "_crs").value_or(""),
                               .crs_key = fmt::format("incident.{}_crs", key),
                               .name_field = table.find_string(key + "_name_field").value_or("")};
  if (request.path.empty()) {
    return {};
  }
  return table.read_for_key(key, [&] { return run_feature_reader(request, scenario.input_paths); });
}

std::vector<Feature> read_perimeter(TableReader& table, Scenario& scenario) {
  const std::string name = table.find_string("perimeter_name").value_or("");
  std::vector<Feature> features = read_feature_file(table, "perimeter", scenario);
  if (const auto layers = list_homonymous_layers(features, name); !layers.empty()) {
    scenario.warnings.push_back(fmt::format(
        "{}: several folders are named {}, and this selects the first; the others are {}",
        table.get_location("perimeter_name"), quote_text(name), fmt::join(layers, ", ")));
  }
  features =
      table.read_for_key("perimeter", [&] { return select_perimeter(std::move(features), name); });
  const bool has_several_layers = std::ranges::adjacent_find(features, std::not_equal_to<>(),
                                                             &Feature::layer) != features.end();
  const auto line_names = list_feature_names(extract_unused_lines(features));
  if (const auto names = list_feature_names(features);
      !line_names.empty() || ((name.empty() || has_several_layers) && names.size() > 1)) {
    scenario.warnings.push_back(fmt::format(
        "{}: the perimeter consists of {}; set incident.perimeter_name to select one{}",
        table.get_location("perimeter"), fmt::join(names, ", "),
        line_names.empty()
            ? ""
            : fmt::format("; lines beside polygons are ignored: {}", fmt::join(line_names, ", "))));
  }
  return features;
}

std::vector<Feature> read_points(TableReader& table, Scenario& scenario) {
  std::vector<Feature> features = read_feature_file(table, "points", scenario);
  std::erase_if(features,
                [](const Feature& feature) { return feature.kind != GeometryKind::point; });
  return features;
}

}  // namespace

void read_incident_landmarks(TableReader& table, Scenario& scenario) try {
  append_landmarks(read_perimeter(table, scenario), scenario.landmarks);
  append_landmarks(read_points(table, scenario), scenario.landmarks);
} catch (const std::runtime_error& error) {
  scenario.warnings.push_back(fmt::format("{}; the map omits this file", error.what()));
}

Incident read_incident(TableReader& table, bool has_origin, Scenario& scenario,
                       CrewColumns columns) {
  for (const std::string_view key :
       {"perimeter", "perimeter_crs", "perimeter_name", "perimeter_name_field", "points",
        "points_crs", "points_name_field", "crews", "command_post", "command_role",
        "confine_movement"}) {
    table.find_node(key);
  }
  table.reject_unknown_keys();
  for (const std::string_view key : {"perimeter", "crews", "command_post"}) {
    table.require_key(key);
  }
  const std::vector<Feature> perimeter = read_perimeter(table, scenario);
  if (!has_origin) {
    scenario.origin = get_perimeter_center(perimeter);
  }
  const std::vector<Feature> points = read_points(table, scenario);
  append_landmarks(perimeter, scenario.landmarks);
  append_landmarks(points, scenario.landmarks);
  const Locator locator(scenario.origin, points);
  const std::string command_post = table.find_string("command_post").value_or("");
  Incident incident;
  table.read_boolean("confine_movement", incident.confines_movement);
  if (const toml::node* names = table.find_node("command_role")) {
    if (!names->is_array() ||
        !(names->as_array()->empty() || names->is_homogeneous(toml::node_type::string))) {
      table.throw_key_error("command_role", "expected an array of names");
    }
    for (const toml::node& name : *names->as_array()) {
      incident.command_role_names.push_back(name.value_or(std::string()));
    }
  }
  incident.perimeter_m =
      table.read_for_key("perimeter", [&] { return sample_perimeter_m(perimeter, locator); });
  incident.command_post_m =
      table.read_for_key("command_post", [&] { return locator.locate_m(command_post); });
  incident.crews = read_crew_table(find_input_path(table, "crews", scenario), locator,
                                   incident.command_post_m, scenario.warnings, columns);
  return incident;
}

}  // namespace ridgeline
