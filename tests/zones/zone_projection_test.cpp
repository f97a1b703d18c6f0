#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "scenario/input_error.hpp"
#include "scenario/zone.hpp"
#include "zones/zone_shape.hpp"

namespace ridgeline {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

GeodeticPolygon make_box(double south, double west, double north, double east) {
  return {{{south, west}, {south, east}, {north, east}, {north, west}, {south, west}}};
}

double get_signed_distance_m(const GeodeticPolygon& polygon, GeodeticPosition origin,
                             GeodeticPosition position) {
  return ZoneShape(project_polygons({&polygon, 1}, origin))
      .get_signed_distance_m(LocalProjection(origin).to_local(position));
}

TEST(ZoneProjectionTest, LongEdgeFollowsItsParallel) {
  // The chord of this 110 km edge passes 420 m north of its middle.
  const GeodeticPolygon box = make_box(60, 9, 60.5, 11);
  for (int step = 1; step < 100; ++step) {
    EXPECT_NEAR(get_signed_distance_m(box, {60, 10}, {60, 9 + 0.02 * step}), 0, 0.02);
  }
}

TEST(ZoneProjectionTest, EdgeCrossesTheAntimeridian) {
  const GeodeticPolygon box = make_box(-17.1, 179.9, -16.9, -179.9);
  EXPECT_NEAR(get_signed_distance_m(box, {-17, 179.95}, {-17, 180}), -10'648, 5);
}

TEST(ZoneProjectionTest, DrawnEdgeStaysStraightInThePlaneAfterItIsStored) {
  const GeodeticPosition origin{70, 20};
  const Zone zone{"a",
                  "A",
                  ZoneKind::safety,
                  {unproject_corners({{-90'000, 5000}, {90'000, 5000}, {0, 90'000}}, origin)}};
  const Zone stored = convert_to_zone(convert_to_feature(zone));
  EXPECT_EQ(stored.kind, ZoneKind::safety);
  const ZoneShape shape(project_polygons(stored.polygons, origin));
  for (int east_m = -80'000; east_m < 80'000; east_m += 777) {
    EXPECT_NEAR(shape.get_signed_distance_m({static_cast<double>(east_m), 5000}), 0, 0.05);
  }
}

TEST(ZoneProjectionTest, RefusesShapesThatCannotBeMeant) {
  const auto project = [](const GeodeticPolygon& polygon) {
    return [polygon] { project_polygons({&polygon, 1}, {39.5, 21}); };
  };
  EXPECT_THAT(project(make_box(21, 39.5, 21.1, 39.6)),
              ThrowsMessage<InputError>(HasSubstr("coordinate order")));
  EXPECT_THAT(project(make_box(39.5, 21, 39.6, 21)),
              ThrowsMessage<InputError>(HasSubstr("no area")));
  std::vector<Vector2> zigzag_m(1000);
  for (std::size_t index = 0; index < zigzag_m.size(); ++index) {
    zigzag_m[index] = {static_cast<double>(index), index % 2 == 0 ? -1e5 : 1e5};
  }
  EXPECT_THAT([&] { unproject_corners(zigzag_m, {}); },
              ThrowsMessage<InputError>(HasSubstr("limit of 250000 vertices")));
}

}  // namespace
}  // namespace ridgeline
