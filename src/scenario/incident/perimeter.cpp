#include "scenario/incident/perimeter.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <iterator>
#include <set>

#include "scenario/bounds.hpp"
#include "scenario/input_error.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {

std::vector<Feature> select_perimeter(std::vector<Feature> features, std::string_view name) {
  std::erase_if(features,
                [](const Feature& feature) { return feature.kind == GeometryKind::point; });
  if (features.empty()) {
    throw InputError("the file has no polygon, line or track");
  }
  if (!name.empty()) {
    const std::vector<std::string> names = list_feature_names(features);
    const auto is_match = [key = normalize_name(name)](const std::string& candidate) {
      return normalize_name(candidate) == key;
    };
    // A folder with the name of the perimeter's feature usually holds the whole incident.
    const bool has_named_feature = std::ranges::any_of(features, is_match, &Feature::name);
    std::erase_if(features, [&](const Feature& feature) {
      return !is_match(feature.name) && !is_match(feature.layer) &&
             (has_named_feature || std::ranges::none_of(feature.parent_layers, is_match));
    });
    if (features.empty()) {
      throw InputError(fmt::format("no feature or layer matches perimeter_name = {}; found {}",
                                   quote_text(name), fmt::join(names, ", ")));
    }
  }
  return features;
}

std::vector<std::string> list_homonymous_layers(const std::vector<Feature>& features,
                                                std::string_view name) {
  std::set<std::string> names;
  const auto add_if_homonymous = [&, key = normalize_name(name)](const std::string& layer) {
    if (const std::size_t offset = layer.rfind(" (#");
        offset != std::string::npos && !key.empty() &&
        normalize_name(layer.substr(0, offset)) == key) {
      names.insert(quote_text(layer));
    }
  };
  for (const Feature& feature : features) {
    if (feature.kind != GeometryKind::point) {
      add_if_homonymous(feature.layer);
      std::ranges::for_each(feature.parent_layers, add_if_homonymous);
    }
  }
  return {names.begin(), names.end()};
}

std::vector<Feature> extract_unused_lines(std::vector<Feature>& perimeter) {
  const auto is_line = [](const Feature& feature) { return feature.kind == GeometryKind::line; };
  std::vector<Feature> lines;
  if (!std::ranges::all_of(perimeter, is_line)) {
    std::ranges::copy_if(perimeter, std::back_inserter(lines), is_line);
    std::erase_if(perimeter, is_line);
  }
  return lines;
}

std::vector<std::string> list_feature_names(const std::vector<Feature>& features) {
  std::set<std::string> names;
  for (const Feature& feature : features) {
    names.insert(quote_text(feature.name.empty() ? feature.layer : feature.name));
  }
  return {names.begin(), names.end()};
}

GeodeticPosition get_perimeter_center(const std::vector<Feature>& perimeter) {
  // A box in a local plane is also valid across the antimeridian.
  const LocalProjection projection(perimeter.front().vertices.front());
  Bounds bounds;
  for (const Feature& part : perimeter) {
    for (const GeodeticPosition vertex : part.vertices) {
      bounds.include(projection.to_local(vertex));
    }
  }
  const GeodeticPosition center = projection.to_geodetic((bounds.low + bounds.high) / 2);
  return {std::round(center.latitude_deg * 100) / 100,
          std::round(center.longitude_deg * 100) / 100};
}

std::vector<Vector2> sample_perimeter_m(const std::vector<Feature>& perimeter,
                                        const Locator& locator) {
  constexpr double spacing_m = 50;
  constexpr double max_length_km = 50'000;
  std::vector<Vector2> samples_m;
  for (const Feature& part : perimeter) {
    Vector2 start_m = locator.project_m(part.vertices.front());
    // From `start_m` to the next sample.
    double offset_m = 0;
    for (const GeodeticPosition vertex : part.vertices) {
      const Vector2 end_m = locator.project_m(vertex);
      const double length_m = get_length(end_m - start_m);
      while (offset_m < length_m) {
        samples_m.push_back(start_m + (end_m - start_m) * (offset_m / length_m));
        offset_m += spacing_m;
      }
      if (static_cast<double>(samples_m.size()) * spacing_m > max_length_km * 1000) {
        throw InputError(fmt::format(
            "the perimeter is longer than the limit of {} km; check the order of its vertices",
            max_length_km));
      }
      offset_m -= length_m;
      start_m = end_m;
    }
  }
  if (samples_m.empty()) {
    throw InputError("the perimeter has a length of 0 m");
  }
  return samples_m;
}

}  // namespace ridgeline
