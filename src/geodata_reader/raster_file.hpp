#pragma once

#include <gdal_priv.h>

#include <filesystem>
#include <functional>

namespace ridgeline {

/// Opens the raster `path`. For a mosaic, first allows access to each of its tiles, and passes it
/// to `visit_tile` unless the mosaic converts its values. Throws `InputError`, also if a mosaic
/// names a file that is no raster.
GDALDatasetUniquePtr open_raster_file(const std::filesystem::path& path,
                                      const std::function<void(GDALDataset&)>& visit_tile);

}  // namespace ridgeline
