#include <gdal_utils.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>

#include "geodata_reader/incident_fixture.hpp"
#include "geodata_reader/raster_fixture.hpp"

namespace ridgeline {
namespace {

std::string format_mosaic(const std::string& band_attributes, const std::string& source) {
  return fmt::format(
      "<VRTDataset rasterXSize='4' rasterYSize='4'><GeoTransform>-8000,4000,0,8000,0,-4000"
      "</GeoTransform><VRTRasterBand dataType='Byte' band='1' {}>{}</VRTRasterBand></VRTDataset>",
      band_attributes, source);
}

std::string format_file_name(const std::string& name) {
  return "<SourceFilename relativeToVRT='1'>" + name + "</SourceFilename>";
}

std::string format_tile_mosaic(const std::string& name) {
  return format_mosaic("", "<SimpleSource>" + format_file_name(name) + "</SimpleSource>");
}

TEST_F(GridFile, ReadsRawCellsOnlyFromItsOwnFilesAndNeverFromAKey) {
  grid_name = "grid.tif";
  const auto load_raw_file = [&](const std::string& name, const std::string& content) {
    directory.write_file(name, content);
    directory.write_file(grid_name,
                         format_mosaic("subClass='VRTRawRasterBand'", format_file_name(name)));
    return load_grid().elevations_m.at(0);
  };
  EXPECT_EQ(load_raw_file("grid.raw", std::string(16, 'A')), 'A');
  EXPECT_THAT([&] { load_raw_file("notes.txt", std::string(16, 'A')); },
              throws_input_error("notes.txt is not part of this input"));
  EXPECT_THAT([&] { load_raw_file("grid.key", "ridgeline-key-v1:" + std::string(32, 'a')); },
              throws_input_error("grid.key is not part of this input"));
  directory.write_file(grid_name, format_tile_mosaic("notes.txt"));
  EXPECT_THAT([&] { load_grid(); }, throws_input_error("expected a raster"));
}

TEST_F(IncidentFiles, NoInputFileOpensAConnection) {
  asio::io_context context;
  asio::ip::tcp::acceptor server(context, {asio::ip::address_v4::loopback(), 0});
  server.non_blocking(true);
  // Nothing answers, so a request must time out.
  setenv("GDAL_HTTP_TIMEOUT", "1", 1);
  const std::string url = fmt::format("http://127.0.0.1:{}/a.tif", server.local_endpoint().port());
  directory.write_file("perimeter.geojson",
                       fmt::format(R"({{"type": "FeatureCollection", "crs": {{"type": "link",
                           "properties": {{"href": "{}", "type": "proj4"}}}}, "features": [{}]}})",
                                   url, format_feature("Fire", square)));
  directory.write_file("grid.vrt", format_tile_mosaic("/vsicurl/" + url));
  EXPECT_THAT([&] { load_incident({"terrain.grid=grid.vrt"}); }, throws_input_error("grid.vrt"));
  asio::error_code error;
  server.accept(error);
  EXPECT_EQ(error, asio::error::would_block);
}

class Mosaic : public GridFile {
 protected:
  void join_tiles(const std::vector<std::string>& names, const std::string& name = "mosaic.vrt") {
    CPLStringList paths;
    for (const std::string& tile_name : names) {
      paths.AddString((directory.get_path() / tile_name).c_str());
    }
    grid_name = name;
    GDALClose(GDALBuildVRT((directory.get_path() / name).c_str(), paths.size(), nullptr,
                           paths.List(), nullptr, nullptr));
  }

  /// Radio 0 is in the gap.
  void join_tiles_around_gap() {
    for (const double longitude_deg : {-121.2, -120.8}) {
      origin.longitude_deg = longitude_deg;
      save_raster(*make_raster({.side = 251}), "GTiff", fmt::format("{}.tif", -longitude_deg));
    }
    origin.longitude_deg = -121;
    join_tiles({"121.2.tif", "120.8.tif"});
    place_radios({}, {6000, 0});
  }
};

TEST_F(Mosaic, ReadsTilesWithSidecarFilesFromAnotherDirectory) {
  std::filesystem::create_directory(directory.get_path() / "tiles");
  for (const auto& [driver_name, name] : {std::pair{"EHdr", "tiles/a.bil"},
                                          {"AAIGrid", "tiles/b.asc"},
                                          {"ENVI", "tiles/c.dat"},
                                          {"netCDF", "tiles/d.nc"},
                                          {"GPKG", "tiles/e.gpkg"}}) {
    SCOPED_TRACE(name);
    save_raster(*make_raster({}), driver_name, name);
    expect_true_elevations(load_grid());
    join_tiles({name});
    join_tiles({"mosaic.vrt"}, "outer.vrt");
    expect_true_elevations(load_grid());
  }
}

