#include "geodata_reader/raster_file.hpp"

#include <cpl_minixml.h>

#include <climits>
#include <regex>
#include <set>
#include <vector>

#include "geodata_reader/ascii_grid.hpp"
#include "geodata_reader/gdal_error.hpp"

namespace ridgeline {
namespace {

struct MosaicSource {
  /// GDAL's name of the dataset.
  std::string name;
  /// The file or directory that holds it.
  std::filesystem::path path;
  /// The part of `name` that selects a dataset within that file.
  std::string suffix{};
  /// True if the mosaic computes other values from the cells, so that their unit does not apply.
  bool is_converted = false;
};

/// `text` is a path, a member of an archive, or a variable as in `NETCDF:"tile.nc":elevation`.
MosaicSource parse_source(const std::string& text, const std::filesystem::path& directory) {
  static const std::regex member(
      R"((/vsi(?:zip|gzip|tar)/\{?)(.+?\.(?:zip|gz|tar|tgz))(\}?/[^<]*|))", std::regex::icase);
  static const std::regex variable(R"(((?:NETCDF|HDF5|GPKG|ZARR):"?)([^":<]+)("?:[^<]*))");
  if (text.size() > PATH_MAX) {
    throw InputError(fmt::format("the tile name {} exceeds {} bytes", quote_text(text), PATH_MAX));
  }
  if (std::smatch match;
      std::regex_match(text, match, member) || std::regex_match(text, match, variable)) {
    const std::filesystem::path path = directory / match.str(2);
    return {match.str(1) + path.native() + match.str(3), path, match.str(3)};
  }
  return {directory / text, directory / text};
}

/// True for 0.3048 times a power of ten. Another `ratio` only unpacks the cells, in their own unit.
bool is_foot_conversion(double ratio) {
  return std::abs(std::remainder(std::log10(ratio / 0.3048), 1)) < 0.001;
}

/// Returns the datasets that `name` refers to if it is a VRT, without opening any of them.
std::vector<MosaicSource> list_mosaic_sources(const std::string& name) {
  constexpr std::array<const char*, 2> driver_names = {"VRT", nullptr};
  if (GDALIdentifyDriverEx(name.c_str(), GDAL_OF_RASTER, driver_names.data(), nullptr) == nullptr) {
    return {};
  }
  // As GDAL does, follow a symbolic link to the VRT.
  const auto directory = std::filesystem::weakly_canonical(name).parent_path();
  const CPLXMLTreeCloser document(CPLParseXMLFile(name.c_str()));
  std::vector<MosaicSource> sources;
  for (std::vector<const CPLXMLNode*> stack = {document.get()}; !stack.empty();) {
    const CPLXMLNode* node = stack.back();
    stack.pop_back();
    if (node == nullptr) {
      continue;
    }
    stack.push_back(node->psNext);
    if (node->eType != CXT_Element ||
        EQUAL(CPLGetXMLValue(node, "subClass", ""), "VRTRawRasterBand")) {
      continue;
    }
    stack.push_back(node->psChild);
    for (const std::string key : {"SourceFilename", "SourceDataset"}) {
      if (const char* text = CPLGetXMLValue(node, key.c_str(), nullptr)) {
        const bool is_relative =
            CPLTestBool(CPLGetXMLValue(node, (key + ".relativeToVRT").c_str(), "0"));
        sources.push_back(
            parse_source(text, is_relative ? directory : std::filesystem::current_path()));
        sources.back().is_converted =
            is_foot_conversion(CPLAtof(CPLGetXMLValue(node, "ScaleRatio", "1"))) ||
            CPLGetXMLNode(node, "LUT") != nullptr || CPLGetXMLNode(node, "Exponent") != nullptr;
      }
    }
  }
  return sources;
}

/// Returns a lower bound on the file's size, for the formats whose missing end GDAL reads as zeros.
std::uintmax_t get_min_file_size(GDALDataset& dataset) {
  if (GDALDataset::RawBinaryLayout layout;
      EQUAL(dataset.GetDriverName(), "ENVI") && dataset.GetRawBinaryLayout(layout) &&
      dataset.GetMetadataItem("file_compression", "ENVI") == nullptr) {
    return layout.nImageOffset + layout.nLineOffset * dataset.GetRasterYSize();
  }
  // Classic netCDF starts with "CDF", and has no compression.
  if (EQUAL(dataset.GetDriverName(), "netCDF") && dataset.GetRasterCount() > 0 &&
      std::ifstream(dataset.GetDescription()).get() == 'C') {
    return std::uintmax_t{1} * dataset.GetRasterXSize() * dataset.GetRasterYSize() *
           GDALGetDataTypeSizeBytes(dataset.GetRasterBand(1)->GetRasterDataType());
  }
  return 0;
}

void check_file_size(GDALDataset& dataset) {
  std::error_code error;
  const std::uintmax_t size = std::filesystem::file_size(dataset.GetDescription(), error);
  if (const std::uintmax_t min_size = get_min_file_size(dataset); !error && size < min_size) {
    throw InputError(fmt::format("{} is truncated: it has {} of {} bytes", dataset.GetDescription(),
                                 size, min_size));
  }
}

GDALDatasetUniquePtr open_dataset(const std::string& name) {
  GDALDatasetUniquePtr dataset(
      GDALDataset::Open(name.c_str(), GDAL_OF_RASTER | GDAL_OF_VERBOSE_ERROR));
  if (!dataset) {
    throw_gdal_error("expected a raster such as GeoTIFF, SRTM HGT or an ESRI ASCII grid");
  }
  check_file_size(*dataset);
  return dataset;
}

/// Returns `mosaic` with a no-data value, without which GDAL reads its gaps as zeros. A byte has no
/// unused value.
GDALDatasetUniquePtr mark_gaps(GDALDatasetUniquePtr mosaic) {
  if (mosaic->GetRasterCount() != 1 || mosaic->GetRasterBand(1)->GetMaskFlags() != GMF_ALL_VALID ||
      mosaic->GetRasterBand(1)->GetRasterDataType() == GDT_Byte) {
    return mosaic;
  }
  // A band keeps the first mask that it returned.
  mosaic = open_dataset(mosaic->GetDescription());
  const GDALDataType type = mosaic->GetRasterBand(1)->GetRasterDataType();
  const double value = GDALDataTypeIsSigned(type) != 0 ? -32768 : 65535;
  mosaic->GetRasterBand(1)->SetNoDataValue(value);
  return mosaic;
}

class RasterOpener {
 public:
  explicit RasterOpener(const std::function<void(GDALDataset&)>& visit_tile)
      : visit_tile_(visit_tile) {}

