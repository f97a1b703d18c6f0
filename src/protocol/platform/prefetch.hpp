#pragma once

#include <cstddef>
#include <span>

namespace ridgeline::core {

/// Starts loading the cache line of `address`.
[[gnu::always_inline]] inline void prefetch_line(const void* address) {
  __builtin_prefetch(address);
  // GCC otherwise deletes a loop or a function that only prefetches.
  asm volatile("");
}

/// Starts loading `values` into the CPU cache. A simulator's nodes exceed any processor's cache,
/// and concurrent cache misses take little longer than one.
template <typename Value>
[[gnu::always_inline]] inline void prefetch_values(std::span<const Value> values) {
  constexpr std::size_t cache_line_bytes = 64;
  const std::span<const std::byte> bytes = std::as_bytes(values);
  for (std::size_t offset = 0; offset < bytes.size(); offset += cache_line_bytes) {
    prefetch_line(&bytes[offset]);
  }
}

}  // namespace ridgeline::core
