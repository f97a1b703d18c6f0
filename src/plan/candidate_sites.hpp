#pragma once

#include <vector>

#include "scenario/scenario.hpp"

namespace ridgeline {

/// Returns the bounds of all tracks with a margin, within the elevation grid.
Bounds find_planning_area(const Scenario& scenario);
/// Divides `area` into about `tile_count` square tiles, and returns the highest point of each.
std::vector<Vector2> list_candidate_sites(const Terrain& terrain, const Bounds& area,
                                          std::size_t tile_count);

}  // namespace ridgeline
