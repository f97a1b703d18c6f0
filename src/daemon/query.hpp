#pragma once

#include <charconv>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace ridgeline {

/// The decoded parameters of a URL.
using Query = std::multimap<std::string, std::string>;

std::optional<std::string> find_parameter(const Query& query, const std::string& name);
/// Throws `InputError` for a parameter that is repeated, or is not one of `names`.
void check_parameter_names(const Query& query, std::span<const std::string_view> names);

/// Returns false unless all of `text` is one number in the range of `value`.
template <typename Integer>
bool parse_integer(const std::string& text, int base, Integer& value) {
  const char* end = std::to_address(text.end());
  const std::from_chars_result result = std::from_chars(text.data(), end, value, base);
  return result.ec == std::errc() && result.ptr == end;
}

}  // namespace ridgeline
