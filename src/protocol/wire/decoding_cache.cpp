#include "protocol/wire/decoding_cache.hpp"

#include <algorithm>

#include "protocol/platform/byte_order.hpp"
#include "protocol/platform/hash.hpp"

namespace ridgeline::core::gossip {

const Digest* DecodingCache::decode_digest(const MessageCodec& codec,
                                           std::span<const std::uint8_t> bytes,
                                           std::optional<Codeword>& own_codeword, Digest& digest) {
  const std::uint64_t suffix =
      load_little_endian(bytes.last(std::min(bytes.size(), sizeof(std::uint64_t))));
  Entry& entry = entries_[mix_bits(suffix) % entry_count];
  if (entry.digest && entry.digest->end_index == digest.end_index &&
      entry.own_codeword.has_value() == own_codeword.has_value() &&
      std::ranges::equal(entry.bytes, bytes)) {
    own_codeword = entry.own_codeword;
    return &*entry.digest;
  }
  if (!codec.decode_digest(bytes, own_codeword, digest)) {
    return nullptr;
  }
  entry.bytes.assign(bytes.begin(), bytes.end());
  entry.own_codeword = own_codeword;
  entry.digest = digest;
  return &digest;
}

}  // namespace ridgeline::core::gossip
