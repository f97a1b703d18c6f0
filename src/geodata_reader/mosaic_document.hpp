#pragma once

#include <cpl_minixml.h>

#include <filesystem>
#include <string>
#include <vector>

namespace ridgeline {

/// A reference to a dataset in a `MosaicDocument`.
struct MosaicSource {
  /// Makes the reference name `absolute_name` instead.
  void set_name(const std::string& absolute_name) const;

  /// GDAL's name of the dataset.
  std::string name;
  /// The file or directory that holds it.
  std::filesystem::path path;
  /// The part of `name` that selects a dataset within that file.
  std::string suffix{};
  /// The value that the mosaic skips in this source.
  std::string no_data_value{};
  /// True if the mosaic computes other values from the cells, so that their unit does not apply.
  bool is_converted = false;
  /// True for a file of cells without a format.
  bool is_raw = false;
  CPLXMLNode* name_element = nullptr;
};

/// Returns whether the dataset `name` is a VRT.
bool is_mosaic(const std::string& name);

/// The XML of a VRT. It opens none of its sources. All methods throw `InputError`.
class MosaicDocument {
 public:
  explicit MosaicDocument(const std::string& name);

  /// GDAL reads a cell that no source covers as 0, unless its band has a no-data value. This gives
  /// such a band `gap_value`, and keeps a source's own gaps from overwriting other sources.
  void mark_gaps(const std::string& gap_value);
  [[nodiscard]] std::vector<MosaicSource> list_sources();
  /// `name` is in GDAL's memory file system, so each source needs `set_name` first.
  void save_copy(const std::string& name) const;

 private:
  std::filesystem::path directory_;
  CPLXMLTreeCloser document_;
};

}  // namespace ridgeline