TEST_F(Mosaic, TilesAndTheirSidecarFilesCountAsInputs) {
  save_raster(*make_raster({}), "AAIGrid", "terrain.asc");
  join_tiles({"terrain.asc"});
  const std::filesystem::path root = std::filesystem::canonical(directory.get_path());
  EXPECT_THAT(load_scenario(write_scenario_file()).input_paths,
              testing::IsSupersetOf({root / "terrain.asc", root / "terrain.prj"}));
}

TEST_F(Mosaic, AGapHasNoDataAndTheFileStaysUnchanged) {
  join_tiles_around_gap();
  const auto size = file_size(directory.get_path() / grid_name);
  EXPECT_THAT([&] { load_grid(); }, throws_input_error("where the grid has no data"));
  EXPECT_EQ(file_size(directory.get_path() / grid_name), size);
}

TEST_F(Mosaic, ScaledTilesAreNotConvertedAgain) {
  const GDALDatasetUniquePtr raster = make_raster({});
  raster->GetRasterBand(1)->Fill(500);
  raster->GetRasterBand(1)->SetUnitType("ft");
  save_raster(*raster, "GTiff", "feet.tif");
  grid_name = "grid.vrt";
  directory.write_file(grid_name,
                       format_mosaic("", "<ComplexSource>" + format_file_name("feet.tif") +
                                             "<ScaleRatio>0.3048</ScaleRatio></ComplexSource>"));
  EXPECT_NEAR(load_grid().elevations_m.at(0), 152, 1);
  directory.write_file(grid_name,
                       format_mosaic("", "<ComplexSource>" + format_file_name("feet.tif") +
                                             "<ScaleRatio>0.51</ScaleRatio></ComplexSource>"));
  EXPECT_NEAR(load_grid().elevations_m.at(0), 255 * 0.3048, 0.1);
}

TEST_F(Mosaic, AGapOfANestedMosaicHasNoData) {
  join_tiles_around_gap();
  join_tiles({"mosaic.vrt"}, "outer.vrt");
  EXPECT_THAT([&] { load_grid(); }, throws_input_error("where the grid has no data"));
}

TEST_F(Mosaic, AGapOfANestedMosaicDoesNotCoverAnotherTile) {
  join_tiles_around_gap();
  save_raster(*make_raster({}), "GTiff", "center.tif");
  join_tiles({"center.tif", "mosaic.vrt"}, "outer.vrt");
  EXPECT_NEAR(load_grid().get_elevation_m({}), get_true_elevation_m({}), 10);
}

TEST_F(Mosaic, AGapOfAWarpedMosaicHasNoData) {
  join_tiles_around_gap();
  const GDALDatasetUniquePtr mosaic(GDALDataset::Open((directory.get_path() / grid_name).c_str()));
  GDALDatasetH handle = mosaic.get();
  GDALWarpAppOptions* options =
      GDALWarpAppOptionsNew(CPLStringList(CSLTokenizeString("-t_srs EPSG:4326")).List(), nullptr);
  grid_name = "warped.vrt";
  GDALClose(
      GDALWarp((directory.get_path() / grid_name).c_str(), nullptr, 1, &handle, options, nullptr));
  GDALWarpAppOptionsFree(options);
  EXPECT_THAT([&] { load_grid(); }, throws_input_error("where the grid has no data"));
  place_radios({-6000, 0}, {6000, 0});
  EXPECT_GT(std::ranges::min(load_grid().elevations_m), 500);
}

TEST_F(Mosaic, AGapBetweenByteTilesHasNoDataAndEveryByteIsValid) {
  place_radios({-6000, 6000}, {-2000, 6000});
  directory.write_file("tile.asc",
                       "ncols 2\nnrows 1\nxllcorner 0\nyllcorner 0\ncellsize 1\n0 255\n");
  grid_name = "grid.vrt";
  directory.write_file(grid_name, format_tile_mosaic("tile.asc"));
  const ElevationGrid grid = load_grid();
  EXPECT_EQ(grid.get_elevation_m({-6000, 6000}), 0);
  EXPECT_EQ(grid.get_elevation_m({-2000, 6000}), 255);
  place_radios({-6000, 6000}, {6000, -6000});
  EXPECT_THAT([&] { load_grid(); }, throws_input_error("where the grid has no data"));
}

