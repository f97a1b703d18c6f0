#include "daemon/order_text.hpp"

#include <fmt/format.h>

#include <cmath>
#include <set>

#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

/// Indexed by `OrderKind`: the text without a point, and the text before one.
constexpr std::array<std::array<std::string_view, 2>, order_kind_names.size()> kind_texts = {
    {{"Evacuate", "Evacuate to"},
     {"Go to", "Go to"},
     {"Report status", "Report status at"},
     {"All clear", "All clear at"}}};

/// Another revision of the incident's files can have a point with the same name elsewhere.
std::string describe_point(const IncidentInfo& incident, Position point, LabelId label) {
  constexpr int max_offset_cm = 100;
  for (const Feature& landmark : incident.landmarks) {
    if (hash_label(landmark.name) != label) {
      continue;
    }
    if (const auto position = find_point_position(incident, landmark);
        position && std::abs(position->east_cm - point.east_cm) <= max_offset_cm &&
        std::abs(position->north_cm - point.north_cm) <= max_offset_cm) {
      return landmark.name;
    }
  }
  const auto [latitude_deg, longitude_deg] = incident.to_geodetic(point);
  return fmt::format("{:.5f}° {}, {:.5f}° {}", std::abs(latitude_deg), latitude_deg < 0 ? 'S' : 'N',
                     std::abs(longitude_deg), longitude_deg < 0 ? 'W' : 'E');
}

}  // namespace

std::optional<Position> find_point_position(const IncidentInfo& incident, const Feature& landmark) {
  if (landmark.kind != GeometryKind::point || landmark.name.empty()) {
    return std::nullopt;
  }
  return round_order_point(LocalProjection(incident.origin).to_local(landmark.vertices.front()));
}

Position round_order_point(Vector2 point_m) {
  const auto round_to_cm = [](double value_m) {
    constexpr double limit_m = 2 * max_coordinate_cm / 100.0;
    return 100 * static_cast<std::int32_t>(std::lround(std::clamp(value_m, -limit_m, limit_m)));
  };
  return {round_to_cm(point_m.east), round_to_cm(point_m.north)};
}

std::optional<std::string> find_audience_name(const IncidentInfo& incident, const ZoneList& zones,
                                              const OrderContent& content) {
  std::set<std::string_view> names;
  const auto add_match = [&](const std::string& name) {
    if (!name.empty() && hash_label(name) == content.audience_label) {
      names.insert(name);
    }
  };
  if (content.audience == Audience::zone) {
    for (const auto& [id, projected] : zones.zones) {
      add_match(projected->zone.name);
    }
  } else if (content.audience != Audience::everyone) {
    for (const RosterEntry& person : incident.roster) {
      add_match(content.audience == Audience::crew ? person.crew : person.division);
    }
  }
  return names.size() == 1 ? std::optional<std::string>(*names.begin()) : std::nullopt;
}

std::string describe_order(const IncidentInfo& incident, const OrderContent& content) {
  const auto [plain_text, point_prefix] = kind_texts.at(static_cast<std::size_t>(content.kind));
  return content.point ? fmt::format("{} {}", point_prefix,
                                     describe_point(incident, *content.point, content.point_label))
                       : std::string(plain_text);
}

std::string describe_audience(const IncidentInfo& incident, const ZoneList& zones,
                              const OrderContent& content) {
  const std::string_view noun = audience_names.at(static_cast<std::size_t>(content.audience));
  if (content.audience == Audience::everyone) {
    return std::string(noun);
  }
  const std::optional<std::string> name = find_audience_name(incident, zones, content);
  if (!name) {
    return content.audience_label == unnamed_group_label ? "selected people"
                                                         : fmt::format("a {}", noun);
  }
  return to_lowercase(*name).starts_with(noun) ? *name : fmt::format("{} {}", noun, *name);
}

}  // namespace ridgeline
