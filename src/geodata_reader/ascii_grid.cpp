#include "geodata_reader/ascii_grid.hpp"

#include <cpl_conv.h>
#include <cpl_vsi.h>
#include <fmt/format.h>
#include <gdal_priv.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <iomanip>
#include <limits>
#include <map>
#include <utility>

#include "geodata_reader/gdal_error.hpp"
#include "geodata_reader/grass_grid.hpp"
#include "scenario/input_error.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

constexpr std::size_t max_file_size_mib = 256;
constexpr std::string_view whitespace = " \t\r\n";
constexpr std::array<std::string_view, 10> header_keys = {
    "ncols",     "nrows",    "xllcorner", "yllcorner", "xllcenter",
    "yllcenter", "cellsize", "dx",        "dy",        "nodata_value"};

bool is_header_key(std::string_view token) {
  return std::ranges::count(header_keys, to_lowercase(token)) != 0;
}

/// Removes the first token from `text` and returns it. It is empty at the end of `text`.
std::string_view take_token(std::string_view& text) {
  text.remove_prefix(std::min(text.find_first_not_of(whitespace), text.size()));
  const std::string_view token = text.substr(0, text.find_first_of(whitespace));
  text.remove_prefix(token.size());
  return token;
}

/// `token` is a part of `text`. It may have a decimal comma, or be `nan` as GDAL writes it.
double parse_token(std::string_view token, std::string_view text) {
  std::string number = to_lowercase(token);
  std::ranges::replace(number, ',', '.');
  if (const auto value = parse_number(number)) {
    return *value;
  }
  if (number != "nan" && number != "-nan") {
    throw InputError(fmt::format("line {}: expected a number, found {}",
                                 get_line_number(text, token.data() - text.data()),
                                 quote_text(token)));
  }
  return std::numeric_limits<double>::quiet_NaN();
}

/// True for a cell such as `1,050`, which is a plausible elevation with either use of the comma.
bool has_ambiguous_comma(std::string_view token) {
  const std::size_t index = token.find(',');
  return (index == 1 || index == 2) && token.size() == index + 4 && token[0] >= '1';
}

void require_header_keys(const std::map<std::string, double>& header) {
  const auto has_value = [&](const char* key) {
    return header.contains(key) && !std::isnan(header.at(key));
  };
  for (const auto& [key, alternative] : {std::pair{"ncols", "ncols"},
                                         {"nrows", "nrows"},
                                         {"xllcorner", "xllcenter"},
                                         {"yllcorner", "yllcenter"},
                                         {"cellsize", "dx"},
                                         {"cellsize", "dy"}}) {
    if (!has_value(key) && !has_value(alternative)) {
      throw InputError(fmt::format("expected the ESRI ASCII grid header key {}", key));
    }
  }
}

/// GDAL places a grid at 0, 0 if one axis has a corner and the other a center.
void unify_reference_point(std::map<std::string, double>& header) {
  if (header.contains("xllcorner") == header.contains("yllcorner")) {
    return;
  }
  const std::string axis = header.contains("xllcorner") ? "y" : "x";
  const double cell_size = header.at(header.contains("cellsize") ? "cellsize" : "d" + axis);
  header[axis + "llcorner"] = header.extract(axis + "llcenter").mapped() - cell_size / 2;
}

std::string normalize_grid(std::string_view text) {
  std::map<std::string, double> header = {{"nodata_value", -9999}};
  std::string_view rest = text;
  std::string_view token = take_token(rest);
  for (; is_header_key(token); token = take_token(rest)) {
    header[to_lowercase(token)] = parse_token(take_token(rest), text);
  }
  require_header_keys(header);
  unify_reference_point(header);
  std::string normalized;
  for (const auto& [key, value] : header) {
    normalized += fmt::format("{} {}\n", key, value);
  }
  std::size_t cell_count = 0;
  std::string_view ambiguous_token;
  bool has_decimal_comma = false;
  for (; !token.empty(); token = take_token(rest), ++cell_count) {
    normalized.append(" ").append(std::isnan(parse_token(token, text)) ? "nan" : token);
    if (has_ambiguous_comma(token)) {
      ambiguous_token = token;
    } else if (token.find(',') != std::string_view::npos) {
      has_decimal_comma = true;
    }
  }
  if (!ambiguous_token.empty() && !has_decimal_comma) {
    throw InputError(
        fmt::format("the comma in {} may be a decimal mark or a thousands separator; use decimal "
                    "points and no separators",
                    quote_text(ambiguous_token)));
  }
  const double expected_count = header["ncols"] * header["nrows"];
  if (static_cast<double>(cell_count) != expected_count) {
    throw InputError(
        fmt::format("expected ncols * nrows = {} cells, found {}", expected_count, cell_count));
  }
  return normalized + '\n';
}

