#include <gtest/gtest-spi.h>

#include <algorithm>

#include "geodata_reader/raster_fixture.hpp"
#include "support/input_error_matcher.hpp"

namespace ridgeline {
namespace {

constexpr double foot_m = 0.3048;
constexpr double survey_foot_m = 1200.0 / 3937;

TEST_F(GridFile, PlacesUtmWebMercatorAlbersAndDegrees) {
  for (const RasterOptions& options :
       {RasterOptions{"EPSG:32610"}, {"EPSG:3857"}, {"EPSG:5070"}, {"EPSG:4326", 0.001}}) {
    SCOPED_TRACE(options.crs);
    save_raster(*make_raster(options));
    expect_true_elevations(load_grid());
    save_raster(*make_raster(options), "AAIGrid", "grid.asc");
    expect_true_elevations(load_grid());
  }
}

TEST_F(GridFile, PlacesAGridAcrossTheAntimeridian) {
  origin = {-17, 179.99};
  save_raster(*make_raster({"EPSG:4326", 0.001}));
  expect_true_elevations(load_grid());
}

TEST_F(GridFile, ReadsAnSrtmTileAndCropsItToTheTracks) {
  origin = {39.5, -121.5};
  // The tile's lowest corner is at -5,700 m, outside the cropped part.
  save_raster(*make_raster({"EPSG:4326", 1.0 / 1200, 1201}), "SRTMHGT", "N39W122.hgt");
  const ElevationGrid grid = load_grid();
  expect_true_elevations(grid, 0.7);
  EXPECT_NEAR(grid.get_bounds().low.east, -10'000, 200);
  EXPECT_NEAR(grid.get_bounds().high.north, 8000, 200);
}

TEST_F(GridFile, RadioGetsOnlyTheResolutionOfItsMap) {
  save_raster(*make_raster({.cell_size = 30, .side = 500}));
  const ElevationGrid grid =
      *load_scenario_without_tracks(write_scenario_file(), {}, 1).terrain.grid;
  expect_true_elevations(grid);
  EXPECT_NEAR(grid.column_count, max_map_grid_side, 1);
}

TEST_F(GridFile, UtmPeakIsAtItsTruePositionOnceTheCoordinateSystemIsKnown) {
  grid_name = "peak.asc";
  directory.write_file(grid_name,
                       "ncols 3\nnrows 3\nxllcenter 676933.4\nyllcenter 4374255.1\ncellsize 30\n"
                       "1000 1000 1000\n1000 1300 1000\n1000 1000 1000\n");
  const auto path = write_scenario_file("origin_x_m = 671964.8\norigin_y_m = 4374174.0");
  const Scenario local = load_scenario_without_tracks(path, {}, 1);
  EXPECT_NEAR(local.terrain.grid->get_elevation_m({4998.6, 111.1}), 1300, 0.01);
  EXPECT_THAT(local.warnings, testing::ElementsAre(testing::HasSubstr("set terrain.crs")));
  place_radios({5000, 110}, {5000, 100});
  EXPECT_THAT([&] { load_scenario(path); }, throws_input_error("states no coordinate system"));
  EXPECT_THAT(load_scenario(path, {"terrain.crs=local"}).warnings, testing::IsEmpty());
  const Scenario utm = load_scenario_without_tracks(path, {"terrain.crs=EPSG:32610"}, 1);
  const ElevationGrid& grid = *utm.terrain.grid;
  EXPECT_EQ(std::ranges::max_element(grid.elevations_m) - grid.elevations_m.begin(), 4);
  EXPECT_LT(get_length(grid.southwest_m + grid.cell_size_m - Vector2{5000, 0}), 1.5);
  EXPECT_THAT(utm.warnings, testing::IsEmpty());
  EXPECT_THAT(
      [&] {
        load_scenario_without_tracks(path, {"terrain.crs=EPSG:32610", "origin.latitude_deg=39.6"},
                                     1);
      },
      throws_input_error(
          "origin_y_m are at latitude_deg = 39.500000, longitude_deg = -121.000000"));
}

TEST_F(GridFile, ConvertsFeetThatTheFileStates) {
  const GDALDatasetUniquePtr raster = make_raster({.meters_per_unit = foot_m});
  raster->GetRasterBand(1)->SetUnitType("ft");
  save_raster(*raster);
  expect_true_elevations(load_grid());
  save_raster(*raster, "AAIGrid", "sidecar.asc");
  expect_true_elevations(load_grid());
  save_raster(*make_raster({"EPSG:32610+6360", 100, 161, survey_foot_m}));
  expect_true_elevations(load_grid());
  save_raster(*make_raster({.meters_per_unit = foot_m}), "AAIGrid", "arcinfo.asc");
  directory.write_file(
      "arcinfo.prj",
      "Projection UTM\nZone 10\nDatum WGS84\nZunits FEET\nUnits METERS\nParameters\n");
  expect_true_elevations(load_grid());
}

TEST_F(GridFile, StatePlaneInFeetRequiresTheUnitOfElevation) {
  save_raster(*make_raster({"EPSG:2226", 300, 161, survey_foot_m}));
  EXPECT_THAT([&] { load_grid(); }, throws_input_error("not stated; set terrain.elevation_unit"));
  expect_true_elevations(load_grid("elevation_unit = 'us-ft'"));
}

TEST_F(GridFile, ATiffWithoutACoordinateSystemHasThatOfItsProjectionFile) {
  const GDALDatasetUniquePtr raster = make_raster({});
  save_raster(*raster, "AAIGrid", "grid.asc");
  raster->SetSpatialRef(nullptr);
  save_raster(*raster);
  expect_true_elevations(load_grid());
}

using ExpectedFailureGridTest = GridFile;

TEST_F(ExpectedFailureGridTest, FeetWithoutAUnitAreNotReadAsMeters) {
  place_radios({-500, 0}, {500, 0});
  save_raster(*make_raster({.side = 41, .meters_per_unit = 0.3048}));
  ASSERT_NEAR(load_grid("elevation_unit = 'ft'").get_elevation_m({}), get_true_elevation_m({}), 1);
  const double elevation_m = load_grid().get_elevation_m({});
  EXPECT_NONFATAL_FAILURE(EXPECT_NEAR(elevation_m, get_true_elevation_m({}), 1), "elevation_m");
}

TEST_F(GridFile, AppliesScaleAndNoData) {
  const GDALDatasetUniquePtr raster = make_raster({.meters_per_unit = 0.1});
  GDALRasterBand& band = *raster->GetRasterBand(1);
  band.SetScale(0.1);
  band.SetNoDataValue(-32768);
  float no_data = -32768;
  ASSERT_EQ(band.RasterIO(GF_Write, 90, 80, 1, 1, &no_data, 1, 1, GDT_Float32, 0, 0, nullptr),
            CE_None);
  save_raster(*raster);
  const ElevationGrid grid = load_grid();
  expect_true_elevations(grid);
  // The cell has the elevation of a neighbor, 100 m away on a slope of 0.11.
  EXPECT_NEAR(grid.get_elevation_m({1000, 0}), get_true_elevation_m({1000, 0}), 15);
}

TEST_F(GridFile, RefusesATrackOutsideTheRotatedOutline) {
  // Albers is rotated by 15 degrees here, so the corners of the outline's bounds have no terrain.
  save_raster(*make_raster({"EPSG:5070"}));
  place_radios({}, {8000, 8000});
  EXPECT_THAT([&] { load_grid(); },
              throws_input_error("radio 1 is at (8000, 8000) at time_s = 0, outside the grid"));
}

TEST_F(GridFile, WrittenScenarioKeepsTheResampledGridDespiteAProjectionFile) {
  save_raster(*make_raster({"EPSG:4326", 0.001}), "AAIGrid", "terrain.asc");
  const Scenario scenario = load_scenario(write_scenario_file());
  const Scenario copy = load_scenario(write_scenario(scenario, directory.get_path()));
  EXPECT_EQ(copy.terrain.grid->elevations_m, scenario.terrain.grid->elevations_m);
  expect_true_elevations(*copy.terrain.grid);
}

TEST_F(GridFile, NamesTheCauseOfEachError) {
  const auto expect_error = [&](const std::string& keys, const std::string& message) {
    EXPECT_THAT([&] { load_grid(keys); }, throws_input_error(message));
  };
  save_raster(*make_raster({}), "AAIGrid", "grid.asc");
  expect_error("crs = 'EPSG:1'", "terrain.crs = \"EPSG:1\" is unknown");
  expect_error("elevation_unit = 'yard'", "\"yard\" is unknown");
  origin = {-33, 151};
  expect_error("", "center is at latitude_deg = 39.500000, longitude_deg = -121.000000");
  directory.write_file("grid.prj", "UTM zone ten");
  expect_error("", "the coordinate system is unreadable");
  save_raster(*GDALDatasetUniquePtr(get_driver("MEM").Create("", 2, 2, 3, GDT_Byte, nullptr)));
  expect_error("", "expected 1 band of elevations, found 3");
  save_raster(*GDALDatasetUniquePtr(get_driver("MEM").Create("", 2, 2, 1, GDT_Byte, nullptr)));
  expect_error("", "states no position");
  origin = {39.5, -121};
  save_raster(*make_raster({}));
  std::filesystem::resize_file(directory.get_path() / grid_name, 50'000);
  expect_error("", "cannot resample the grid");
}

TEST_F(GridFile, RefusesALocalGridAboveTheCellLimit) {
  const GDALDatasetUniquePtr raster(get_driver("MEM").Create("", 5001, 5000, 1, GDT_Byte, nullptr));
  std::array geotransform = {-25'000.0, 10.0, 0.0, 25'000.0, 0.0, -10.0};
  raster->SetGeoTransform(geotransform.data());
  save_raster(*raster);
  EXPECT_THAT([&] { load_grid(); },
              throws_input_error("5001 by 5000 cells exceed the limit of 25000000"));
}

}  // namespace
}  // namespace ridgeline
