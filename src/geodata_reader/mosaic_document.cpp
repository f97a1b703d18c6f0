#include "geodata_reader/mosaic_document.hpp"

#include <cpl_string.h>
#include <gdal.h>

#include <array>
#include <climits>
#include <cmath>
#include <regex>

#include "geodata_reader/gdal_error.hpp"

namespace ridgeline {
namespace {

/// `text` is a path, a member of an archive, or a variable as in `NETCDF:"tile.nc":elevation`.
MosaicSource parse_source(const std::string& text, const std::filesystem::path& directory) {
  static const std::regex member(
      R"((/vsi(?:zip|gzip|tar)/\{?)(.+?\.(?:zip|gz|tar|tgz))(\}?/[^<]*|))", std::regex::icase);
  static const std::regex variable(R"(((?:NETCDF|HDF5|GPKG|ZARR):"?)([^":<]+)("?:[^<]*))");
  if (text.size() > PATH_MAX) {
    throw InputError(fmt::format("the tile name {} exceeds {} bytes", quote_text(text), PATH_MAX));
  }
  // The sources of a mosaic in an archive are members of that archive.
  if (directory.native().starts_with("/vsi")) {
    return parse_source(directory / text, "/");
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

std::vector<CPLXMLNode*> list_children(CPLXMLNode* parent, const char* name) {
  std::vector<CPLXMLNode*> children;
  for (CPLXMLNode* node = parent == nullptr ? nullptr : parent->psChild; node != nullptr;
       node = node->psNext) {
    if (node->eType == CXT_Element && EQUAL(node->pszValue, name)) {
      children.push_back(node);
    }
  }
  return children;
}

/// `name` is that of an element or an attribute.
void remove_child(CPLXMLNode* parent, const char* name) {
  if (CPLXMLNode* child = CPLGetXMLNode(parent, name)) {
    CPLRemoveXMLChild(parent, child);
    CPLDestroyXMLNode(child);
  }
}

bool is_raw_band(const CPLXMLNode* node) {
  return EQUAL(CPLGetXMLValue(node, "subClass", ""), "VRTRawRasterBand");
}

void mark_band_gaps(CPLXMLNode* band, const std::string& gap_value) {
  remove_child(band, "HideNoDataValue");
  if (CPLGetXMLNode(band, "NoDataValue") == nullptr) {
    // An integer type may have no unused value.
    if (!EQUAL(CPLGetXMLValue(band, "dataType", ""), "Float64")) {
      CPLSetXMLValue(band, "#dataType", "Float32");
    }
    CPLSetXMLValue(band, "NoDataValue", gap_value.c_str());
  }
  for (CPLXMLNode* source : list_children(band, "SimpleSource")) {
    CPLFree(source->pszValue);
    source->pszValue = CPLStrdup("ComplexSource");
  }
  for (CPLXMLNode* source : list_children(band, "ComplexSource")) {
    CPLSetXMLValue(source, "UseMaskBand", "true");
  }
}

/// The warper of `gdalwarp -of VRT` has no-data values of its own.
void mark_warp_gaps(CPLXMLNode* options, const char* no_data_value) {
  CPLSetXMLValue(options, "WorkingDataType", "Float64");
  CPLAddXMLAttributeAndValue(CPLCreateXMLElementAndValue(options, "Option", "NO_DATA"), "name",
                             "INIT_DEST");
  for (CPLXMLNode* mapping : list_children(CPLGetXMLNode(options, "BandList"), "BandMapping")) {
    CPLSetXMLValue(mapping, "DstNoDataReal", no_data_value);
    CPLSetXMLValue(mapping, "SrcNoDataReal",
                   std::string(CPLGetXMLValue(mapping, "SrcNoDataReal", "nan")).c_str());
  }
}

}  // namespace

void MosaicSource::set_name(const std::string& absolute_name) const {
  CPLDestroyXMLNode(name_element->psChild);
  name_element->psChild = nullptr;
  CPLAddXMLAttributeAndValue(name_element, "relativeToVRT", "0");
  CPLCreateXMLNode(name_element, CXT_Text, absolute_name.c_str());
}

bool is_mosaic(const std::string& name) {
  constexpr std::array<const char*, 2> driver_names = {"VRT", nullptr};
  return GDALIdentifyDriverEx(name.c_str(), GDAL_OF_RASTER, driver_names.data(), nullptr) !=
         nullptr;
}

MosaicDocument::MosaicDocument(const std::string& name)
    // As GDAL does, follow a symbolic link to the VRT.
    : directory_((name.starts_with("/vsi") ? std::filesystem::path(name)
                                           : std::filesystem::weakly_canonical(name))
                     .parent_path()),
      document_(CPLParseXMLFile(name.c_str())) {
  if (!document_) {
    throw_gdal_error(fmt::format("expected a raster, but {} is not valid XML", name));
  }
}

void MosaicDocument::mark_gaps(const std::string& gap_value) {
  CPLXMLNode* root = CPLGetXMLNode(document_.get(), "=VRTDataset");
  for (CPLXMLNode* band : list_children(root, "VRTRasterBand")) {
    if (!is_raw_band(band)) {
      mark_band_gaps(band, gap_value);
    }
  }
  for (CPLXMLNode* options : list_children(root, "GDALWarpOptions")) {
    mark_warp_gaps(options, CPLGetXMLValue(root, "VRTRasterBand.NoDataValue", "nan"));
  }
}

std::vector<MosaicSource> MosaicDocument::list_sources() {
  std::vector<MosaicSource> sources;
  for (std::vector<CPLXMLNode*> stack = {document_.get()}; !stack.empty();) {
    CPLXMLNode* node = stack.back();
    stack.pop_back();
    if (node == nullptr) {
      continue;
    }
    stack.push_back(node->psNext);
    if (node->eType != CXT_Element) {
      continue;
    }
    CPLXMLNode* element = CPLGetXMLNode(node, "SourceFilename");
    element = element != nullptr ? element : CPLGetXMLNode(node, "SourceDataset");
    if (element == nullptr || element->eType != CXT_Element) {
      stack.push_back(node->psChild);
      continue;
    }
    const bool is_relative =
        CPLTestBool(CPLGetXMLValue(element, "relativeToVRT", is_raw_band(node) ? "1" : "0"));
    MosaicSource& source = sources.emplace_back(
        parse_source(CPLGetXMLValue(element, "", ""),
                     is_relative ? directory_ : std::filesystem::current_path()));
    source.no_data_value = CPLGetXMLValue(
        node, "NODATA", CPLGetXMLValue(node, "BandList.BandMapping.SrcNoDataReal", "nan"));
    source.is_converted = is_foot_conversion(CPLAtof(CPLGetXMLValue(node, "ScaleRatio", "1"))) ||
                          CPLGetXMLNode(node, "LUT") != nullptr ||
                          CPLGetXMLNode(node, "Exponent") != nullptr;
    source.is_raw = is_raw_band(node);
    source.name_element = element;
  }
  return sources;
}

void MosaicDocument::save_copy(const std::string& name) const {
  if (CPLSerializeXMLTreeToFile(document_.get(), name.c_str()) == 0) {
    throw_gdal_error("cannot copy the mosaic");
  }
}

}  // namespace ridgeline
