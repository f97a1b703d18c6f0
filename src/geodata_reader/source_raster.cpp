#include "geodata_reader/source_raster.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>

#include "geodata_reader/crs.hpp"
#include "geodata_reader/raster_file.hpp"
#include "scenario/input_error.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

constexpr double min_elevation_m = -500;
/// Lower cells are seabed, unless they are below any ocean or behind a steeper slope.
constexpr double min_seabed_elevation_m = -11'000;
constexpr double max_seabed_slope = 3;
constexpr double max_elevation_m = 9000;
constexpr std::string_view unit_remedy = R"(set terrain.elevation_unit to "m", "ft" or "us-ft")";

/// Returns the lines of the `.prj` file beside `dataset` or of an ArcInfo grid's `prj.adf`, or
/// none.
CPLStringList read_projection_file(GDALDataset& dataset) {
  // A mosaic would open all its tiles to list their files.
  const CPLStringList names(EQUAL(dataset.GetDriverName(), "VRT") ? nullptr
                                                                  : dataset.GetFileList());
  for (int index = 0; index < names.size(); ++index) {
    if (EQUAL(CPLGetExtension(names[index]), "prj") ||
        EQUAL(CPLGetFilename(names[index]), "prj.adf")) {
      return CPLStringList(CSLLoad(names[index]));
    }
  }
  const CPLStringList lines(CSLLoad(CPLResetExtension(dataset.GetDescription(), "prj")));
  return lines.empty() ? CPLStringList(CSLLoad(CPLResetExtension(dataset.GetDescription(), "PRJ")))
                       : lines;
}

std::optional<OGRSpatialReference> find_crs(GDALDataset& dataset, const std::string& name) {
  OGRSpatialReference crs;
  if (name == local_crs_name) {
    return std::nullopt;
  }
  if (!name.empty()) {
    const auto requested_crs = parse_crs(name);
    if (!requested_crs) {
      throw InputError(fmt::format(
          R"(terrain.crs = {} is unknown; expected "local", a code such as "EPSG:32610", or WKT)",
          quote_text(name)));
    }
    crs = *requested_crs;
  } else if (const OGRSpatialReference* stated_crs = dataset.GetSpatialRef()) {
    crs = *stated_crs;
  } else if (CPLStringList lines = read_projection_file(dataset); lines.empty()) {
    return std::nullopt;
  } else if (crs.importFromESRI(lines.List()) != OGRERR_NONE) {
    // Some drivers, such as that of TIFF, leave this file to their caller.
    crs.Clear();
  }
  if (crs.IsProjected() == 0 && crs.IsGeographic() == 0) {
    throw InputError(
        R"(the coordinate system is unreadable, or neither projected nor geographic; set )"
        R"(terrain.crs to a code such as "EPSG:32610", or to "local")");
  }
  crs.SetAxisMappingStrategy(OAMS_TRADITIONAL_GIS_ORDER);
  return crs;
}

double parse_unit_m(std::string_view name) {
  constexpr double foot_m = 0.3048;
  constexpr double survey_foot_m = 1200.0 / 3937;
  const std::map<std::string, double> units_m = {{"m", 1},
                                                 {"meter", 1},
                                                 {"meters", 1},
                                                 {"metre", 1},
                                                 {"metres", 1},
                                                 {"ft", foot_m},
                                                 {"foot", foot_m},
                                                 {"feet", foot_m},
                                                 {"us-ft", survey_foot_m},
                                                 {"us survey foot", survey_foot_m},
                                                 {"foot_us", survey_foot_m}};
  const auto unit = units_m.find(to_lowercase(name));
  if (unit == units_m.end()) {
    throw InputError(
        fmt::format("the unit of elevation {} is unknown; {}", quote_text(name), unit_remedy));
  }
  return unit->second;
}

/// Returns the `Zunits` of an ArcInfo projection file, which GDAL ignores, or an empty string.
std::string find_arcinfo_unit(GDALDataset& dataset) {
  const CPLStringList lines = read_projection_file(dataset);
  for (int index = 0; index < lines.size(); ++index) {
    const std::string line = to_lowercase(lines[index]);
    if (constexpr std::string_view key = "zunits"; line.starts_with(key)) {
      const std::string unit(trim_whitespace(line.substr(key.size())));
      return unit == "no" ? "" : unit;
    }
  }
  return {};
}

std::optional<double> find_stated_unit_m(GDALDataset& dataset) {
  if (const OGRSpatialReference* crs = dataset.GetSpatialRef();
      crs != nullptr && crs->IsVertical() != 0) {
    return crs->GetTargetLinearUnits("VERT_CS");
  }
  for (const std::string& name :
       {std::string(dataset.GetRasterBand(1)->GetUnitType()), find_arcinfo_unit(dataset)}) {
    if (!name.empty()) {
      return parse_unit_m(name);
    }
  }
  return std::nullopt;
}

