#include "protocol/wire/decoding_cache.hpp"

#include <algorithm>

#include "protocol/platform/byte_order.hpp"
#include "protocol/platform/hash.hpp"

namespace ridgeline::core::gossip {

bool DecodingCache::open_frame(FrameCipher& cipher, const FrameContext& context,
                               std::span<const std::uint8_t> sealed,
                               std::span<std::uint8_t> plaintext) {
  if (sealed.size() < tag_bytes) {
    return cipher.open(context, sealed, plaintext);
  }
  const std::span body = plaintext.first(sealed.size() - tag_bytes);
  FrameEntry& entry = frames_[load_little_endian(sealed.last(tag_bytes)) % entry_count];
  if (entry.context == context && entry.fingerprint == cipher.get_fingerprint() &&
      entry.bytes.size() == sealed.size() + body.size() &&
      std::equal(sealed.begin(), sealed.end(), entry.bytes.begin())) {
    std::ranges::copy(std::span(entry.bytes).subspan(sealed.size()), body.begin());
    return true;
  }
  if (!cipher.open(context, sealed, plaintext)) {
    return false;
  }
  entry.fingerprint = cipher.get_fingerprint();
  entry.context = context;
  entry.bytes.assign(sealed.begin(), sealed.end());
  entry.bytes.insert(entry.bytes.end(), body.begin(), body.end());
  return true;
}

const Digest* DecodingCache::decode_digest(const MessageCodec& codec,
                                           std::span<const std::uint8_t> bytes,
                                           std::optional<Codeword>& own_codeword, Digest& digest) {
  const std::uint64_t suffix =
      load_little_endian(bytes.last(std::min(bytes.size(), sizeof(std::uint64_t))));
  Entry& entry = entries_[mix_bits(suffix) % entry_count];
  if (entry.digest && entry.digest->end_index == digest.end_index &&
      entry.digest->sender == digest.sender &&
      entry.own_codeword.has_value() == own_codeword.has_value() &&
      std::ranges::equal(entry.bytes, bytes) &&
      (!entry.digest->sector_table || codec.find_table(*entry.digest) != nullptr)) {
    own_codeword = entry.own_codeword;
    return &*entry.digest;
  }
  if (!codec.decode_digest(bytes, own_codeword, digest)) {
    return nullptr;
  }
  if (digest.is_table_unknown) {
    return &digest;
  }
  entry.bytes.assign(bytes.begin(), bytes.end());
  entry.own_codeword = own_codeword;
  entry.digest = digest;
  return &digest;
}

}  // namespace ridgeline::core::gossip
