#pragma once

#include <ogr_spatialref.h>

#include <optional>
#include <string>

namespace ridgeline {

/// Parses a code such as `EPSG:32610`, or WKT, without opening a file or a URL.
inline std::optional<OGRSpatialReference> parse_crs(const std::string& text) {
  OGRSpatialReference crs;
  if (crs.SetFromUserInput(text.c_str(),
                           OGRSpatialReference::SET_FROM_USER_INPUT_LIMITATIONS_get()) !=
      OGRERR_NONE) {
    return std::nullopt;
  }
  crs.SetAxisMappingStrategy(OAMS_TRADITIONAL_GIS_ORDER);
  return crs;
}

}  // namespace ridgeline