/// `path` may be a member of an archive.
std::string read_grid_text(const std::filesystem::path& path) {
  GByte* bytes = nullptr;
  vsi_l_offset size = 0;
  if (VSIIngestFile(nullptr, path.c_str(), &bytes, &size, max_file_size_mib << 20U) == 0) {
    throw_gdal_error(
        fmt::format("cannot read an ESRI ASCII grid of up to {} MiB", max_file_size_mib));
  }
  std::string text(bytes, bytes + size);
  VSIFree(bytes);
  remove_byte_order_mark(text);
  return is_grass_grid(text) ? convert_grass_grid(text) : text;
}

GDALDriver& get_driver(const char* name) { return *GetGDALDriverManager()->GetDriverByName(name); }

decltype(GDALDriver::pfnOpen) open_unvalidated = nullptr;

GDALDataset* open_validated(GDALOpenInfo* tile) try {
  if (get_driver("AAIGrid").pfnIdentify(tile) == 0 &&
      get_driver("GRASSASCIIGrid").pfnIdentify(tile) == 0) {
    return nullptr;
  }
  GDALOpenInfo copy(stage_ascii_grid(tile->pszFilename).c_str(), tile->nOpenFlags);
  GDALDataset* dataset = open_unvalidated(&copy);
  // An open file keeps its content.
  VSIRmdirRecursive("/vsimem/ascii");
  if (dataset != nullptr) {
    dataset->SetDescription(tile->pszFilename);
  }
  return dataset;
} catch (const InputError& error) {
  CPLError(CE_Failure, CPLE_AppDefined, "%s: %s", tile->pszFilename, error.what());
  return nullptr;
}

}  // namespace

bool is_ascii_grid(const std::filesystem::path& path) {
  constexpr int max_key_size = 32;
  std::string token;
  std::ifstream(path) >> std::setw(max_key_size) >> token;
  remove_byte_order_mark(token);
  return is_header_key(token) || is_grass_grid(token);
}

std::string stage_ascii_grid(const std::filesystem::path& path) {
  const std::string text = normalize_grid(read_grid_text(path));
  std::string name = "/vsimem/ascii/grid.asc";
  VSILFILE* file = VSIFOpenL(name.c_str(), "wb");
  VSIFWriteL(text.data(), text.size(), 1, file);
  VSIFCloseL(file);
  for (const auto& [sidecar_path, copy_name] :
       {std::pair{std::filesystem::path(path).replace_extension(".prj"), "/vsimem/ascii/grid.prj"},
        {std::filesystem::path(path).replace_extension(".PRJ"), "/vsimem/ascii/grid.prj"},
        {path.string() + ".aux.xml", "/vsimem/ascii/grid.asc.aux.xml"}}) {
    if (VSIStatBufL status; VSIStatL(sidecar_path.c_str(), &status) == 0 &&
                            CPLCopyFile(copy_name, sidecar_path.c_str()) != 0) {
      throw InputError(fmt::format("cannot read {}", sidecar_path.string()));
    }
  }
  // The driver would otherwise choose integers or floats by a heuristic.
  CPLSetConfigOption("AAIGRID_DATATYPE", "Float64");
  return name;
}

void validate_ascii_tiles() {
  open_unvalidated = std::exchange(get_driver("AAIGrid").pfnOpen, open_validated);
  get_driver("GRASSASCIIGrid").pfnOpen = open_validated;
}

}  // namespace ridgeline
