#include "protocol/dissemination/sweep.hpp"

namespace ridgeline::core {

SweepPosition find_sweep_position(const NeighborTable& neighbors, RadioId radio_count) {
  const Point own = neighbors.get_site(own_site).center;
  float n = 1, x = 0, y = 0, xx = 0, xy = 0, yy = 0;
  for (RadioId radio = 0; radio < radio_count; ++radio) {
    if (const std::optional<Point> point = neighbors.find_point(radio)) {
      const float e = point->east_m - own.east_m, o = point->north_m - own.north_m;
      n += 1; x += e; y += o; xx += e * e; xy += e * o; yy += o * o;
    }
  }
  const float angle = std::atan2(2 * (xy - x * y / n), xx - x * x / n - yy + y * y / n) / 2;
  const float sign = angle < -1 ? -1 : 1;
  const float c = sign * std::cos(angle), s = sign * std::sin(angle);
  const auto project = [&](Point point) { return (point.east_m - own.east_m) * c + (point.north_m - own.north_m) * s; };
  float low = -1, high = 1;
  for (RadioId radio = 0; radio < radio_count; ++radio) {
    if (const std::optional<Point> point = neighbors.find_point(radio)) {
      low = std::min(low, project(*point));
      high = std::max(high, project(*point));
    }
  }
  return {-low / (high - low), neighbors.select_sites([&](const Site& site) { return project(site.center) > 0; })};
}

}  // namespace ridgeline::core
