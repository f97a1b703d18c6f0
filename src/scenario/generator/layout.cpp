#include "scenario/generator/layout.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "scenario/generator/locomotion.hpp"

namespace ridgeline {
namespace {

constexpr std::uint32_t engine_size = 4;
/// Indexed by `UnitKind`.
constexpr std::array<ActivityWeights, 4> default_activity_weights = {
    {{0.55, 0.2, 0.2, 0.05}, {0.45, 0.15, 0.05, 0.35}, {0.15, 0.2, 0.2, 0.45}, {0, 1, 0, 0}}};

/// Returns crews, engines and singles in turn. The last crew or engine may be incomplete.
std::vector<Unit> divide_into_units(std::uint32_t radio_count, std::uint32_t crew_size) {
  const std::array<std::uint32_t, 3> sizes = {crew_size, engine_size, 1};
  std::vector<Unit> units;
  while (radio_count > 0) {
    const std::size_t kind_index = units.size() % sizes.size();
    const std::uint32_t member_count = std::min(radio_count, sizes.at(kind_index));
    units.push_back(make_unit(static_cast<UnitKind>(kind_index), member_count));
    radio_count -= member_count;
  }
  return units;
}

/// Returns random units that hold `share` of the radios in each size of unit. What does not fill a
/// unit carries over to the smaller ones.
std::vector<Unit*> select_units(std::vector<Unit>& units, double share, RandomGenerator& random) {
  std::vector<std::uint32_t> order = draw_permutation(random, units.size());
  std::stable_sort(order.begin(), order.end(), [&](std::uint32_t first, std::uint32_t second) {
    return units[first].member_count > units[second].member_count;
  });
  double missing_count = 0.5;
  std::vector<Unit*> selection;
  for (const std::uint32_t index : order) {
    Unit& unit = units[index];
    missing_count += share * unit.member_count;
    if (unit.kind != UnitKind::lookout && unit.member_count <= missing_count) {
      missing_count -= unit.member_count;
      selection.push_back(&unit);
    }
  }
  return selection;
}

void forbid_driving(Unit& unit) {
  unit.activity_weights.at(static_cast<std::size_t>(Activity::drive)) = 0;
}

void assign_disk(Unit& unit, Vector2 center_m, double radius_m, RandomGenerator& random) {
  unit.draw_destination_m = [=](RandomGenerator& unit_random) {
    return center_m + draw_in_disk(unit_random, radius_m);
  };
  unit.start_m = unit.draw_destination_m(random);
  unit.spread_m = std::min(unit.spread_m, radius_m / 2);
}

Vector2 get_perimeter_point(const GeneratorSettings& settings, double angle) {
  return {settings.length_m / 2 * std::cos(angle), settings.width_m / 2 * std::sin(angle)};
}

void assign_region(Unit& unit, std::size_t index, std::size_t unit_count,
                   const GeneratorSettings& settings, RandomGenerator& random) {
  const double fraction = (static_cast<double>(index) + 0.5) / static_cast<double>(unit_count);
  const double east_m = (fraction - 0.5) * settings.length_m;
  switch (settings.layout) {
    case Layout::perimeter: {
      constexpr double sector_half_angle = 0.5;
      const double angle = 2 * std::numbers::pi * fraction;
      unit.start_m = get_perimeter_point(settings, angle);
      unit.draw_destination_m = [=](RandomGenerator& unit_random) {
        return get_perimeter_point(settings, angle + unit_random.draw_symmetric(sector_half_angle));
      };
      break;
    }
    case Layout::area:
      assign_disk(unit, {east_m, random.draw_symmetric(settings.width_m / 2)},
                  std::min(settings.length_m, settings.width_m) / 8, random);
      break;
    case Layout::road:
      unit.start_m = {east_m, 0};
      unit.draw_destination_m = [=](RandomGenerator& unit_random) {
        return Vector2{unit_random.draw_symmetric(settings.length_m / 2),
                       unit_random.draw_symmetric(settings.width_m / 2)};
      };
      break;
    case Layout::canyon:
      assign_disk(unit, {std::copysign(settings.length_m / 2, east_m), 0}, settings.width_m / 2,
                  random);
      forbid_driving(unit);
      break;
    case Layout::chain:
      assign_disk(unit, {settings.length_m / 2, 0}, settings.width_m / 2, random);
      forbid_driving(unit);
      break;
  }
}

void assign_driving(std::vector<Unit>& units, const GeneratorSettings& settings,
                    RandomGenerator& random) {
  if (settings.driving_share) {
    std::for_each(units.begin(), units.end(), forbid_driving);
    for (Unit* unit : select_units(units, *settings.driving_share, random)) {
      unit->is_always_driving = true;
    }
    return;
  }
  for (Unit* unit : select_units(units, settings.departure_share, random)) {
    unit->departure_s = settings.departure_s;
  }
}

}  // namespace

Unit make_unit(UnitKind kind, std::uint32_t member_count) {
  Unit unit;
  unit.kind = kind;
  unit.member_count = member_count;
  unit.activity_weights = default_activity_weights.at(static_cast<std::size_t>(kind));
  return unit;
}

void assign_camp(Unit& unit, Vector2 center_m, RandomGenerator& random) {
  assign_disk(unit, center_m, camp_radius_m, random);
  forbid_driving(unit);
}

std::vector<std::uint32_t> draw_permutation(RandomGenerator& random, std::size_t count) {
  std::vector<std::uint32_t> numbers(count);
  std::iota(numbers.begin(), numbers.end(), 0);
  for (auto remaining = static_cast<std::uint32_t>(count); remaining > 1; --remaining) {
    std::swap(numbers[remaining - 1], numbers[random.draw_index(remaining)]);
  }
  return numbers;
}

std::vector<Unit> plan_units(const GeneratorSettings& settings, RandomGenerator& random) {
  const std::uint32_t lookout_count = settings.has_lookouts() ? settings.lookout_count : 0;
  const std::uint32_t mobile_count = settings.radio_count - lookout_count;
  const auto camp_count =
      static_cast<std::uint32_t>(std::lround(settings.camp_share * mobile_count));

  std::vector<Unit> units = divide_into_units(mobile_count - camp_count, settings.crew_size);
  for (std::size_t index = 0; index < units.size(); ++index) {
    assign_region(units[index], index, units.size(), settings, random);
  }
  const Vector2 camp_center_m = settings.layout == Layout::chain
                                    ? Vector2{-settings.length_m / 2, 0}
                                    : Vector2{0, -settings.width_m / 2};
  for (Unit& unit : divide_into_units(camp_count, settings.crew_size)) {
    assign_camp(unit, camp_center_m, random);
    units.push_back(std::move(unit));
  }
  for (std::uint32_t index = 0; index < lookout_count; ++index) {
    const double east_m = ((index + 1.0) / (lookout_count + 1) - 0.5) * settings.length_m;
    assign_disk(units.emplace_back(make_unit(UnitKind::lookout, 1)), {east_m, 0}, 0, random);
  }
  assign_driving(units, settings, random);
  return units;
}

}  // namespace ridgeline
