#include "protocol/wire/frame_cipher.hpp"

#include <mbedtls/aes.h>

#include <array>
#include <cstdlib>

#include "protocol/platform/byte_order.hpp"

namespace ridgeline::core {
namespace {

constexpr unsigned key_bits = 128;
constexpr std::uint8_t wire_format_version = 5;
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

FrameCipher::FrameCipher(const IncidentKey& key, std::uint64_t configuration_hash) {
  const IncidentKey frame_key = derive_key(key, wire_format_version, configuration_hash);
  mbedtls_ccm_init(&context_);
  require_success(mbedtls_ccm_setkey(&context_, MBEDTLS_CIPHER_ID_AES, frame_key.data(), key_bits));
}

FrameCipher::~FrameCipher() { mbedtls_ccm_free(&context_); }

void FrameCipher::seal(const FrameContext& context, std::span<const std::uint8_t> plaintext,
                       std::span<std::uint8_t> sealed) {
  const Nonce nonce = make_nonce(context);
  require_success(mbedtls_ccm_encrypt_and_tag(&context_, plaintext.size(), nonce.data(),
                                              nonce.size(), nullptr, 0, plaintext.data(),
                                              sealed.data(), &sealed[plaintext.size()], tag_bytes));
}

bool FrameCipher::open(const FrameContext& context, std::span<const std::uint8_t> sealed,
                       std::span<std::uint8_t> plaintext) {
  if (sealed.size() < tag_bytes) {
    return false;
  }
  const Nonce nonce = make_nonce(context);
  const std::size_t size = sealed.size() - tag_bytes;
  return mbedtls_ccm_auth_decrypt(&context_, size, nonce.data(), nonce.size(), nullptr, 0,
                                  sealed.data(), plaintext.data(), &sealed[size], tag_bytes) == 0;
}

}  // namespace ridgeline::core