  GDALDatasetUniquePtr open_raster(const std::string& name, bool is_converted = false) {
    const std::vector<MosaicSource> sources = list_mosaic_sources(name);
    for (const MosaicSource& source : sources) {
      // A missing tile is an error only where its cells are read.
      if (std::error_code error;
          std::filesystem::exists(source.path, error) &&
          visited_names_.insert(canonical(source.path).native() + source.suffix).second) {
        allow_dataset(source.path);
        const GDALDatasetUniquePtr tile =
            open_raster(source.name, is_converted || source.is_converted);
        if (!is_converted && !source.is_converted) {
          visit_tile_(*tile);
        }
      }
    }
    return sources.empty() ? open_dataset(name) : mark_gaps(open_dataset(name));
  }

 private:
  const std::function<void(GDALDataset&)>& visit_tile_;
  std::set<std::string> visited_names_;
};

}  // namespace

GDALDatasetUniquePtr open_raster_file(const std::filesystem::path& path,
                                      const std::function<void(GDALDataset&)>& visit_tile) {
  // GDAL takes some relative names for connection strings.
  return RasterOpener(visit_tile)
      .open_raster(is_ascii_grid(path) ? stage_ascii_grid(path)
                                       : std::filesystem::absolute(path).string());
}

}  // namespace ridgeline
