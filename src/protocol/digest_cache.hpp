#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "protocol/wire/message.hpp"

namespace ridgeline::core {

/// Memoizes `decode_digest` for a host that runs many nodes, most of which receive the same frames.
/// All nodes that use one cache need the same `Schedule`. It allocates, and is not thread-safe.
class DigestCache {
 public:
  /// Has the same result as `core::decode_digest`.
  bool decode_digest(const Schedule& schedule, Cycle cycle, std::span<const std::uint8_t> bytes,
                     Digest& digest);

 private:
  /// Several times the number of digests in one second, for which a simulator may defer a frame.
  static constexpr std::size_t entry_count = 128;

  struct Entry {
    Cycle cycle = 0;
    std::vector<std::uint8_t> bytes;
    std::optional<Digest> digest;
  };

  /// Direct-mapped by a hash of the bytes. Holds only valid digests.
  std::array<Entry, entry_count> entries_;
};

}  // namespace ridgeline::core
