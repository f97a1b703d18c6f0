#pragma once

#include "protocol/wire/flag_frame.hpp"
#include "protocol/wire/key_ring.hpp"

namespace ridgeline::core {

/// A `FlagFrameCodec` that selects each frame's key, so that a flag gets through although its
/// subject cannot tell which key is in effect. It accepts the current key and all later ones.
class ScheduledFlagCodec {
 public:
  ScheduledFlagCodec(const Provisioning& provisioning, const KeyRing& keys)
      : codec_(provisioning), keys_(keys) {}

  [[nodiscard]] FlagFrame seal_message(const FlagMessage& message, std::uint64_t nonce);
  [[nodiscard]] std::optional<FlagMessage> open_message(std::span<const std::uint8_t> payload);

 private:
  [[nodiscard]] std::size_t select_key_index(const FlagMessage& message);

  FlagFrameCodec codec_;
  const KeyRing& keys_;
  /// The own announcement, the start of its last repetition, and their number.
  std::optional<std::uint32_t> own_challenge_;
  LocalTimeUs repetition_us_ = 0;
  std::size_t repetition_count_ = 0;
  /// The last announcement under a later key than the current one. Its echo takes that key.
  std::uint32_t early_challenge_ = 0;
  std::size_t early_key_index_ = 0;
};

}  // namespace ridgeline::core
