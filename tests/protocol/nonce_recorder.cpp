#include "protocol/nonce_recorder.hpp"

#include <gtest/gtest.h>

#include <map>
#include <string>

#include "protocol/harness/memory_platform.hpp"

namespace ridgeline::harness {
namespace {

/// The plaintext of each encryption so far, by nonce.
std::multimap<std::string, Bytes>& get_plaintexts_by_nonce() {
  static std::multimap<std::string, Bytes> plaintexts;
  return plaintexts;
}

}  // namespace

// The linker option --wrap routes the core's calls of Mbed TLS through `record_encryption`.
using EncryptFunction = int(void* context, std::size_t size, const std::uint8_t* nonce,
                            std::size_t nonce_size, const std::uint8_t* associated_data,
                            std::size_t associated_size, const std::uint8_t* plaintext,
                            std::uint8_t* ciphertext, std::uint8_t* tag, std::size_t tag_size);
EncryptFunction encrypt_with_mbedtls asm("__real_mbedtls_ccm_encrypt_and_tag");
EncryptFunction record_encryption asm("__wrap_mbedtls_ccm_encrypt_and_tag");

int record_encryption(void* context, std::size_t size, const std::uint8_t* nonce,
                      std::size_t nonce_size, const std::uint8_t* associated_data,
                      std::size_t associated_size, const std::uint8_t* plaintext,
                      std::uint8_t* ciphertext, std::uint8_t* tag, std::size_t tag_size) {
  EXPECT_GE(tag_size, 4U);
  get_plaintexts_by_nonce().emplace(std::string(nonce, nonce + nonce_size),
                                    Bytes(associated_data, associated_data + associated_size));
  return encrypt_with_mbedtls(context, size, nonce, nonce_size, associated_data, associated_size,
                              plaintext, ciphertext, tag, tag_size);
}

void clear_recorded_nonces() { get_plaintexts_by_nonce().clear(); }

void expect_unique_nonces(std::size_t min_encryption_count) {
  const auto& plaintexts = get_plaintexts_by_nonce();
  EXPECT_GE(plaintexts.size(), min_encryption_count);
  for (const auto& [nonce, plaintext] : plaintexts) {
    ASSERT_EQ(plaintexts.count(nonce), 1U) << "nonce=" << testing::PrintToString(nonce);
  }
}

}  // namespace ridgeline::harness
