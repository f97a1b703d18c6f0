#pragma once

#include "geodata_reader/source_raster.hpp"

namespace ridgeline {

/// Resamples `source`, which is in `crs`, bilinearly to the plane of `LocalProjection`. The cells
/// have the size and position of the source's cell nearest to the origin. Throws `InputError`.
GridResponse reproject_grid(const SourceRaster& source, const OGRSpatialReference& crs,
                            const GridRequest& request);

}  // namespace ridgeline
