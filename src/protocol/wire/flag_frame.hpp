#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "protocol/state/notice.hpp"
#include "protocol/wire/frame_cipher.hpp"

namespace ridgeline::core {

enum class FlagMessageKind : std::uint8_t {
  /// The subject states its own notice, and asks for an echo.
  announcement,
  /// Another radio answers with the subject's newest notice that it holds.
  echo
};

inline constexpr int challenge_count = 1 << 26;

/// The content of a *flag frame*, which needs no slot and no time.
struct FlagMessage {
  FlagMessageKind kind = FlagMessageKind::announcement;
  RadioId subject = 0;
  Notice notice;
  /// Random and below `challenge_count` in an announcement. An echo repeats it, and so proves that
  /// it is no replay.
  std::uint32_t challenge = 0;
  /// In an echo, the time of its sender's verified clock, up to `max_verified_time_s`. Otherwise 0.
  /// A frame carries `Notice::latest_time_s` only if this is 0.
  IncidentTimeS verified_time_s = 0;
  friend bool operator==(const FlagMessage&, const FlagMessage&) = default;
};

inline constexpr std::size_t flag_frame_bytes = 32;
using FlagFrame = std::array<std::uint8_t, flag_frame_bytes>;

/// Encrypts and authenticates flag frames, under a key of their own and a random nonce.
class FlagFrameCodec {
 public:
  explicit FlagFrameCodec(const Provisioning& provisioning);

  /// Replaces `Provisioning::key`.
  void set_key(const IncidentKey& key);
  /// `nonce` must be 64 fresh random bits.
  [[nodiscard]] FlagFrame seal_message(const FlagMessage& message, std::uint64_t nonce);
  /// Returns `nullopt` unless `payload` is an authentic flag frame with all values in range.
  [[nodiscard]] std::optional<FlagMessage> open_message(std::span<const std::uint8_t> payload);

 private:
  IncidentKey key_;
  std::int64_t start_unix_s_;
  FrameCipher cipher_;
  std::uint32_t radio_count_;
};

}  // namespace ridgeline::core
