#include "scenario/terrain.hpp"

#include "scenario/geodesy.hpp"
#include "scenario/scenario.hpp"
#include "support/input_error_matcher.hpp"
#include "support/temporary_directory.hpp"

namespace ridgeline {
namespace {

const std::string header =
    "NCOLS 2\r\nnrows 2\r\nxllcorner 1000\r\nyllcorner 2000\r\ncellsize 10\r\n";

ElevationGrid parse_grid(const std::string& text) {
  TemporaryDirectory directory;
  directory.write_file("grid.asc", text);
  const auto path = directory.write_file(
      "s.toml",
      "duration_s = 9\n[terrain]\ngrid = 'grid.asc'\norigin_x_m = 1005\norigin_y_m = 2005");
  return *load_scenario_without_tracks(path, {}, 1).terrain.grid;
}

TEST(ElevationGrid, PutsTheFirstRowNorthAndInterpolatesBetweenCellCenters) {
  const ElevationGrid grid = parse_grid(header + "300 400\r\n100 200");
  EXPECT_EQ(grid.get_elevation_m({0, 0}), 100);
  EXPECT_EQ(grid.get_elevation_m({0, 10}), 300);
  EXPECT_EQ(grid.get_elevation_m({2.5, 5}), 225);
  EXPECT_EQ(grid.get_elevation_m({500, -500}), 200);
}

TEST(ElevationGrid, FillsCellsWithoutData) {
  EXPECT_THAT(parse_grid(header + "NODATA_value -32768\n-32768 7\nnan -32768\n").elevations_m,
              testing::ElementsAre(7, 7, 7, 7));
}

TEST(ElevationGrid, ReadsAByteOrderMarkAndAFirstCellWithoutData) {
  EXPECT_THAT(parse_grid("\xEF\xBB\xBF" + header + "NODATA_value nan\nnan 7\n7 7\n").elevations_m,
              testing::ElementsAre(7, 7, 7, 7));
}

TEST(ElevationGrid, ValidatesAGrassGridAndReadsItsNullCells) {
  const std::string grass_header =
      "north: 2020\nsouth:2000\neast: 1020\r\nwest: 1000\nrows: 2\ncols: 2\n";
  const ElevationGrid grid = parse_grid(grass_header + "3 4\n1 2\n");
  EXPECT_EQ(grid.get_center_m(3), (Vector2{10, 10}));
  EXPECT_THAT(grid.elevations_m, testing::ElementsAre(1, 2, 3, 4));
  for (const char* cells : {"* 7\n7 *", "null: -1\n-1.0 7\n7 -1\n"}) {
    EXPECT_THAT(parse_grid(grass_header + cells).elevations_m, testing::Each(7));
  }
  for (const auto& error : {std::pair{"3 4\n1", "found 3"},
                            {"3 4\n1 x", "line 8: expected a number"},
                            {"multiplier: 2\n3 4\n1 2", "multiplier"}}) {
    EXPECT_THAT([&] { parse_grid(grass_header + error.first); }, throws_input_error(error.second));
  }
}

TEST(ElevationGrid, ReadsDecimalCommas) {
  const ElevationGrid grid = parse_grid(header + "xllcorner 1000,5\n1,5 2,25\n3,75 4\n");
  EXPECT_EQ(grid.southwest_m, (Vector2{0.5, 0}));
  EXPECT_THAT(grid.elevations_m, testing::ElementsAre(3.75, 4, 1.5, 2.25));
}

TEST(ElevationGrid, KeepsRectangularCells) {
  const ElevationGrid grid = parse_grid(
      "ncols 2\nnrows 2\nxllcorner 1000\nyllcorner 1990\ndx 10\ndy 30\n 300 400\n 100 200");
  EXPECT_EQ(grid.get_elevation_m({10, 30}), 400);
  EXPECT_EQ(grid.get_elevation_m({2.5, 15}), 225);
}

TEST(ElevationGrid, NamesTheCauseOfEachError) {
  const auto expect_error = [](const std::string& text, const std::string& message) {
    EXPECT_THAT([&] { parse_grid(text); }, throws_input_error(message));
  };
  expect_error("ncols 2\n1 2\n", "grid.asc: expected the ESRI ASCII grid header key nrows");
  expect_error(header + "1 2\n3\n", "expected ncols * nrows = 4 cells, found 3");
  expect_error(header + "1 2\n3 4 5\n", "4 cells, found 5");
  expect_error(header + "1 2\n3 x\n", "grid.asc: line 7: expected a number, found \"x\"");
  expect_error(header + "1 2\n3 -32768\n", "elevation -32768");
  expect_error(header + "-9999 -9999 -9999 -9999", "every cell");
  expect_error(header + "cellsize 0.0008\n1 2 3 4", "degrees");
  expect_error(header + "ncols 100000\nnrows 100000\n", "10000000000 cells, found 0");
  expect_error(header + "xllcorner nan\n1 2 3 4", "header key xllcorner");
  expect_error("elevations", "expected a raster such as GeoTIFF");
}

TEST(LocalProjection, MatchesTheLengthOfADegreeAndInverts) {
  const LocalProjection projection({45, 180});
  EXPECT_NEAR(projection.to_local({45.01, 180}).north, 1111.32, 0.01);
  EXPECT_NEAR(projection.to_local({45, -179.99}).east, 788.47, 0.01);
  const Vector2 position_m{-90'000, 70'000};
  EXPECT_LT(get_length(projection.to_local(projection.to_geodetic(position_m)) - position_m), 1e-6);
}

}  // namespace
}  // namespace ridgeline
