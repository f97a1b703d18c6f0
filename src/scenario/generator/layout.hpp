#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <limits>
#include <string>
#include <vector>

#include "scenario/generator/settings.hpp"
#include "scenario/random.hpp"
#include "scenario/vector2.hpp"

namespace ridgeline {

inline constexpr double camp_radius_m = 120;

enum class UnitKind : std::uint8_t { crew, engine, single, lookout };
enum class Activity : std::uint8_t { work, rest, hike, drive };
/// Relative frequency of each `Activity`.
using ActivityWeights = std::array<double, 4>;

/// People who move together.
struct Unit {
  UnitKind kind = UnitKind::single;
  /// The roster's crew and division.
  std::string name;
  std::string division;
  std::uint32_t member_count = 1;
  Vector2 start_m;
  /// Radius over which the members spread at the start and while they work.
  double spread_m = 100;
  /// Draws the destination of a hike or a drive.
  std::function<Vector2(RandomGenerator&)> draw_destination_m;
  /// Returns the nearest position in the convex region that the members never leave.
  std::function<Vector2(Vector2)> clamp_position_m = std::identity();
  ActivityWeights activity_weights{};
  /// True if the unit is aboard from time 0 on, and ignores `activity_weights`.
  bool is_always_driving = false;
  /// At this time the unit interrupts its activity on foot and drives off.
  double departure_s = std::numeric_limits<double>::infinity();
};

/// Returns a unit with the default activities of `kind`, and without a region.
Unit make_unit(UnitKind kind, std::uint32_t member_count);
/// Keeps `unit` on foot around `center_m`.
void assign_camp(Unit& unit, Vector2 center_m, RandomGenerator& random);

/// Divides the radios into units and assigns each its region and its activities.
std::vector<Unit> plan_units(const GeneratorSettings& settings, RandomGenerator& random);

/// Returns the numbers from 0 to `count - 1` in random order.
std::vector<std::uint32_t> draw_permutation(RandomGenerator& random, std::size_t count);

}  // namespace ridgeline
