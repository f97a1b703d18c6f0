#include "geodata_reader/reprojection.hpp"

#include <fmt/format.h>
#include <gdal_alg.h>
#include <gdal_utils.h>
#include <gdal_vrt.h>

#include <algorithm>
#include <cmath>
#include <memory>

#include "scenario/input_error.hpp"

namespace ridgeline {
namespace {

/// Points per side at which a rectangle is transformed to find its bounds.
constexpr int sample_count = 33;

/// Converts between the incident's plane and a raster's columns and rows. A point without an image
/// becomes NaN.
class PixelTransform {
 public:
  PixelTransform(GDALDataset& raster, const std::string& crs_wkt, const std::string& plane) {
    CPLStringList options;
    options.SetNameValue("SRC_SRS", crs_wkt.c_str()).SetNameValue("DST_SRS", plane.c_str());
    transformer_.reset(GDALCreateGenImgProjTransformer2(&raster, nullptr, options.List()));
    if (!transformer_) {
      throw_gdal_error("cannot convert the grid's coordinates to WGS 84");
    }
  }

  [[nodiscard]] Vector2 to_plane(Vector2 pixel) const { return transform_point(pixel, false); }
  [[nodiscard]] Vector2 to_pixel(Vector2 position_m) const {
    return transform_point(position_m, true);
  }

 private:
  [[nodiscard]] Vector2 transform_point(Vector2 point, bool is_inverse) const {
    double height = 0;
    int is_valid = 0;
    GDALGenImgProjTransform(transformer_.get(), is_inverse ? 1 : 0, 1, &point.east, &point.north,
                            &height, &is_valid);
    return is_valid != 0 ? point : Vector2{NAN, NAN};
  }

