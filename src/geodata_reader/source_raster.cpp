#include "geodata_reader/source_raster.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>

#include "geodata_reader/ascii_grid.hpp"
#include "geodata_reader/crs.hpp"
#include "scenario/input_error.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

constexpr double min_elevation_m = -500;
constexpr double max_elevation_m = 9000;
constexpr std::string_view unit_remedy = R"(set terrain.elevation_unit to "m", "ft" or "us-ft")";

/// Returns the lines of the `.prj` file beside `dataset`, or none.
CPLStringList read_projection_file(GDALDataset& dataset) {
  return CPLStringList(CSLLoad(CPLResetExtension(dataset.GetDescription(), "prj")));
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
  } else if (read_projection_file(dataset).empty()) {
    return std::nullopt;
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

double find_unit_m(GDALDataset& dataset, const std::optional<OGRSpatialReference>& crs,
                   const GridRequest& request) {
  if (!request.elevation_unit.empty()) {
    return parse_unit_m(request.elevation_unit);
  }
  for (const OGRSpatialReference* candidate : {crs ? &*crs : nullptr, dataset.GetSpatialRef()}) {
    if (candidate != nullptr && candidate->IsVertical() != 0) {
      return candidate->GetTargetLinearUnits("VERT_CS");
    }
  }
  for (const std::string& name :
       {std::string(dataset.GetRasterBand(1)->GetUnitType()), find_arcinfo_unit(dataset)}) {
    if (!name.empty()) {
      return parse_unit_m(name);
    }
  }
  if (crs && crs->IsProjected() != 0 && crs->GetLinearUnits() != 1) {
    throw InputError(fmt::format(
        "the coordinates are not in meters, and the unit of elevation is not stated; {}",
        unit_remedy));
  }
  return 1;
}

}  // namespace

SourceRaster::SourceRaster(const GridRequest& request) {
  // GDAL takes some relative names for connection strings.
  const std::string name = is_ascii_grid(request.path)
                               ? stage_ascii_grid(request.path)
                               : std::filesystem::absolute(request.path).string();
  dataset.reset(GDALDataset::Open(name.c_str(), GDAL_OF_RASTER | GDAL_OF_VERBOSE_ERROR));
  if (!dataset) {
    throw_gdal_error("expected a raster such as GeoTIFF, SRTM HGT or an ESRI ASCII grid");
  }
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
  meters_per_unit_ = find_unit_m(*dataset, crs, request);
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
    if (elevation_m < min_elevation_m || elevation_m > max_elevation_m) {
      throw InputError(fmt::format(
          "elevation {:g} m: expected {} to {} m; declare the file's no-data value, or {}",
          elevation_m, min_elevation_m, max_elevation_m, unit_remedy));
    }
    elevations_m[index] = static_cast<float>(elevation_m);
  }
  return elevations_m;
}

}  // namespace ridgeline
