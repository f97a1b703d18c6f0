#include <gdal_utils.h>

#include "geodata_reader/incident_fixture.hpp"
#include "geodata_reader/raster_fixture.hpp"
#include "scenario/grid_protocol.hpp"

namespace ridgeline {
namespace {

/// Sets the columns from 0 to `column_count - 1`. Radio 0 is in column 30.
void fill_western_columns(GDALDataset& raster, int column_count, float value) {
  ASSERT_EQ(raster.GetRasterBand(1)->RasterIO(GF_Write, 0, 0, column_count, raster.GetRasterYSize(),
                                              &value, 1, 1, GDT_Float32, 0, 0, nullptr),
            CE_None);
}

TEST_F(GridFile, RefusesATrackFarFromAnyDataAndMarksFilledCells) {
  const GDALDatasetUniquePtr raster = make_raster({});
  raster->GetRasterBand(1)->SetNoDataValue(-32768);
  fill_western_columns(*raster, 20, -32768);
  save_raster(*raster);
  const ElevationGrid grid = load_grid();
  EXPECT_FALSE(grid.is_within_outline(80 * grid.column_count + 10));
  EXPECT_TRUE(grid.is_within_outline(80 * grid.column_count + 40));
  fill_western_columns(*raster, 40, -32768);
  save_raster(*raster);
  EXPECT_THAT([&] { load_grid(); }, throws_input_error("where the grid has no data within 250 m"));
}

TEST_F(GridFile, CopyOfAScenarioKeepsTheCellsWithoutData) {
  const GDALDatasetUniquePtr raster = make_raster({});
  raster->GetRasterBand(1)->SetNoDataValue(-32768);
  fill_western_columns(*raster, 20, -32768);
  save_raster(*raster);
  const Scenario original = load_scenario(write_scenario_file());
  const Scenario copy = load_scenario(write_scenario(original, directory.get_path() / "copy"));
  EXPECT_THAT(original.terrain.grid->outline_flags, testing::Contains(0));
  EXPECT_EQ(copy.terrain.grid->outline_flags, original.terrain.grid->outline_flags);
  EXPECT_EQ(copy.terrain.grid->elevations_m, original.terrain.grid->elevations_m);
}

TEST_F(GridFile, ReadsACoastButRefusesAnUndeclaredNoDataValue) {
  const GDALDatasetUniquePtr raster = make_raster({});
  for (int column_count = 20; column_count > 0; --column_count) {
    fill_western_columns(*raster, column_count, static_cast<float>(50 * (column_count - 20)));
  }
  save_raster(*raster);
  expect_true_elevations(load_grid());
  fill_western_columns(*raster, 5, -9999);
  save_raster(*raster);
  EXPECT_THAT([&] { load_grid(); }, throws_input_error("declare the file's no-data value"));
}

TEST_F(GridFile, RefusesATruncatedEnviFile) {
  save_raster(*make_raster({}), "ENVI", "grid.dat");
  std::filesystem::resize_file(directory.get_path() / grid_name, 80'000);
  EXPECT_THAT([&] { load_grid(); }, throws_input_error("it has 80000 of 103684 bytes"));
}

TEST_F(GridFile, RefusesATruncatedNetCdfFile) {
  save_raster(*make_raster({}), "netCDF", "grid.nc");
  std::filesystem::resize_file(directory.get_path() / grid_name, 80'000);
  EXPECT_THAT([&] { load_grid(); }, throws_input_error("is truncated"));
}

TEST_F(GridFile, RefusesACommaThatMayBeAThousandsSeparator) {
  grid_name = "grid.asc";
  const std::string header = "ncols 2\nnrows 1\nxllcenter -5000\nyllcenter 0\ncellsize 10000\n";
  directory.write_file(grid_name, header + "1,050 980");
  EXPECT_THAT([&] { load_grid(); }, throws_input_error("thousands separator"));
  directory.write_file(grid_name, header + "1,050 2,5");
  EXPECT_FLOAT_EQ(load_grid().elevations_m.at(0), 1.05F);
}

TEST_F(GridFile, InvalidDistantCellsDoNotStopARadio) {
  const GDALDatasetUniquePtr raster = make_raster({.cell_size = 500});
  fill_western_columns(*raster, 5, -32768);
  save_raster(*raster);
  expect_true_elevations(load_grid());
  const Scenario scenario = load_scenario_without_tracks(write_scenario_file(), {}, 1);
  EXPECT_NEAR(scenario.terrain.grid->get_elevation_m({}), 2000, 1);
  EXPECT_THAT(scenario.warnings, testing::ElementsAre(testing::HasSubstr("shaded only within")));
}

TEST_F(GridFile, PlacesAnAsciiGridWithACornerAndACenter) {
  grid_name = "grid.asc";
  directory.write_file(
      grid_name, "ncols 2\nnrows 2\nxllcorner -6000\nyllcenter -3000\ncellsize 6000\n1 2 3 4");
  EXPECT_EQ(load_grid().southwest_m, (Vector2{-3000, -3000}));
}

TEST_F(GridFile, CoarsenedGridStaysWithinTheCellLimit) {
  grid_name = "grid.vrt";
  directory.write_file(grid_name,
                       "<VRTDataset rasterXSize='6000' rasterYSize='6500'><SRS>EPSG:26910</SRS>"
                       "<GeoTransform>668465,1,0,4377672,0,-1</GeoTransform>"
                       "<VRTRasterBand dataType='Byte' band='1'/></VRTDataset>");
  place_radios({}, {10, 0});
  EXPECT_THAT(load_grid().elevations_m.size(),
              testing::AllOf(testing::Le(max_grid_cell_count), testing::Gt(24'900'000)));
}

TEST_F(IncidentFiles, ImageOverlayIsNoPerimeter) {
  directory.write_file(
      "fire.kml",
      "<kml xmlns='http://www.opengis.net/kml/2.2'><Document><Placemark><LineString><coordinates>"
      "-120.52,40.48 -120.48,40.52</coordinates></LineString></Placemark><GroundOverlay><Icon>"
      "<href>map.png</href></Icon><LatLonBox><north>40.8</north><south>40.4</south><east>-120.3"
      "</east><west>-120.6</west></LatLonBox></GroundOverlay></Document></kml>");
  EXPECT_EQ(load_incident({"incident.perimeter=fire.kml"}).origin,
            (GeodeticPosition{40.5, -120.5}));
}

TEST_F(IncidentFiles, ReadsAZippedDirectoryWithAShapefile) {
  GDALAllRegister();
  const std::string prefix = directory.get_path() / "";
  const GDALDatasetUniquePtr source(GDALDataset::Open((prefix + "perimeter.geojson").c_str()));
  GDALDatasetH handle = source.get();
  GDALClose(
      GDALVectorTranslate((prefix + "fire.shp").c_str(), nullptr, 1, &handle, nullptr, nullptr));
  for (const char* name : {"fire.shp", "fire.shx", "fire.dbf", "fire.prj"}) {
    CPLCopyFile(fmt::format("/vsizip/{}a.zip/fire/{}", prefix, name).c_str(),
                (prefix + name).c_str());
  }
  CPLCopyFile(("/vsizip/" + prefix + "a.zip/__MACOSX/fire/._fire.shp").c_str(),
              (prefix + "crews.csv").c_str());
  EXPECT_EQ(load_incident({"incident.perimeter=a.zip"}).origin, (GeodeticPosition{40.5, -120.5}));
}

TEST_F(IncidentFiles, RefusesAPerimeterAboveTheLengthLimit) {
  const std::vector<std::string> vertices(400, "[-121, 40.5], [-120, 40.5]");
  write_features(
      "perimeter.geojson",
      {format_feature("Fire", fmt::format(R"({{"type": "LineString", "coordinates": [{}]}})",
                                          fmt::join(vertices, ",")))});
  EXPECT_THAT([&] { load_incident(); }, throws_input_error("longer than the limit of 50000 km"));
}

TEST_F(IncidentFiles, MovementStaysWithinTheDocumentedDistances) {
  directory.write_file("crews.csv",
                       "crew,division,head_count,location\nStaff,,20,ICP\n"
                       "a,A,1,DP-1\nb,A,1,DP-1\nc,A,1,DP-2\nd,A,1,DP-2\n");
  for (int seed = 1; seed <= 5; ++seed) {
    const Scenario scenario = load_incident({"duration_s=50400", fmt::format("seed={}", seed)});
    const Vector2 camp_m = scenario.get_track_state(scenario.command_post.value(), 0).position_m;
    // The perimeter ends 1,695 m east and west of the origin.
    const auto [low_m, high_m] = get_track_bounds(*scenario.tracks);
    EXPECT_LT(std::max(high_m.east, -low_m.east), 1700 + 1500);
    for (std::size_t radio = 0; radio < scenario.roster.size(); ++radio) {
      for (int time_s = 0; time_s <= 50'400 && scenario.roster[radio].crew == "Staff";
           time_s += 10) {
        ASSERT_LT(get_length(scenario.get_track_state(radio, time_s).position_m - camp_m),
                  time_s == 0 ? 100 : 120.01);
      }
    }
  }
}

}  // namespace
}  // namespace ridgeline
