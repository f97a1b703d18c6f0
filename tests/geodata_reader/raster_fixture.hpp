#pragma once

#include <fmt/format.h>
#include <gdal_priv.h>

#include <array>
#include <string>
#include <vector>

#include "scenario/scenario.hpp"
#include "support/temporary_directory.hpp"

namespace ridgeline {

/// A tilted plane, so that a displacement of 1 m changes the elevation by up to 0.11 m.
inline double get_true_elevation_m(Vector2 position_m) {
  return 2000 + 0.05 * position_m.east + 0.1 * position_m.north;
}

/// A square raster of `get_true_elevation_m`, centered on the origin.
struct RasterOptions {
  std::string crs = "EPSG:32610";
  /// In the unit of `crs`.
  double cell_size = 100;
  int side = 161;
  double meters_per_unit = 1;
};

class GridFile : public testing::Test {
 protected:
  GridFile() {
    GDALAllRegister();
    place_radios({-5000, 3000}, {5000, -4000});
  }

  void place_radios(Vector2 first_m, Vector2 second_m) {
    directory.write_file(
        "tracks.csv", fmt::format("time_s,radio,east_m,north_m,aboard\n0,0,{},{},0\n0,1,{},{},0\n",
                                  first_m.east, first_m.north, second_m.east, second_m.north));
  }

  /// Finds each cell's position through `LocalProjection`, which the reader does not use.
  [[nodiscard]] GDALDatasetUniquePtr make_raster(const RasterOptions& options) const {
    OGRSpatialReference crs;
    OGRSpatialReference wgs84;
    crs.SetFromUserInput(options.crs.c_str());
    wgs84.SetFromUserInput("OGC:CRS84");
    crs.SetAxisMappingStrategy(OAMS_TRADITIONAL_GIS_ORDER);
    using Transformation = std::unique_ptr<OGRCoordinateTransformation>;
    const Transformation to_raster(OGRCreateCoordinateTransformation(&wgs84, &crs));
    const Transformation to_wgs84(OGRCreateCoordinateTransformation(&crs, &wgs84));
    double west = origin.longitude_deg;
    double north = origin.latitude_deg;
    to_raster->Transform(1, &west, &north);
    west -= options.cell_size * options.side / 2;
    north += options.cell_size * options.side / 2;
    std::vector<float> cells;
    for (int row = 0; row < options.side; ++row) {
      for (int column = 0; column < options.side; ++column) {
        double x = west + (column + 0.5) * options.cell_size;
        double y = north - (row + 0.5) * options.cell_size;
        to_wgs84->Transform(1, &x, &y);
        cells.push_back(
            static_cast<float>(get_true_elevation_m(LocalProjection(origin).to_local({y, x})) /
                               options.meters_per_unit));
      }
    }
    GDALDatasetUniquePtr raster(
        get_driver("MEM").Create("", options.side, options.side, 1, GDT_Float32, nullptr));
    std::array geotransform = {west, options.cell_size, 0.0, north, 0.0, -options.cell_size};
    raster->SetGeoTransform(geotransform.data());
    raster->SetSpatialRef(&crs);
    EXPECT_EQ(
        raster->GetRasterBand(1)->RasterIO(GF_Write, 0, 0, options.side, options.side, cells.data(),
                                           options.side, options.side, GDT_Float32, 0, 0, nullptr),
        CE_None);
    return raster;
  }

  static GDALDriver& get_driver(const char* name) {
    return *GetGDALDriverManager()->GetDriverByName(name);
  }

  void save_raster(GDALDataset& raster, const char* driver_name = "GTiff",
                   const std::string& name = "grid.tif") {
    grid_name = name;
    GDALClose(get_driver(driver_name)
                  .CreateCopy((directory.get_path() / name).c_str(), &raster, 0, nullptr, nullptr,
                              nullptr));
  }

  std::filesystem::path write_scenario_file(const std::string& terrain_keys = "") {
    return directory.write_file(
        "s.toml", fmt::format("duration_s = 9\ntracks = 'tracks.csv'\n[origin]\nlatitude_deg = {}\n"
                              "longitude_deg = {}\n[terrain]\ngrid = '{}'\n{}\n",
                              origin.latitude_deg, origin.longitude_deg, grid_name, terrain_keys));
  }

  ElevationGrid load_grid(const std::string& terrain_keys = "") {
    return *load_scenario(write_scenario_file(terrain_keys)).terrain.grid;
  }

  static void expect_true_elevations(const ElevationGrid& grid, double tolerance_m = 0.15) {
    for (const Vector2 position_m :
         {Vector2{}, {5000, 0}, {0, 5000}, {-5000, 3000}, {4000, -4000}}) {
      EXPECT_NEAR(grid.get_elevation_m(position_m), get_true_elevation_m(position_m), tolerance_m)
          << position_m.east << ", " << position_m.north;
    }
  }

  TemporaryDirectory directory;
  GeodeticPosition origin{39.5, -121};
  std::string grid_name;
};

}  // namespace ridgeline
