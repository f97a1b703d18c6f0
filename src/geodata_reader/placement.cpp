#include "geodata_reader/placement.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "geodata_reader/reprojection.hpp"
#include "scenario/input_error.hpp"

namespace ridgeline {
namespace {

constexpr double min_cell_size_m = 0.25;

GridResponse place_local_grid(const SourceRaster& source, const GridRequest& request) {
  const auto [x, column_x, row_x, y, column_y, row_y] = source.geotransform;
  ElevationGrid grid;
  grid.column_count = source.dataset->GetRasterXSize();
  grid.row_count = source.dataset->GetRasterYSize();
  grid.cell_size_m = {column_x, -row_y};
  if (row_x != 0 || column_y != 0 || column_x <= 0 || row_y >= 0) {
    throw InputError(
        "a grid without a coordinate system must have its first row at the north; set terrain.crs");
  }
  if (!(column_x >= min_cell_size_m && -row_y >= min_cell_size_m &&
        std::isfinite(x + y + column_x))) {
    throw InputError(fmt::format(
        R"(the cell size {} by {} is below {} m; for a grid in degrees, set terrain.crs = "EPSG:4326")",
        column_x, -row_y, min_cell_size_m));
  }
  if (grid.column_count * grid.row_count > max_grid_cell_count) {
    throw InputError(
        fmt::format("{} by {} cells exceed the limit of {} for a grid without a coordinate system",
                    grid.column_count, grid.row_count, max_grid_cell_count));
  }
  const Vector2 corner_m{x, y + static_cast<double>(grid.row_count) * row_y};
  grid.southwest_m = corner_m + grid.cell_size_m / 2 - request.origin_m.value_or(Vector2{});
  grid.elevations_m = source.read_elevations_m(*source.dataset);
  for (std::size_t row = 0; row < grid.row_count / 2; ++row) {
    float* cells = grid.elevations_m.data();
    std::swap_ranges(cells + row * grid.column_count, cells + (row + 1) * grid.column_count,
                     cells + (grid.row_count - 1 - row) * grid.column_count);
  }
  return {std::move(grid), {}};
}

}  // namespace

GridResponse place_grid(const SourceRaster& source, const GridRequest& request) {
  return source.crs ? reproject_grid(source, *source.crs, request)
                    : place_local_grid(source, request);
}

}  // namespace ridgeline
