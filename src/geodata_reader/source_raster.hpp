#pragma once

#include <gdal_priv.h>

#include <array>
#include <optional>
#include <vector>

#include "geodata_reader/gdal_error.hpp"
#include "scenario/grid_protocol.hpp"

namespace ridgeline {

/// Returns all cells of `band`, with its first row first. `Cell` is `float` or `std::uint8_t`.
template <typename Cell>
std::vector<Cell> read_band(GDALRasterBand& band) {
  const int column_count = band.GetXSize();
  const int row_count = band.GetYSize();
  std::vector<Cell> cells(static_cast<std::size_t>(column_count) * row_count);
  if (band.RasterIO(GF_Read, 0, 0, column_count, row_count, cells.data(), column_count, row_count,
                    std::is_same_v<Cell, float> ? GDT_Float32 : GDT_Byte, 0, 0,
                    nullptr) != CE_None) {
    throw_gdal_error("cannot read the cells");
  }
  return cells;
}

/// A single-band raster with its coordinate system and unit of elevation resolved. All methods
/// throw `InputError`.
class SourceRaster {
 public:
  explicit SourceRaster(const GridRequest& request);

  /// Returns the cells of `raster` in meters, with NaN for no data and its first row first.
  /// `raster` is `dataset`, or a resampling of it.
  [[nodiscard]] std::vector<float> read_elevations_m(GDALDataset& raster) const;

  GDALDatasetUniquePtr dataset;
  /// From column and row to the file's coordinates, in GDAL's order.
  std::array<double, 6> geotransform{};
  /// With east as the first axis. Nothing for a grid in local meters.
  std::optional<OGRSpatialReference> crs;

 private:
  double meters_per_unit_ = 1;
};

}  // namespace ridgeline