  std::unique_ptr<void, void (*)(void*)> transformer_{nullptr, GDALDestroyGenImgProjTransformer};
};

std::vector<Vector2> sample_bounds(const Bounds& bounds) {
  std::vector<Vector2> points;
  const Vector2 step = (bounds.high - bounds.low) / (sample_count - 1);
  for (int row = 0; row < sample_count && !bounds.is_empty(); ++row) {
    for (int column = 0; column < sample_count; ++column) {
      points.push_back(bounds.low + Vector2{step.east * column, step.north * row});
    }
  }
  return points;
}

/// Returns the bounds of the part of `region` that `raster_bounds` covers. It starts from `region`,
/// because the outline of a continental raster has no useful image in the plane.
Bounds find_overlap(const PixelTransform& transform, const Bounds& raster_bounds,
                    const Bounds& region) {
  Bounds window;
  Bounds overlap;
  for (const Vector2 position_m : sample_bounds(region)) {
    const Vector2 pixel = transform.to_pixel(position_m);
    window.include(pixel);
    if (raster_bounds.contains(pixel)) {
      overlap.include(position_m);
    }
  }
  for (const Vector2 pixel : sample_bounds(window.intersect(raster_bounds))) {
    overlap.include(transform.to_plane(pixel));
  }
  return overlap.intersect(region);
}

std::string format_origin_keys(const GridRequest& request, Vector2 position_m) {
  const GeodeticPosition position = LocalProjection(request.origin).to_geodetic(position_m);
  return fmt::format("latitude_deg = {:.6f}, longitude_deg = {:.6f}", position.latitude_deg,
                     position.longitude_deg);
}

/// `origin_x_m` and `origin_y_m` are redundant with a coordinate system, so they must agree with
/// it.
void check_origin(const SourceRaster& source, const PixelTransform& transform,
                  const GridRequest& request, double tolerance_m) {
  std::array<double, 6> geotransform = source.geotransform;
  std::array<double, 6> inverse{};
  if (!request.origin_m || GDALInvGeoTransform(geotransform.data(), inverse.data()) == 0) {
    return;
  }
  Vector2 pixel;
  GDALApplyGeoTransform(inverse.data(), request.origin_m->east, request.origin_m->north,
                        &pixel.east, &pixel.north);
  const Vector2 position_m = transform.to_plane(pixel);
  if (!(get_length(position_m) <= tolerance_m)) {
    throw InputError(
        fmt::format("in the grid's coordinate system, origin_x_m and origin_y_m are at {}, which "
                    "is {:.0f} m from "
                    "[origin]; remove both keys, and set [origin] to the incident's position",
                    format_origin_keys(request, position_m), get_length(position_m)));
  }
}

/// Returns the cells with centers in `bounds`, of a lattice that has a center at `anchor_m`.
ElevationGrid align_cells(const Bounds& bounds, Vector2 anchor_m, Vector2 cell_m) {
  const Vector2 low_m = bounds.low - anchor_m;
  const Vector2 high_m = bounds.high - anchor_m;
  const Vector2 first{std::ceil(low_m.east / cell_m.east), std::ceil(low_m.north / cell_m.north)};
  const auto count_cells = [](double first_index, double last_index) {
    return static_cast<std::size_t>(std::max(std::floor(last_index) - first_index + 1, 1.0));
  };
  return {count_cells(first.east, high_m.east / cell_m.east),
          count_cells(first.north, high_m.north / cell_m.north),
          cell_m,
          anchor_m + Vector2{first.east * cell_m.east, first.north * cell_m.north},
          {}};
}

/// Returns a grid without elevations.
ElevationGrid choose_cells(const SourceRaster& source, const PixelTransform& transform,
                           const GridRequest& request) {
  const Vector2 size{static_cast<double>(source.dataset->GetRasterXSize()),
                     static_cast<double>(source.dataset->GetRasterYSize())};
  const Vector2 origin_pixel = transform.to_pixel({});
  const Vector2 anchor_pixel{std::clamp(std::floor(origin_pixel.east), 0.0, size.east - 1) + 0.5,
                             std::clamp(std::floor(origin_pixel.north), 0.0, size.north - 1) + 0.5};
  const Vector2 anchor_m = transform.to_plane(anchor_pixel);
  Vector2 cell_m{get_length(transform.to_plane(anchor_pixel + Vector2{0.5, 0}) - anchor_m) * 2,
                 get_length(transform.to_plane(anchor_pixel + Vector2{0, 0.5}) - anchor_m) * 2};
  const double max_side_m = std::max(cell_m.east, cell_m.north);
  check_origin(source, transform, request, max_side_m);
  const Bounds overlap = find_overlap(transform, {{}, size}, request.bounds.expand(max_side_m));
  if (overlap.is_empty() || !(cell_m.east * cell_m.north > 0)) {
    throw InputError(
        fmt::format("the grid's center is at {}, and no part of it is near the incident; check "
                    "[origin] and terrain.crs",
                    format_origin_keys(request, transform.to_plane(size / 2))));
  }
  const Vector2 extent_m = overlap.high - overlap.low;
  const double cell_count = extent_m.east / cell_m.east * extent_m.north / cell_m.north;
  cell_m =
      cell_m * std::sqrt(std::max(cell_count / static_cast<double>(request.max_cell_count), 1.0));
  ElevationGrid grid = align_cells(overlap, anchor_m, cell_m);
  // Rounding can add a row and a column, and a scenario's copy must stay within the limit.
  while (grid.column_count * grid.row_count > max_grid_cell_count) {
    grid = align_cells(overlap, anchor_m, grid.cell_size_m * 1.0001);
  }
  return grid;
}

/// Returns `raster` on the cells of `grid`, with rows from south to north and NaN for no data.
GDALDatasetUniquePtr warp_raster(GDALDataset& raster, const std::string& crs_wkt,
                                 const std::string& plane, const ElevationGrid& grid) {
  GDALDatasetUniquePtr target(GetGDALDriverManager()->GetDriverByName("MEM")->Create(
      "", static_cast<int>(grid.column_count), static_cast<int>(grid.row_count), 1, GDT_Float32,
      nullptr));
  if (!target) {
    throw_gdal_error("cannot allocate the resampled grid");
  }
  const Vector2 corner_m = grid.get_bounds().low;
  std::array geotransform = {corner_m.east, grid.cell_size_m.east, 0.0, corner_m.north,
                             0.0,           grid.cell_size_m.north};
  target->SetGeoTransform(geotransform.data());
  target->GetRasterBand(1)->SetNoDataValue(NAN);
  target->GetRasterBand(1)->Fill(NAN);
  // Scales of 1 prevent a wider kernel, which would lower ridges. `-et` is in source cells.
  CPLStringList arguments(
      CSLTokenizeString("-r bilinear -wo XSCALE=1 -wo YSCALE=1 -et 0.01 -novshift -wt Float32"));
  arguments.AddString("-s_srs")
      .AddString(crs_wkt.c_str())
      .AddString("-t_srs")
      .AddString(plane.c_str());
  const std::unique_ptr<GDALWarpAppOptions, void (*)(GDALWarpAppOptions*)> options(
      GDALWarpAppOptionsNew(arguments.List(), nullptr), GDALWarpAppOptionsFree);
  GDALDatasetH handle = &raster;
  if (GDALWarp(nullptr, target.get(), 1, &handle, options.get(), nullptr) == nullptr) {
    throw_gdal_error("cannot resample the grid");
  }
  return target;
}

/// Returns a raster with the outline of `source` in which every cell is 0.
GDALDatasetUniquePtr make_outline(const SourceRaster& source) {
  GDALDatasetUniquePtr outline(GDALDataset::FromHandle(
      VRTCreate(source.dataset->GetRasterXSize(), source.dataset->GetRasterYSize())));
  std::array<double, 6> geotransform = source.geotransform;
  outline->SetGeoTransform(geotransform.data());
  outline->AddBand(GDT_Byte, nullptr);
  return outline;
}

}  // namespace

GridResponse reproject_grid(const SourceRaster& source, const OGRSpatialReference& crs,
                            const GridRequest& request) {
  OGRSpatialReference horizontal_crs = crs;
  horizontal_crs.StripVertical();
  char* wkt = nullptr;
  const std::array<const char*, 2> wkt_options = {"FORMAT=WKT2", nullptr};
  horizontal_crs.exportToWkt(&wkt, wkt_options.data());
  const std::string crs_wkt = wkt;
  CPLFree(wkt);
  const std::string plane = fmt::format("+proj=aeqd +lat_0={} +lon_0={} +datum=WGS84 +units=m",
                                        request.origin.latitude_deg, request.origin.longitude_deg);
  GridResponse response{
      choose_cells(source, PixelTransform(*source.dataset, crs_wkt, plane), request), {}};
  ElevationGrid& grid = response.grid;
  grid.elevations_m = source.read_elevations_m(*warp_raster(*source.dataset, crs_wkt, plane, grid));
  const GDALDatasetUniquePtr outline = warp_raster(*make_outline(source), crs_wkt, plane, grid);
  response.coverage = read_band<std::uint8_t>(*outline->GetRasterBand(1)->GetMaskBand());
  return response;
}

}  // namespace ridgeline
