#pragma once

#include <filesystem>
#include <string>

namespace ridgeline {

/// Returns whether the file starts with a header key of an ESRI or GRASS ASCII grid.
bool is_ascii_grid(const std::filesystem::path& path);

/// Copies an ESRI ASCII grid and its sidecar files to GDAL's memory file system, and returns the
/// copy's name. Throws `InputError` for what GDAL's driver misreads without an error: it takes any
/// word for 0 and ignores surplus cells. The copy has the layout that the driver needs to find the
/// first cell, and the format's default `NODATA_value`.
std::string stage_ascii_grid(const std::filesystem::path& path);

/// Makes GDAL's driver stage each ASCII grid that it opens from now on, and fail for an
/// invalid one. A mosaic opens only the tiles whose cells are read.
void validate_ascii_tiles();

}  // namespace ridgeline
