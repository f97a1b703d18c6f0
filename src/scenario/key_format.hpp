#pragma once

#include <cstddef>
#include <string_view>

namespace ridgeline {

/// Precedes the digits in a key file.
inline constexpr std::string_view key_prefix = "ridgeline-key-v1:";
inline constexpr std::size_t max_key_file_bytes = 256;

}  // namespace ridgeline
