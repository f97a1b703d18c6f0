#include "scenario/zone_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

/// A track that was walked around an area ends near its start.
constexpr double max_closing_gap_m = 50;
constexpr std::size_t max_listed_name_count = 20;

const std::string& get_label(const Feature& feature) {
  return feature.name.empty() ? feature.layer : feature.name;
}

bool is_open_line(const Feature& feature) {
  return feature.kind == GeometryKind::line &&
         (feature.vertices.size() < 4 ||
          get_geodesic_distance_m(feature.vertices.front(), feature.vertices.back()) >
              max_closing_gap_m);
}

std::string format_names(const std::set<std::string>& names) {
  std::vector<std::string> quoted_names;
  for (const std::string& name : names) {
    if (quoted_names.size() == max_listed_name_count) {
      quoted_names.emplace_back("...");
      break;
    }
    quoted_names.push_back(quote_text(name));
  }
  return fmt::format("{}", fmt::join(quoted_names, ", "));
}

/// Removes the features that are no area, and returns the names of the open lines among them.
std::set<std::string> remove_other_features(std::vector<Feature>& features) {
  std::set<std::string> polygon_names;
  std::set<std::string> open_line_names;
  for (const Feature& feature : features) {
    if (feature.kind == GeometryKind::polygon) {
      polygon_names.insert(get_label(feature));
    } else if (is_open_line(feature)) {
      open_line_names.insert(get_label(feature));
    }
  }
  // The outline of a polygon's hole would otherwise fill it.
  std::erase_if(features, [&](const Feature& feature) {
    return feature.kind == GeometryKind::point || is_open_line(feature) ||
           (feature.kind == GeometryKind::line && polygon_names.contains(get_label(feature)));
  });
  return open_line_names;
}

}  // namespace

ZoneAreas select_zone_areas(std::vector<Feature> features,
                            const std::optional<std::string>& feature_name) {
  const std::set<std::string> open_line_names = remove_other_features(features);
  ZoneAreas areas;
  if (!open_line_names.empty()) {
    areas.warning = fmt::format(
        "lines that end over {} m from their start or have under 4 vertices are no area: {}",
        max_closing_gap_m, format_names(open_line_names));
  }
  if (features.empty()) {
    throw InputError(fmt::format("the file has no polygon and no closed line{}{}",
                                 areas.warning.empty() ? "" : "; ", areas.warning));
  }
  std::set<std::string> names;
  std::ranges::transform(features, std::inserter(names, names.end()), get_label);
  const bool selects_all = feature_name ? feature_name == all_features : names.size() == 1;
  if (!selects_all && !(feature_name && names.contains(*feature_name))) {
    throw FeatureChoiceError(
        fmt::format(R"(set feature to one of the file's areas, or to "{}" for all of them: {})",
                    all_features, format_names(names)),
        {names.begin(), names.end()});
  }
  for (Feature& feature : features) {
    if (selects_all || get_label(feature) == feature_name) {
      if (feature.kind == GeometryKind::line) {
        feature.vertices.push_back(feature.vertices.front());
      }
      areas.name = selects_all && names.size() > 1 ? "" : feature.name;
      areas.polygons.push_back(std::move(feature.holes));
      areas.polygons.back().insert(areas.polygons.back().begin(), std::move(feature.vertices));
    }
  }
  return areas;
}

}  // namespace ridgeline
