#pragma once

#include <optional>
#include <string>
#include <vector>

class GDALDataset;

namespace ridgeline {

/// Returns, for each layer of `dataset`, the names of the layers that contain it. GDAL makes each
/// folder of a KML or KMZ file a layer, and omits their nesting. Other formats have none.
std::vector<std::vector<std::string>> list_parent_layers(GDALDataset& dataset);

/// Google Earth writes all holes of a polygon into one `innerBoundaryIs`, of which GDAL reads only
/// the last. If `dataset` has such a polygon, returns the name of a copy in memory with one element
/// for each hole.
std::optional<std::string> separate_kml_holes(GDALDataset& dataset);

}  // namespace ridgeline
