#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace ridgeline::core {

/// Writes the low `bytes.size()` bytes of `value`, least significant first.
inline void store_little_endian(std::uint64_t value, std::span<std::uint8_t> bytes) {
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    bytes[index] = static_cast<std::uint8_t>(value >> (8 * index));
  }
}

inline std::uint64_t load_little_endian(std::span<const std::uint8_t> bytes) {
  std::uint64_t value = 0;
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    value |= std::uint64_t{bytes[index]} << (8 * index);
  }
  return value;
}

}  // namespace ridgeline::core
