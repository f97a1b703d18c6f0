#pragma once

#include <cstddef>
#include <string>

#include "scenario/terrain.hpp"

namespace ridgeline {

/// Returns the document from which both pages shade the terrain. A grid with more than
/// `max_map_grid_side` cells on a side is resampled. Elevations are whole meters.
std::string format_terrain_json(const ElevationGrid& grid);

}  // namespace ridgeline
