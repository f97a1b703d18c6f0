#include "scenario/geodesy.hpp"

#include <GeographicLib/Geocentric.hpp>

namespace ridgeline {

double get_geodesic_distance_m(GeodeticPosition first, GeodeticPosition second) {
  double distance_m = 0;
  GeographicLib::Geodesic::WGS84().Inverse(first.latitude_deg, first.longitude_deg,
                                           second.latitude_deg, second.longitude_deg, distance_m);
  return distance_m;
}

GeodeticPosition convert_geocentric_position(double x_m, double y_m, double z_m) {
  GeodeticPosition position;
  double height_m = 0;
  GeographicLib::Geocentric::WGS84().Reverse(x_m, y_m, z_m, position.latitude_deg,
                                             position.longitude_deg, height_m);
  return position;
}

GeodeticPosition LocalProjection::to_geodetic(Vector2 position_m) const {
  GeodeticPosition position;
  projection_.Reverse(origin_.latitude_deg, origin_.longitude_deg, position_m.east,
                      position_m.north, position.latitude_deg, position.longitude_deg);
  return position;
}

Vector2 LocalProjection::to_local(GeodeticPosition position) const {
  Vector2 position_m;
  projection_.Forward(origin_.latitude_deg, origin_.longitude_deg, position.latitude_deg,
                      position.longitude_deg, position_m.east, position_m.north);
  return position_m;
}

}  // namespace ridgeline
