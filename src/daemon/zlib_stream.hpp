#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace ridgeline {

/// `level` is zlib's: 1 is the fastest.
std::vector<std::uint8_t> deflate_bytes(std::span<const std::byte> bytes, int level);
/// Returns false unless `compressed_bytes` inflate to exactly the size of `output`.
bool inflate_bytes(std::span<const std::uint8_t> compressed_bytes, std::span<std::byte> output);

}  // namespace ridgeline
