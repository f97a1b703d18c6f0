#include "protocol/platform/key_derivation.hpp"

#include <mbedtls/aes.h>

#include "protocol/platform/byte_order.hpp"

namespace ridgeline::core {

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

}  // namespace ridgeline::core
