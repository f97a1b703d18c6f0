#include "zones/zone_shape.hpp"

#include <boost/iterator/function_output_iterator.hpp>
#include <map>

#include "zones/boost_adapter.hpp"

namespace ridgeline {
namespace {

namespace geometry = boost::geometry;

using Segment = geometry::model::segment<Vector2>;
/// The indices of a polygon and of one of its rings.
using RingKey = std::pair<std::uint32_t, std::uint32_t>;
using Edge = std::pair<Segment, RingKey>;

std::vector<Edge> list_edges(std::span<const PlanePolygon> polygons) {
  std::vector<Edge> edges;
  for (std::size_t polygon_index = 0; polygon_index < polygons.size(); ++polygon_index) {
    for (std::size_t ring_index = 0; ring_index < polygons[polygon_index].size(); ++ring_index) {
      const std::vector<Vector2>& ring = polygons[polygon_index][ring_index];
      for (std::size_t index = 1; index < ring.size(); ++index) {
        edges.emplace_back(Segment(ring[index - 1], ring[index]),
                           RingKey(polygon_index, ring_index));
      }
    }
  }
  return edges;
}

}  // namespace

struct ZoneShape::Index {
  /// The library's winding test, applied only to the edges that a north-south line through
  /// `position_m` meets. No other edge changes its result.
  [[nodiscard]] bool contains(Vector2 position_m) const {
    using Winding = geometry::strategy::within::cartesian_winding<Vector2>;
    std::map<RingKey, Winding::state_type> windings;
    // The test compares coordinates with a smaller tolerance than this.
    constexpr double half_width_m = 1e-6;
    const geometry::model::box<Vector2> line(
        {position_m.east - half_width_m, edges.bounds().min_corner().get<1>()},
        {position_m.east + half_width_m, edges.bounds().max_corner().get<1>()});
    edges.query(geometry::index::intersects(line),
                boost::make_function_output_iterator([&](const Edge& edge) {
                  Winding::apply(position_m, edge.first.first, edge.first.second,
                                 windings[edge.second]);
                }));
    std::map<std::uint32_t, bool> is_inside_by_polygon;
    for (const auto& [key, winding] : windings) {
      if (Winding::result(winding) >= 0) {
        is_inside_by_polygon[key.first] = !is_inside_by_polygon[key.first];
      }
    }
    return std::ranges::any_of(is_inside_by_polygon, [](const auto& pair) { return pair.second; });
  }

  geometry::index::rtree<Edge, geometry::index::quadratic<16>> edges;
};

ZoneShape::ZoneShape(std::span<const PlanePolygon> polygons)
    : index_(new Index{decltype(Index::edges)(list_edges(polygons))}) {}

ZoneShape::~ZoneShape() = default;

double ZoneShape::get_distance_m(Vector2 position_m) const {
  Edge nearest;
  index_->edges.query(geometry::index::nearest(position_m, 1), &nearest);
  return geometry::distance(position_m, nearest.first);
}

double ZoneShape::get_signed_distance_m(Vector2 position_m) const {
  const double distance_m = get_distance_m(position_m);
  return index_->contains(position_m) ? -distance_m : distance_m;
}

}  // namespace ridgeline
