#pragma once

#include <string>
#include <vector>

class GDALDataset;

namespace ridgeline {

/// Returns, for each layer of `dataset`, the names of the layers that contain it. GDAL makes each
/// folder of a KML or KMZ file a layer, and omits their nesting. Other formats have none.
std::vector<std::vector<std::string>> list_parent_layers(GDALDataset& dataset);

}  // namespace ridgeline