TEST_F(Mosaic, AnAveragedTileDoesNotBlendItsNoDataValue) {
  directory.write_file(
      "tile.asc",
      "ncols 2\nnrows 1\nxllcorner 0\nyllcorner 0\ncellsize 1\nnodata_value 0\n200 0\n");
  place_radios({-6000, 6000}, {-6000, 6000});
  grid_name = "grid.vrt";
  directory.write_file(
      grid_name,
      format_mosaic("", "<SimpleSource resampling='average'>" + format_file_name("tile.asc") +
                            "<SrcRect xOff='0' yOff='0' xSize='2' ySize='1'/><DstRect xOff='0' "
                            "yOff='0' xSize='1' ySize='1'/></SimpleSource>"));
  EXPECT_THAT(load_grid().elevations_m, testing::Each(200));
}

TEST_F(Mosaic, ValidatesAsciiTiles) {
  place_radios({-6000, 6000}, {-2000, 6000});
  grid_name = "grid.vrt";
  directory.write_file(grid_name, format_tile_mosaic("tile.asc"));
  for (const auto& [cells, message] :
       {std::pair{"10 n/a", "tile.asc: line 6: expected a number"},
        {"10 20 30", "tile.asc: expected ncols * nrows = 2 cells, found 3"},
        {"1,050 1,060", "thousands separator"},
        {"-9999 -9999", "every cell is without data"}}) {
    directory.write_file(
        "tile.asc",
        fmt::format("ncols 2\nnrows 1\nxllcorner 0\nyllcorner 0\ncellsize 1\n{}\n", cells));
    EXPECT_THAT([&] { load_grid(); }, throws_input_error(message));
  }
  directory.write_file("tile.asc",
                       "north: 1\nsouth: 0\neast: 2\nwest: 0\nrows: 1\ncols: 2\n10 * \n");
  EXPECT_THAT(load_grid().elevations_m, testing::Each(10));
}

TEST_F(Mosaic, ChecksEachTileOfAnArchiveAndReadsATableOfAGeoPackage) {
  const std::string prefix = directory.get_path() / "";
  const GDALDatasetUniquePtr raster = make_raster({});
  raster->GetRasterBand(1)->Fill(100);
  save_raster(*raster, "GPKG", "a.gpkg");
  grid_name = "grid.vrt";
  directory.write_file(grid_name,
                       format_mosaic("", "<SimpleSource><SourceFilename>GPKG:" + prefix +
                                             "a.gpkg:a</SourceFilename></SimpleSource>"));
  EXPECT_EQ(load_grid().elevations_m.at(0), 100);
  std::vector<std::string> names;
  for (const char* unit : {"m", "ft"}) {
    raster->GetRasterBand(1)->SetUnitType(unit);
    save_raster(*raster);
    names.push_back(fmt::format("/vsizip/{}a.zip/{}.tif", prefix, unit));
    CPLCopyFile(names.back().c_str(), (prefix + grid_name).c_str());
  }
  join_tiles(names);
  EXPECT_THAT([&] { load_grid(); }, throws_input_error("state different units"));
}

TEST_F(Mosaic, ReadsTheUnitFromAnUppercaseProjectionFile) {
  const GDALDatasetUniquePtr raster = make_raster({.meters_per_unit = 0.3048});
  for (const auto& [driver_name, stem, extension] :
       {std::tuple<const char*, std::string, std::string>{"EHdr", "A", ".BIL"},
        {"AAIGrid", "B", ".ASC"}}) {
    save_raster(*raster, driver_name, stem + extension);
    std::filesystem::remove(directory.get_path() / (stem + ".prj"));
    directory.write_file(
        stem + ".PRJ",
        "Projection UTM\nZone 10\nDatum WGS84\nZunits FEET\nUnits METERS\nParameters\n");
    expect_true_elevations(load_grid());
    join_tiles({grid_name});
    expect_true_elevations(load_grid());
  }
}

TEST_F(Mosaic, HasTheUnitOfItsTiles) {
  const GDALDatasetUniquePtr raster = make_raster({.meters_per_unit = 0.3048});
  raster->GetRasterBand(1)->SetUnitType("ft");
  save_raster(*raster, "GTiff", "feet.tif");
  join_tiles({"feet.tif"});
  expect_true_elevations(load_grid());
  save_raster(*make_raster({}), "GTiff", "meters.tif");
  join_tiles({"feet.tif", "meters.tif"});
  EXPECT_THAT([&] { load_grid(); }, throws_input_error("state different units"));
}

}  // namespace
}  // namespace ridgeline
