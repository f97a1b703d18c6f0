#pragma once

#include <optional>
#include <string>

class GDALDataset;
class OGRFeature;

namespace ridgeline {

/// GDAL omits a damaged line, ring or part of a GeoJSON feature without an error. Returns what
/// `feature` has if that happened. It needs the open option `NATIVE_DATA`.
std::optional<std::string> find_geojson_loss(GDALDataset& dataset, const OGRFeature& feature);

}  // namespace ridgeline
