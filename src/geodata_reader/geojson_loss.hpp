#pragma once

#include <optional>
#include <string>

class GDALDataset;
class OGRFeature;

namespace ridgeline {

/// GDAL omits a damaged line, ring or part of a GeoJSON feature without an error. Returns what
/// `feature` has if that happened. It needs the open option `NATIVE_DATA`.
std::optional<std::string> find_geojson_loss(GDALDataset& dataset, const OGRFeature& feature);

/// Throws `InputError` if `dataset` is JSON from ArcGIS that its server has cut off, or that has
/// true curves, which GDAL reads as no geometry.
void check_arcgis_response(GDALDataset& dataset);

}  // namespace ridgeline
