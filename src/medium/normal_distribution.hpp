#pragma once

#include <cmath>

#include "scenario/random.hpp"
#include "scenario/vector2.hpp"

namespace ridgeline {

/// Marsaglia's polar method.
inline Vector2 draw_normal_vector(RandomGenerator& random) {
  for (;;) {
    const Vector2 point{random.draw_symmetric(1), random.draw_symmetric(1)};
    const double squared_length = point.east * point.east + point.north * point.north;
    if (squared_length > 0 && squared_length < 1) {
      return point * std::sqrt(-2 * std::log(squared_length) / squared_length);
    }
  }
}

}  // namespace ridgeline
