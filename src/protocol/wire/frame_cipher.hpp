#pragma once

#include <mbedtls/aes.h>
#include <mbedtls/ccm.h>

#include <cstddef>
#include <cstdint>
#include <span>

#include "protocol/platform/schedule.hpp"
#include "protocol/provisioning.hpp"

namespace ridgeline::core {

inline constexpr std::uint8_t wire_format_version = 9;
inline constexpr std::size_t tag_bytes = 4;
inline constexpr std::size_t salt_bytes = 5;

/// Everything that a frame's nonce is made of. A radio sends at most one frame per slot.
struct FrameContext {
  RadioId sender = 0;
  IncidentTimeUs slot_start_us = 0;
  /// 0, except in a beacon, whose sender cannot yet trust its clock not to repeat.
  std::uint64_t salt = 0;
  friend bool operator==(const FrameContext&, const FrameContext&) = default;
};

/// Authenticated encryption with a synthetic IV: a 32-bit AES-CCM tag of the nonce and the
/// plaintext also selects the AES-CTR keystream, so a repeated nonce reveals only whether two
/// plaintexts are equal. The keys are derived from the incident key and the configuration,
/// so radios that would interpret a frame differently refuse each other's frames.
class FrameCipher {
 public:
  FrameCipher(const IncidentKey& key, std::uint64_t configuration_hash,
              std::uint8_t version = wire_format_version);
  FrameCipher(const FrameCipher&) = delete;
  FrameCipher& operator=(const FrameCipher&) = delete;
  ~FrameCipher();

  /// Replaces the constructor's `key`. It allocates nothing, and is free if the key is the same.
  void set_key(const IncidentKey& key) {
    if (key != key_) {
      derive_keys(key);
    }
  }

  /// Writes the ciphertext and the tag to the first `plaintext.size() + tag_bytes` of `sealed`.
  void seal(const FrameContext& context, std::span<const std::uint8_t> plaintext,
            std::span<std::uint8_t> sealed);
  /// Writes `sealed.size() - tag_bytes` to `plaintext`. They are zeros if it returns false.
  [[nodiscard]] bool open(const FrameContext& context, std::span<const std::uint8_t> sealed,
                          std::span<std::uint8_t> plaintext);

  /// Equal for two ciphers exactly if they accept the same frames.
  [[nodiscard]] const IncidentKey& get_fingerprint() const { return fingerprint_; }

 private:
  void derive_keys(const IncidentKey& key);
  /// Writes `input` XOR the keystream of `context` and `tag` to `output`.
  void apply_keystream(FrameContext context, std::span<const std::uint8_t> tag,
                       std::span<const std::uint8_t> input, std::span<std::uint8_t> output);

  std::uint64_t configuration_hash_;
  std::uint8_t version_;
  IncidentKey key_{};
  IncidentKey fingerprint_{};
  mbedtls_ccm_context tag_context_{};
  mbedtls_aes_context keystream_context_{};
};

/// Returns a one-way function of `key` and `label`.
IncidentKey derive_key(const IncidentKey& key, std::uint8_t domain, std::uint64_t label);

}  // namespace ridgeline::core
