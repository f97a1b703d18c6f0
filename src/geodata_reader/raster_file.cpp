#include "geodata_reader/raster_file.hpp"

#include <map>

#include "geodata_reader/ascii_grid.hpp"
#include "geodata_reader/gdal_error.hpp"
#include "geodata_reader/mosaic_document.hpp"

namespace ridgeline {
namespace {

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

class MosaicStager {
 public:
  explicit MosaicStager(const std::function<void(GDALDataset&)>& visit_tile)
      : visit_tile_(visit_tile) {}

  /// Writes a copy of the VRT `name` to `staged_name`, in which gaps have `gap_value` unless it has
  /// a no-data value. GDAL opens an inner mosaic by its name, so those are staged too.
  void stage_mosaic(const std::string& name, const std::string& staged_name,
                    const std::string& gap_value = "nan", bool is_converted = false) {
    MosaicDocument document(name);
    const std::vector<MosaicSource> sources = document.list_sources();
    if (!sources.empty()) {
      document.mark_gaps(gap_value);
    }
    for (const MosaicSource& source : sources) {
      source.set_name(stage_source(source, is_converted || source.is_converted));
    }
    document.save_copy(staged_name);
  }

 private:
  /// Returns the name under which GDAL is to open `source`.
  std::string stage_source(const MosaicSource& source, bool is_converted) {
    // A missing tile is an error only where its cells are read.
    if (std::error_code error; source.is_raw || !std::filesystem::exists(source.path, error)) {
      return source.name;
    }
    const auto [entry, is_new] = staged_names_.try_emplace(
        {canonical(source.path).native() + source.suffix, source.no_data_value}, source.name);
    std::string& staged_name = entry->second;
    if (!is_new) {
      return staged_name;
    }
    allow_dataset(source.path);
    if (is_mosaic(source.name)) {
      staged_name =
          fmt::format("/vsimem/{}/{}", staged_names_.size(), source.path.filename().string());
      stage_mosaic(source.name, staged_name, source.no_data_value, is_converted);
    }
    const GDALDatasetUniquePtr tile = open_dataset(source.name);
    if (!is_converted) {
      visit_tile_(*tile);
    }
    return staged_name;
  }

  const std::function<void(GDALDataset&)>& visit_tile_;
  /// By the dataset's canonical name and `MosaicSource::no_data_value`.
  std::map<std::pair<std::string, std::string>, std::string> staged_names_;
};

}  // namespace

GDALDatasetUniquePtr open_raster_file(const std::filesystem::path& path,
                                      const std::function<void(GDALDataset&)>& visit_tile) {
  if (is_ascii_grid(path)) {
    return open_dataset(stage_ascii_grid(path));
  }
  // GDAL takes some relative names for connection strings.
  const std::string name = std::filesystem::absolute(path);
  if (!is_mosaic(name)) {
    return open_dataset(name);
  }
  const std::string staged_name = "/vsimem/0/" + path.filename().string();
  MosaicStager(visit_tile).stage_mosaic(name, staged_name);
  validate_ascii_tiles();
  GDALDatasetUniquePtr mosaic = open_dataset(staged_name);
  // The description locates a `.prj` file.
  mosaic->SetDescription(name.c_str());
  return mosaic;
}

}  // namespace ridgeline
