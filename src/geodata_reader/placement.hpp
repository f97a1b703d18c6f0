#pragma once

#include "geodata_reader/source_raster.hpp"

namespace ridgeline {

/// Returns `source` in the incident's plane. A grid in local meters keeps its cells; one with a
/// coordinate system is resampled. Throws `InputError`.
GridResponse place_grid(const SourceRaster& source, const GridRequest& request);

}  // namespace ridgeline
