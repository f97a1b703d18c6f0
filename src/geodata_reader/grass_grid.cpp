#include "geodata_reader/grass_grid.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>

#include "scenario/input_error.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

constexpr std::array<std::string_view, 9> header_keys = {
    "north", "south", "east", "west", "rows", "cols", "null", "type", "multiplier"};

std::string get_key(std::string_view text) {
  constexpr std::size_t max_key_size = 32;
  text = text.substr(0, max_key_size);
  return to_lowercase(trim_whitespace(text.substr(0, text.find(':'))));
}

}  // namespace

bool is_grass_grid(std::string_view text) {
  return std::ranges::count(header_keys, get_key(text)) != 0;
}

std::string convert_grass_grid(std::string_view text) {
  std::map<std::string, std::string_view> header = {{"null", "*"}, {"multiplier", "1"}};
  std::string_view cells = text;
  while (is_grass_grid(cells)) {
    const std::string key = get_key(cells);
    cells.remove_prefix(std::min(cells.find(':'), cells.size() - 1) + 1);
    const std::string_view value = cells.substr(0, cells.find_first_of("\r\n"));
    header[key] = trim_whitespace(value);
    cells.remove_prefix(value.size());
  }
  const auto get_number = [&](const char* key) {
    const auto value = parse_number(header[key]);
    if (!value) {
      throw InputError(
          fmt::format("expected a decimal number for the GRASS header key {}, found {}", key,
                      quote_text(header[key])));
    }
    return *value;
  };
  if (get_number("multiplier") != 1) {
    throw InputError("a GRASS multiplier is not supported; export the map with r.out.gdal");
  }
  std::string result =
      fmt::format("ncols {} nrows {} xllcorner {} yllcorner {} dx {} dy {}", get_number("cols"),
                  get_number("rows"), get_number("west"), get_number("south"),
                  (get_number("east") - get_number("west")) / get_number("cols"),
                  (get_number("north") - get_number("south")) / get_number("rows"));
  const auto null_value = parse_number(header["null"]);
  result += null_value ? fmt::format(" nodata_value {}", *null_value) : "";
  result.append(get_line_number(text, text.size() - cells.size()) - 1, '\n');
  while (!cells.empty()) {
    const std::string_view token =
        cells.substr(0, std::max<std::size_t>(cells.find_first_of(" \t\r\n"), 1));
    result += token == header["null"] ? "nan" : token;
    cells.remove_prefix(token.size());
  }
  return result;
}

}  // namespace ridgeline
