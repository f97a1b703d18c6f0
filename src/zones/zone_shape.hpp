#pragma once

#include <memory>
#include <span>

#include "zones/plane_polygon.hpp"

namespace ridgeline {

/// The union of polygons, with a spatial index of their edges. Thread-safe.
class ZoneShape {
 public:
  /// `polygons` must have at least one edge.
  explicit ZoneShape(std::span<const PlanePolygon> polygons);
  ~ZoneShape();

  /// Returns the distance to the nearest edge, which is negative inside the shape. Where polygons
  /// overlap, that edge can be an inner one, so the magnitude is a lower bound.
  [[nodiscard]] double get_signed_distance_m(Vector2 position_m) const;
  /// Returns only the magnitude, which is faster.
  [[nodiscard]] double get_distance_m(Vector2 position_m) const;

 private:
  struct Index;
  std::unique_ptr<const Index> index_;
};

}  // namespace ridgeline
