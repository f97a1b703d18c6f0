#include "scoring/zone_truth.hpp"

#include <algorithm>
#include <boost/geometry/geometries/register/ring.hpp>
#include <limits>

#include "zones/boost_adapter.hpp"

BOOST_GEOMETRY_REGISTER_RING(std::vector<ridgeline::Vector2>)

namespace ridgeline {

bool ZoneTruth::update_subject(std::size_t subject, TruePosition position) {
  if (!discs_[subject].contains(position)) {
    discs_[subject] = compute_disc(position);
  }
  return discs_[subject].is_inside;
}

ZoneTruth::Disc ZoneTruth::compute_disc(TruePosition position) const {
  Disc disc{{position.east_m, position.north_m}, std::numeric_limits<double>::infinity()};
  const auto encloses_center = [&](const std::vector<Vector2>& ring) {
    return boost::geometry::covered_by(disc.center_m, ring);
  };
  for (const PlanePolygon& polygon : polygons_m_) {
    disc.is_inside = disc.is_inside || std::ranges::count_if(polygon, encloses_center) % 2 == 1;
    for (const std::vector<Vector2>& ring : polygon) {
      boost::geometry::for_each_segment(ring, [&](const auto& segment) {
        disc.squared_radius_m2 = std::min(
            disc.squared_radius_m2, boost::geometry::comparable_distance(disc.center_m, segment));
      });
    }
  }
  return disc;
}

}  // namespace ridgeline
