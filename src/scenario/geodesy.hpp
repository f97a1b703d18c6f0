#pragma once

#include <GeographicLib/AzimuthalEquidistant.hpp>

#include "protocol/provisioning.hpp"
#include "scenario/vector2.hpp"

namespace ridgeline {

/// Rounds to seven decimals, about 1 cm.
inline double round_degrees(double degrees) { return std::round(degrees * 1e7) / 1e7; }
double get_geodesic_distance_m(GeodeticPosition first, GeodeticPosition second);
/// Converts Earth-centered, Earth-fixed coordinates.
GeodeticPosition convert_geocentric_position(double x_m, double y_m, double z_m);

/// Converts between WGS 84 and an incident's east-north plane by the azimuthal equidistant
/// projection, which is invertible everywhere and needs no height. Thread-safe.
class LocalProjection {
 public:
  explicit LocalProjection(GeodeticPosition origin) : origin_(origin) {}

  [[nodiscard]] GeodeticPosition to_geodetic(Vector2 position_m) const;
  [[nodiscard]] Vector2 to_local(GeodeticPosition position) const;

 private:
  GeodeticPosition origin_;
  GeographicLib::AzimuthalEquidistant projection_;
};

}  // namespace ridgeline
