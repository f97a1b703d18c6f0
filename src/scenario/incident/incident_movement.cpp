#include "scenario/incident/incident_movement.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <map>
#include <memory>

#include "scenario/generator/generator.hpp"
#include "scenario/generator/locomotion.hpp"
#include "scenario/input_error.hpp"

namespace ridgeline {
namespace {

/// The destinations of a division's crews.
struct Division {
  /// Where its mobile crews start.
  std::vector<Vector2> locations_m;
  /// The perimeter points that are nearest to one of `locations_m`.
  std::vector<Vector2> perimeter_m;
};
using Divisions = std::map<std::string, std::shared_ptr<Division>>;

bool is_mobile(const Crew& crew) {
  return crew.movement != CrewMovement::camp && crew.movement != CrewMovement::lookout;
}

double get_distance_m(const Division& division, Vector2 point_m) {
  double distance_m = std::numeric_limits<double>::infinity();
  for (const Vector2 location_m : division.locations_m) {
    distance_m = std::min(distance_m, get_length(location_m - point_m));
  }
  return distance_m;
}

/// Divisions that share a location also share the perimeter near it.
Divisions partition_perimeter(const Incident& incident) {
  Divisions divisions;
  for (const Crew& crew : incident.crews) {
    if (is_mobile(crew)) {
      divisions.try_emplace(crew.division, std::make_shared<Division>())
          .first->second->locations_m.push_back(crew.location_m);
    }
  }
  for (const Vector2 point_m : incident.perimeter_m) {
    double min_distance_m = std::numeric_limits<double>::infinity();
    for (const auto& [name, division] : divisions) {
      min_distance_m = std::min(min_distance_m, get_distance_m(*division, point_m));
    }
    for (const auto& [name, division] : divisions) {
      if (get_distance_m(*division, point_m) == min_distance_m) {
        division->perimeter_m.push_back(point_m);
      }
    }
  }
  return divisions;
}

/// `location_share` of the destinations are locations. All are in a division without perimeter.
void assign_division(Unit& unit, const std::shared_ptr<const Division>& division,
                     double location_share) {
  unit.draw_destination_m = [=, spread_m = unit.spread_m](RandomGenerator& random) {
    const bool is_location =
        division->perimeter_m.empty() || random.draw_uniform() < location_share;
    const auto& points_m = is_location ? division->locations_m : division->perimeter_m;
    const Vector2 point_m =
        points_m[random.draw_index(static_cast<std::uint32_t>(points_m.size()))];
    return point_m + draw_in_disk(random, spread_m);
  };
}

UnitKind get_unit_kind(CrewMovement movement) {
  switch (movement) {
    case CrewMovement::engine:
      return UnitKind::engine;
    case CrewMovement::supervisor:
      return UnitKind::single;
    case CrewMovement::lookout:
      return UnitKind::lookout;
    default:
      return UnitKind::crew;
  }
}

Unit make_crew_unit(const Crew& crew, const Divisions& divisions, RandomGenerator& random) {
  Unit unit = make_unit(get_unit_kind(crew.movement), crew.head_count);
  unit.name = crew.name;
  unit.division = crew.division;
  unit.start_m = crew.location_m;
  if (crew.movement == CrewMovement::camp) {
    assign_camp(unit, crew.location_m, random);
  } else if (crew.movement == CrewMovement::lookout) {
    unit.spread_m = 0;
  } else {
    assign_division(unit, divisions.at(crew.division),
                    crew.movement == CrewMovement::crew ? 0 : 0.5);
  }
  return unit;
}

/// Stays within the documented 2 km of elevation around the incident, also of a rotated grid.
Bounds find_movement_area(const Incident& incident) {
  Bounds area;
  for (const Vector2 point_m : incident.perimeter_m) {
    area.include(point_m);
  }
  for (const Crew& crew : incident.crews) {
    area.include(crew.location_m);
  }
  return area.expand(1500);
}

void confine_unit(Unit& unit, const Crew& crew, const Bounds& area) {
  if (crew.movement == CrewMovement::camp) {
    unit.start_m = crew.location_m;
    unit.clamp_position_m = [center_m = crew.location_m](Vector2 position_m) {
      const Vector2 offset_m = position_m - center_m;
      return center_m + offset_m / std::max(1.0, get_length(offset_m) / camp_radius_m);
    };
  } else {
    unit.clamp_position_m = [area](Vector2 position_m) {
      return Vector2{std::clamp(position_m.east, area.low.east, area.high.east),
                     std::clamp(position_m.north, area.low.north, area.high.north)};
    };
  }
}

}  // namespace

void generate_incident_movement(const Incident& incident, Scenario& scenario) {
  const Crew command_post{"Command post", "", 1, incident.command_post_m, CrewMovement::lookout};
  const Divisions divisions = partition_perimeter(incident);
  RandomGenerator random(scenario.seed, RandomStream::movement);
  std::vector<Unit> units = {make_crew_unit(command_post, divisions, random)};
  GeneratorSettings settings;
  settings.radio_count = 1;
  const Bounds area = find_movement_area(incident);
  for (const Crew& crew : incident.crews) {
    units.push_back(make_crew_unit(crew, divisions, random));
    if (incident.confines_movement) {
      confine_unit(units.back(), crew, area);
    }
    settings.radio_count += crew.head_count;
  }
  if (static_cast<double>(settings.radio_count) * scenario.duration_s > max_generated_row_count) {
    throw InputError(fmt::format(
        "{}: duration_s must be at most {:.0f} for {} radios", scenario.path.string(),
        std::floor(max_generated_row_count / settings.radio_count), settings.radio_count));
  }
  const RadioId radio_id = generate_unit_movement(units, settings, random, scenario).front();
  scenario.command_post = radio_id;
  scenario.roster[radio_id].role = command_post.name;
}

}  // namespace ridgeline
