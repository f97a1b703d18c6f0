#include "zones/zone_classifier.hpp"

#include <gtest/gtest.h>

#include <random>

#include "scoring/zone_truth.hpp"

namespace ridgeline {
namespace {

std::vector<Vector2> make_square(Vector2 center_m, double half_width_m) {
  std::vector<Vector2> ring;
  for (const Vector2 corner : {Vector2{-1, -1}, {1, -1}, {1, 1}, {-1, 1}, {-1, -1}}) {
    ring.push_back(center_m + corner * half_width_m);
  }
  return ring;
}

MapEntry make_entry(std::int32_t east_m, std::uint32_t radius_m) {
  MapEntry entry;
  entry.status = EntryStatus::live;
  entry.estimate = {east_m * 100, 0};
  entry.radius_cm = radius_m * 100;
  entry.motion = ReachModel({}).get_foot_state();
  return entry;
}

/// A square of 2 km with a hole of 400 m, and an island of 100 m in that hole.
class ZoneClassifierTest : public testing::Test {
 public:
  ZoneRelation get_relation(const MapEntry& entry) {
    return classifier.classify_entry(0, entry).relation;
  }

  std::vector<PlanePolygon> polygons = {{make_square({}, 1000), make_square({}, 200)},
                                        {make_square({}, 50)}};
  ZoneClassifier classifier{std::make_shared<ZoneShape>(polygons), {}};
};

TEST_F(ZoneClassifierTest, IsCertainOnlyIfTheWholeCircleIsOnOneSide) {
  EXPECT_EQ(get_relation(make_entry(900, 99)), ZoneRelation::inside);
  EXPECT_EQ(get_relation(make_entry(900, 100)), ZoneRelation::possibly_inside);
  EXPECT_EQ(get_relation(make_entry(1100, 100)), ZoneRelation::possibly_inside);
  EXPECT_EQ(get_relation(make_entry(1100, 99)), ZoneRelation::outside);
}

TEST_F(ZoneClassifierTest, HoleIsOutsideAndItsIslandIsInside) {
  EXPECT_EQ(get_relation(make_entry(125, 70)), ZoneRelation::outside);
  EXPECT_EQ(get_relation(make_entry(125, 80)), ZoneRelation::possibly_inside);
  EXPECT_EQ(get_relation(make_entry(0, 40)), ZoneRelation::inside);
}

TEST_F(ZoneClassifierTest, CircleAroundTheWholeZoneIsPossiblyInside) {
  EXPECT_EQ(get_relation(make_entry(3000, 20'000)), ZoneRelation::possibly_inside);
}

TEST_F(ZoneClassifierTest, EntryWithoutAPositionIsPossiblyInside) {
  MapEntry entry = make_entry(5000, 10);
  EXPECT_EQ(get_relation(entry), ZoneRelation::outside);
  entry.status = EntryStatus::unknown;
  EXPECT_EQ(classifier.classify_entry(0, entry), ZoneClassification{});
}

TEST_F(ZoneClassifierTest, CertaintyEndsBeforeTheGrowingCircleMeetsAnEdge) {
  // 49.5 m of clearance last 9.9 s at 5 m/s.
  MapEntry entry = make_entry(1100, 50);
  EXPECT_EQ(classifier.classify_entry(0, entry).certain_for_ms, 9800);
  // A vehicle at 35 m/s covers them in 1.41 s.
  entry.motion = ReachModel::get_aboard_state(3500);
  EXPECT_EQ(classifier.classify_entry(0, entry).certain_for_ms, 1400);
  // So does a person who has been silent for long enough to have boarded one.
  entry = make_entry(1100, 50);
  entry.status = EntryStatus::stale;
  entry.age_ms = 100'000;
  EXPECT_EQ(classifier.classify_entry(0, entry).certain_for_ms, 1400);
}

TEST_F(ZoneClassifierTest, LargeRadiusAllowsForTheScaleOfTheProjection) {
  EXPECT_EQ(get_relation(make_entry(91'000, 89'990)), ZoneRelation::possibly_inside);
  EXPECT_EQ(get_relation(make_entry(91'000, 89'980)), ZoneRelation::outside);
}

TEST(ZoneShapeTest, SelfCrossingRingEnclosesEachLobe) {
  const ZoneShape shape(
      std::vector<PlanePolygon>{{{{-9, -9}, {9, 9}, {9, -9}, {-9, 9}, {-9, -9}}}});
  EXPECT_DOUBLE_EQ(shape.get_signed_distance_m({8, 0}), -1);
  EXPECT_DOUBLE_EQ(shape.get_signed_distance_m({-8, 0}), -1);
  EXPECT_GT(shape.get_signed_distance_m({0, 5}), 0);
}

// Converters from shapefiles and Esri JSON put all rings of a feature into one polygon.
TEST(ZoneShapeTest, RingsOfOnePolygonMayBeHolesIslandsAndPartsInAnyOrder) {
  const ZoneShape shape(
      std::vector<PlanePolygon>{{make_square({}, 200), make_square({}, 1000), make_square({}, 50),
                                 make_square({5000, 0}, 100)}});
  EXPECT_DOUBLE_EQ(shape.get_signed_distance_m({0, 0}), -50);
  EXPECT_DOUBLE_EQ(shape.get_signed_distance_m({125, 0}), 75);
  EXPECT_DOUBLE_EQ(shape.get_signed_distance_m({600, 0}), -400);
  EXPECT_DOUBLE_EQ(shape.get_signed_distance_m({2000, 0}), 1000);
  EXPECT_DOUBLE_EQ(shape.get_signed_distance_m({5000, 0}), -100);
}

TEST(ZoneShapeTest, AgreesWithTheExhaustiveTestOnAGridOfVertices) {
  // Whole coordinates put many positions in line with a vertex or an edge.
  std::mt19937 random(1);
  const auto draw_position = [&] {
    return Vector2{static_cast<double>(random() % 40), static_cast<double>(random() % 40)};
  };
  std::array<int, 2> side_counts{};
  for (int round = 0; round < 100; ++round) {
    std::vector<PlanePolygon> polygons(1 + random() % 3, PlanePolygon(1 + random() % 3));
    for (PlanePolygon& polygon : polygons) {
      for (std::vector<Vector2>& ring : polygon) {
        std::generate_n(std::back_inserter(ring), 3 + random() % 20, draw_position);
        ring.push_back(ring.front());
      }
    }
    const ZoneShape shape(polygons);
    const ZoneTruth truth(polygons, 1);
    for (int count = 0; count < 200; ++count) {
      const Vector2 position = draw_position();
      if (const double distance_m = shape.get_signed_distance_m(position);
          std::abs(distance_m) > 1e-9) {
        ASSERT_EQ(distance_m < 0, truth.contains(0, {position.east, position.north}));
        ++side_counts.at(distance_m < 0 ? 1 : 0);
      }
    }
  }
  EXPECT_GT(std::ranges::min(side_counts), 4000);
}

}  // namespace
}  // namespace ridgeline
