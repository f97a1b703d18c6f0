#include "protocol/wire/frame_cipher.hpp"

#include <algorithm>
#include <array>
#include <cstdlib>

#include "protocol/platform/byte_order.hpp"

namespace ridgeline::core {
namespace {

constexpr unsigned key_bits = 128;
constexpr std::uint8_t keystream_key_domain = 0x82;
constexpr std::uint8_t fingerprint_domain = 0xfe;
using Nonce = std::array<std::uint8_t, 13>;

/// mbedTLS fails here only for invalid sizes or a lack of memory at start-up.
void require_success(int status) {
  if (status != 0) {
    std::abort();
  }
}

Nonce make_nonce(const FrameContext& context) {
  Nonce nonce{};
  const std::span<std::uint8_t> bytes(nonce);
  store_little_endian(context.sender, bytes.first(2));
  store_little_endian(static_cast<std::uint64_t>(context.slot_start_us), bytes.subspan(2, 6));
  store_little_endian(context.salt, bytes.last(salt_bytes));
  return nonce;
}

}  // namespace

IncidentKey derive_key(const IncidentKey& key, std::uint8_t domain, std::uint64_t label) {
  IncidentKey block{domain};
  store_little_endian(label, std::span(block).last(8));
  IncidentKey derived{};
  mbedtls_aes_context aes;
  mbedtls_aes_init(&aes);
  require_success(mbedtls_aes_setkey_enc(&aes, key.data(), key_bits));
  require_success(mbedtls_aes_crypt_ecb(&aes, MBEDTLS_AES_ENCRYPT, block.data(), derived.data()));
  mbedtls_aes_free(&aes);
  return derived;
}

FrameCipher::FrameCipher(const IncidentKey& key, std::uint64_t configuration_hash,
                         std::uint8_t version)
    : configuration_hash_(configuration_hash), version_(version) {
  mbedtls_ccm_init(&tag_context_);
  // This call allocates the block cipher's context, whose key `derive_keys` replaces.
  require_success(mbedtls_ccm_setkey(&tag_context_, MBEDTLS_CIPHER_ID_AES, key_.data(), key_bits));
  mbedtls_aes_init(&keystream_context_);
  derive_keys(key);
}

void FrameCipher::derive_keys(const IncidentKey& key) {
  key_ = key;
  const IncidentKey frame_key = derive_key(key, version_, configuration_hash_);
  fingerprint_ = derive_key(derive_key(key, fingerprint_domain, configuration_hash_), version_, 0);
  require_success(mbedtls_cipher_setkey(&tag_context_.cipher_ctx, frame_key.data(),
                                        static_cast<int>(key_bits), MBEDTLS_ENCRYPT));
  const IncidentKey keystream_key =
      derive_key(derive_key(key, keystream_key_domain, configuration_hash_), version_, 0);
  require_success(mbedtls_aes_setkey_enc(&keystream_context_, keystream_key.data(), key_bits));
}

FrameCipher::~FrameCipher() {
  mbedtls_ccm_free(&tag_context_);
  mbedtls_aes_free(&keystream_context_);
}

void FrameCipher::apply_keystream(FrameContext context, std::span<const std::uint8_t> tag,
                                  std::span<const std::uint8_t> input,
                                  std::span<std::uint8_t> output) {
  context.salt ^= load_little_endian(tag);
  std::array<std::uint8_t, 16> counter{};
  std::ranges::copy(make_nonce(context), counter.begin());
  std::array<std::uint8_t, 16> keystream{};
  std::size_t offset = 0;
  require_success(mbedtls_aes_crypt_ctr(&keystream_context_, input.size(), &offset, counter.data(),
                                        keystream.data(), input.data(), output.data()));
}

void FrameCipher::seal(const FrameContext& context, std::span<const std::uint8_t> plaintext,
                       std::span<std::uint8_t> sealed) {
  const Nonce nonce = make_nonce(context);
  const auto tag = sealed.subspan(plaintext.size(), tag_bytes);
  require_success(mbedtls_ccm_encrypt_and_tag(&tag_context_, 0, nonce.data(), nonce.size(),
                                              plaintext.data(), plaintext.size(), nullptr, nullptr,
                                              tag.data(), tag.size()));
  apply_keystream(context, tag, plaintext, sealed);
}

bool FrameCipher::open(const FrameContext& context, std::span<const std::uint8_t> sealed,
                       std::span<std::uint8_t> plaintext) {
  if (sealed.size() < tag_bytes) {
    return false;
  }
  const Nonce nonce = make_nonce(context);
  const std::size_t size = sealed.size() - tag_bytes;
  const auto tag = sealed.last(tag_bytes);
  apply_keystream(context, tag, sealed.first(size), plaintext);
  if (mbedtls_ccm_auth_decrypt(&tag_context_, 0, nonce.data(), nonce.size(), plaintext.data(), size,
                               nullptr, nullptr, tag.data(), tag.size()) != 0) {
    // A genuine tag with a modified ciphertext has just yielded most of the genuine plaintext.
    std::ranges::fill(plaintext.first(size), 0);
    return false;
  }
  return true;
}

}  // namespace ridgeline::core
