#include "protocol/digest_cache.hpp"

#include <algorithm>

#include "protocol/platform/byte_order.hpp"
#include "protocol/platform/hash.hpp"
#include "protocol/wire/digest_codec.hpp"

namespace ridgeline::core {

bool DigestCache::decode_digest(const Schedule& schedule, Cycle cycle,
                                std::span<const std::uint8_t> bytes, Digest& digest) {
  const std::uint64_t suffix =
      load_little_endian(bytes.last(std::min(bytes.size(), sizeof(std::uint64_t))));
  Entry& entry = entries_[mix_bits(suffix) % entry_count];
  if (entry.digest && entry.cycle == cycle && std::ranges::equal(entry.bytes, bytes)) {
    digest = *entry.digest;
    return true;
  }
  if (!core::decode_digest(schedule, cycle, bytes, digest)) {
    return false;
  }
  entry.cycle = cycle;
  entry.bytes.assign(bytes.begin(), bytes.end());
  entry.digest = digest;
  return true;
}

}  // namespace ridgeline::core
