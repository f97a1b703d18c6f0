#pragma once

#include <vector>

#include "scenario/vector2.hpp"

namespace ridgeline {

/// Closed rings in the incident's plane, in meters. A ring may have either orientation and may
/// cross itself. It encloses the points around which it winds. The polygon contains the points that
/// an odd number of rings enclose, as GIS programs draw it, so holes and further parts may be in
/// any order.
using PlanePolygon = std::vector<std::vector<Vector2>>;

}  // namespace ridgeline
