#pragma once

#include <string_view>
#include <vector>

#include "scenario/feature_protocol.hpp"
#include "scenario/geodesy.hpp"

namespace ridgeline {

/// Converts locations to the incident's plane. Each error is an `InputError` with only the cause,
/// to which the caller adds the file and the key.
class Locator {
 public:
  /// Keeps the named points of `features`.
  Locator(GeodeticPosition origin, std::vector<Feature> features);

  /// `location` is the name of a point, or coordinates as `parse_position` accepts them.
  [[nodiscard]] Vector2 locate_m(std::string_view location) const;
  /// Throws for a position outside the incident's plane.
  [[nodiscard]] Vector2 project_m(GeodeticPosition position) const;

 private:
  [[nodiscard]] std::vector<const Feature*> find_points(std::string_view name) const;
  [[noreturn]] void throw_unknown_location() const;

  GeodeticPosition origin_;
  LocalProjection projection_;
  std::vector<Feature> points_;
};

}  // namespace ridgeline
