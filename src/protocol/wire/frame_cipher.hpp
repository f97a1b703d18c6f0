#pragma once

#include <mbedtls/ccm.h>

#include <cstddef>
#include <cstdint>
#include <span>

#include "protocol/platform/schedule.hpp"
#include "protocol/provisioning.hpp"

namespace ridgeline::core {

inline constexpr std::size_t salt_bytes = 5;

/// Everything that a frame's nonce is made of. A radio sends at most one frame per slot.
struct FrameContext {
  RadioId sender = 0;
  IncidentTimeUs slot_start_us = 0;
  /// 0, except in a beacon, whose sender cannot yet trust its clock not to repeat.
  std::uint64_t salt = 0;
};

/// AES-128-CCM with a 32-bit tag. The key is derived from the incident key and the configuration,
/// so radios that would interpret a frame differently refuse each other's frames.
class FrameCipher {
 public:
  FrameCipher(const IncidentKey& key, std::uint64_t configuration_hash);
  FrameCipher(const FrameCipher&) = delete;
  FrameCipher& operator=(const FrameCipher&) = delete;
  ~FrameCipher();

  /// Writes the ciphertext and the tag to the first `plaintext.size() + tag_bytes` of `sealed`.
  void seal(const FrameContext& context, std::span<const std::uint8_t> plaintext,
            std::span<std::uint8_t> sealed);
  /// Writes `sealed.size() - tag_bytes` to `plaintext`. Returns false if the tag is wrong.
  [[nodiscard]] bool open(const FrameContext& context, std::span<const std::uint8_t> sealed,
                          std::span<std::uint8_t> plaintext);

 private:
  mbedtls_ccm_context context_{};
};

}  // namespace ridgeline::core
