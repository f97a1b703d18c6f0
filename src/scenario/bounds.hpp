#pragma once

#include <algorithm>
#include <limits>

#include "scenario/vector2.hpp"

namespace ridgeline {

/// An axis-aligned rectangle that includes its edges. The default is empty.
struct Bounds {
  static constexpr double infinity = std::numeric_limits<double>::infinity();

  Vector2 low{infinity, infinity};
  Vector2 high{-infinity, -infinity};

  [[nodiscard]] bool is_empty() const { return low.east > high.east || low.north > high.north; }
  [[nodiscard]] bool contains(Vector2 point) const {
    return point.east >= low.east && point.east <= high.east && point.north >= low.north &&
           point.north <= high.north;
  }
  [[nodiscard]] Bounds expand(double margin) const {
    return {low - Vector2{margin, margin}, high + Vector2{margin, margin}};
  }
  [[nodiscard]] Bounds intersect(const Bounds& other) const {
    return {{std::max(low.east, other.low.east), std::max(low.north, other.low.north)},
            {std::min(high.east, other.high.east), std::min(high.north, other.high.north)}};
  }
  /// Ignores a NaN coordinate.
  void include(Vector2 point) {
    low = {std::min(low.east, point.east), std::min(low.north, point.north)};
    high = {std::max(high.east, point.east), std::max(high.north, point.north)};
  }
};

}  // namespace ridgeline