/// The common unit of a mosaic's tiles, which `gdalbuildvrt` neither copies nor compares.
class TileUnits {
 public:
  void add_tile(GDALDataset& tile) {
    const std::optional<double> tile_unit_m =
        tile.GetRasterCount() > 0 ? find_stated_unit_m(tile) : std::nullopt;
    if (!tile_unit_m && EQUAL(tile.GetDriverName(), "VRT")) {
      return;
    }
    stated_unit_m = tile_unit_m ? tile_unit_m : stated_unit_m;
    // The two definitions of the foot count as one.
    names_by_unit_mm_.emplace(std::lround(tile_unit_m.value_or(1) * 1000), tile.GetDescription());
    if (names_by_unit_mm_.size() > 1) {
      throw InputError(fmt::format(
          "the tiles {} and {} state different units of elevation; convert them to one unit, or {}",
          names_by_unit_mm_.begin()->second, names_by_unit_mm_.rbegin()->second, unit_remedy));
    }
  }

  std::optional<double> stated_unit_m;

 private:
  std::map<std::int64_t, std::string> names_by_unit_mm_;
};

double find_unit_m(GDALDataset& dataset, const std::optional<OGRSpatialReference>& crs,
                   const GridRequest& request, std::optional<double> tile_unit_m) {
  if (!request.elevation_unit.empty()) {
    return parse_unit_m(request.elevation_unit);
  }
  if (crs && crs->IsVertical() != 0) {
    return crs->GetTargetLinearUnits("VERT_CS");
  }
  if (const auto unit_m = find_stated_unit_m(dataset); unit_m || tile_unit_m) {
    return unit_m ? *unit_m : *tile_unit_m;
  }
  if (crs && crs->IsProjected() != 0 && crs->GetLinearUnits() != 1) {
    throw InputError(fmt::format(
        "the coordinates are not in meters, and the unit of elevation is not stated; {}",
        unit_remedy));
  }
  return 1;
}

[[noreturn]] void throw_elevation_error(double elevation_m) {
  throw InputError(
      fmt::format("elevation {:g} m: expected {} to {} m; declare the file's no-data value, or {}",
                  elevation_m, min_elevation_m, max_elevation_m, unit_remedy));
}

/// Replaces the deep seabed with NaN, because no radio stands there and no path touches it.
void remove_seabed(std::vector<float>& elevations_m, GDALDataset& raster) {
  std::array<double, 6> geotransform{};
  raster.GetGeoTransform(geotransform.data());
  const double max_step_m =
      max_seabed_slope * std::max(std::abs(geotransform[1]), std::abs(geotransform[5]));
  const std::size_t column_count = raster.GetRasterXSize();
  for (std::size_t index = 0; index < elevations_m.size(); ++index) {
    for (const std::size_t neighbor : {index % column_count == 0 ? index : index - 1,
                                       index < column_count ? index : index - column_count}) {
      const auto [low_m, high_m] = std::minmax(elevations_m[index], elevations_m[neighbor]);
      if (low_m < min_elevation_m && high_m - low_m > max_step_m) {
        throw_elevation_error(low_m);
      }
    }
  }
  std::ranges::replace_if(
      elevations_m, [](float elevation_m) { return elevation_m < min_elevation_m; }, NAN);
}

}  // namespace

SourceRaster::SourceRaster(const GridRequest& request) {
  TileUnits tile_units;
  dataset = open_raster_file(request.path, [&](GDALDataset& tile) {
    if (request.elevation_unit.empty()) {
      tile_units.add_tile(tile);
    }
  });
  if (dataset->GetRasterCount() != 1) {
    throw InputError(
        fmt::format("expected 1 band of elevations, found {}; select one with gdal_translate -b",
                    dataset->GetRasterCount()));
  }
  if (dataset->GetGeoTransform(geotransform.data()) != CE_None) {
    throw InputError(
        "the file states no position or cell size; assign them with gdal_translate -a_ullr");
  }
  crs = find_crs(*dataset, request.crs);
  meters_per_unit_ = find_unit_m(*dataset, crs, request, tile_units.stated_unit_m);
}

std::vector<float> SourceRaster::read_elevations_m(GDALDataset& raster) const {
  std::vector<float> elevations_m = read_band<float>(*raster.GetRasterBand(1));
  const auto mask = read_band<std::uint8_t>(*raster.GetRasterBand(1)->GetMaskBand());
  const double scale = dataset->GetRasterBand(1)->GetScale();
  const double offset = dataset->GetRasterBand(1)->GetOffset();
  for (std::size_t index = 0; index < mask.size(); ++index) {
    const double elevation_m = mask[index] == 0
                                   ? std::numeric_limits<double>::quiet_NaN()
                                   : (elevations_m[index] * scale + offset) * meters_per_unit_;
    if (elevation_m < min_seabed_elevation_m || elevation_m > max_elevation_m) {
      throw_elevation_error(elevation_m);
    }
    elevations_m[index] = static_cast<float>(elevation_m);
  }
  remove_seabed(elevations_m, raster);
  return elevations_m;
}

}  // namespace ridgeline
