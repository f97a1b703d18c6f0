#include "scenario/toml_depth.hpp"

#include <string>

namespace ridgeline {
namespace {

/// Returns the offset after the string whose opening quote is at `offset`.
std::size_t skip_string(std::string_view document, std::size_t offset) {
  const char quote = document[offset];
  const bool is_multiline = document.substr(offset).starts_with(std::string(3, quote));
  const std::string delimiter(is_multiline ? 3 : 1, quote);
  offset += delimiter.size();
  while (offset < document.size() && !document.substr(offset).starts_with(delimiter)) {
    offset += quote == '"' && document[offset] == '\\' ? 2 : 1;
  }
  // The content of a multiline string may end with quotes.
  return is_multiline ? document.find_first_not_of(quote, offset) : offset + 1;
}

}  // namespace

std::optional<std::size_t> find_overlong_key(std::string_view document) {
  constexpr std::string_view key_boundaries = "\n=,[]{}";
  std::size_t part_count = 1;
  std::size_t offset = 0;
  while (offset < document.size()) {
    const char character = document[offset];
    if (character == '"' || character == '\'') {
      offset = skip_string(document, offset);
    } else if (character == '#') {
      offset = document.find('\n', offset);
    } else if (character == '.' && ++part_count > max_key_part_count) {
      return offset;
    } else {
      part_count = key_boundaries.find(character) == std::string_view::npos ? part_count : 1;
      ++offset;
    }
  }
  return std::nullopt;
}

}  // namespace ridgeline
