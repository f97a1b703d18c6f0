#pragma once

#include <cstddef>
#include <optional>
#include <string_view>

namespace ridgeline {

/// toml++ limits the nesting of values but not of dotted keys, and recurses once per part.
inline constexpr std::size_t max_key_part_count = 16;

/// Returns an offset within the first key of `document` that exceeds `max_key_part_count`.
std::optional<std::size_t> find_overlong_key(std::string_view document);

}  // namespace ridgeline
