#include "scenario/incident/locator.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "scenario/incident/coordinates.hpp"
#include "scenario/input_error.hpp"
#include "scenario/text_file.hpp"
#include "scenario/tracks.hpp"

namespace ridgeline {
namespace {

/// Points of one name within this distance are copies of one point.
constexpr double max_duplicate_distance_m = 30;
/// Leaves room for the detours of generated movement.
constexpr double max_origin_distance_m = 0.9 * max_coordinate_m;

/// Returns the runs of digits in `name`, which tell `DP 1.5` from `DP-15`.
std::vector<std::string_view> list_numbers(std::string_view name) {
  constexpr std::string_view digits = "0123456789";
  std::vector<std::string_view> numbers;
  for (std::size_t start = 0;
       (start = name.find_first_of(digits, start)) != std::string_view::npos;) {
    numbers.push_back(name.substr(start, name.find_first_not_of(digits, start) - start));
    start += numbers.back().size();
  }
  return numbers;
}

}  // namespace

Locator::Locator(GeodeticPosition origin, std::vector<Feature> features)
    : origin_(origin), projection_(origin), points_(std::move(features)) {
  std::erase_if(points_, [](const Feature& feature) {
    return feature.kind != GeometryKind::point || feature.name.empty();
  });
}

std::vector<const Feature*> Locator::find_points(std::string_view name) const {
  std::vector<const Feature*> exact_matches;
  std::vector<const Feature*> normalized_matches;
  for (const Feature& point : points_) {
    if (point.name == name) {
      exact_matches.push_back(&point);
    } else if (normalize_name(point.name) == normalize_name(name)) {
      normalized_matches.push_back(&point);
    }
  }
  return exact_matches.empty() ? normalized_matches : exact_matches;
}

void Locator::throw_unknown_location() const {
  constexpr std::size_t max_listed_count = 20;
  std::vector<std::string> names;
  for (const Feature& point :
       std::span(points_).first(std::min(points_.size(), max_listed_count))) {
    names.push_back(quote_text(point.name));
  }
  throw InputError(fmt::format(
      "expected coordinates such as \"N39 30.000 W121 02.500\", or a name from incident.points, "
      "which has {} named points{}{}{}",
      points_.size(), names.empty() ? "" : ": ", fmt::join(names, ", "),
      points_.size() > names.size() ? ", ..." : ""));
}

Vector2 Locator::locate_m(std::string_view location) const {
  const std::vector<const Feature*> matches = find_points(location);
  if (matches.empty()) {
    if (const auto position = parse_position(location)) {
      return project_m(*position);
    }
    throw_unknown_location();
  }
  const Feature& first = *matches.front();
  for (const Feature* match : matches) {
    const double distance_m = get_geodesic_distance_m(first.vertices[0], match->vertices[0]);
    if (distance_m > max_duplicate_distance_m) {
      throw InputError(fmt::format(
          "ambiguous between the points {} and {}, which are {:.0f} m apart; rename one",
          quote_text(first.name), quote_text(match->name), distance_m));
    }
  }
  if (std::ranges::none_of(matches, [&](const Feature* match) {
        return list_numbers(match->name) == list_numbers(location);
      })) {
    throw InputError(fmt::format("no point has this name; {} has the same digits in other numbers",
                                 quote_text(first.name)));
  }
  return project_m(first.vertices[0]);
}

Vector2 Locator::project_m(GeodeticPosition position) const {
  const Vector2 position_m = projection_.to_local(position);
  if (get_length(position_m) > max_origin_distance_m) {
    throw InputError(fmt::format(
        "latitude {:.5f}, longitude {:.5f} is {:.0f} km from the origin at {}, {}, and the limit "
        "is {:.0f} km; check the order, and that south and west have a minus sign or a letter",
        position.latitude_deg, position.longitude_deg, get_length(position_m) / 1000,
        origin_.latitude_deg, origin_.longitude_deg, max_origin_distance_m / 1000));
  }
  return position_m;
}

}  // namespace ridgeline
