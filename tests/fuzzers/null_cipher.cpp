// Replaces AES-CTR with a copy, so that a fuzzer reaches the decoders. The tag is a checksum of the
// nonce alone: any plaintext passes, and the core still tells a beacon from an uplink.
// The linker prefers these definitions to those of the shared library.
#include <mbedtls/aes.h>
#include <mbedtls/ccm.h>

#include <algorithm>
#include <numeric>

namespace {

unsigned char sum_bytes(const unsigned char* bytes, size_t size) {
  return static_cast<unsigned char>(std::accumulate(bytes, bytes + size, 0U));
}

}  // namespace

int mbedtls_aes_crypt_ctr(mbedtls_aes_context* /*ctx*/, size_t length, size_t* /*nc_off*/,
                          unsigned char* /*nonce_counter*/, unsigned char* /*stream_block*/,
                          const unsigned char* input, unsigned char* output) {
  std::copy_n(input, length, output);
  return 0;
}

int mbedtls_ccm_encrypt_and_tag(mbedtls_ccm_context* /*ctx*/, size_t /*length*/,
                                const unsigned char* iv, size_t iv_len,
                                const unsigned char* /*add*/, size_t /*add_len*/,
                                const unsigned char* /*input*/, unsigned char* /*output*/,
                                unsigned char* tag, size_t tag_len) {
  std::fill_n(tag, tag_len, sum_bytes(iv, iv_len));
  return 0;
}

int mbedtls_ccm_auth_decrypt(mbedtls_ccm_context* /*ctx*/, size_t /*length*/,
                             const unsigned char* iv, size_t iv_len, const unsigned char* /*add*/,
                             size_t /*add_len*/, const unsigned char* /*input*/,
                             unsigned char* /*output*/, const unsigned char* tag,
                             size_t /*tag_len*/) {
  return tag[0] == sum_bytes(iv, iv_len) ? 0 : MBEDTLS_ERR_CCM_AUTH_FAILED;
}
