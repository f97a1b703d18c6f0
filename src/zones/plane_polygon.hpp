#pragma once

#include <vector>

#include "scenario/vector2.hpp"

namespace ridgeline {

/// Closed rings in the incident's plane, in meters: the outer one, then the holes. A ring may have
/// either orientation and may cross itself. It encloses the points around which it winds.
using PlanePolygon = std::vector<std::vector<Vector2>>;

}  // namespace ridgeline
