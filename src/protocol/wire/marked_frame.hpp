#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "protocol/wire/frame_cipher.hpp"

/// Short frames without a slot: a marker byte, a random nonce, and a sealed body.
namespace ridgeline::core {

/// The first byte spares most other frames a decryption.
enum class FrameMarker : std::uint8_t { limit_alert = 0xd1, time_request, time_reply, key_change };

struct MarkedFrame {
  static constexpr std::size_t framing_bytes = 1 + 8 + tag_bytes;
  static constexpr std::size_t max_body_bytes = 48;
  using Buffer = std::array<std::uint8_t, framing_bytes + max_body_bytes>;

  /// Appends the low `byte_count` bytes of `value`, which must fit into the body.
  void append_integer(std::uint64_t value, std::size_t byte_count);
  [[nodiscard]] std::uint64_t get_integer(std::size_t offset, std::size_t byte_count) const;

  FrameMarker marker{};
  std::uint64_t nonce = 0;
  std::array<std::uint8_t, max_body_bytes> body{};
  std::size_t body_bytes = 0;
};

/// Returns the part of `buffer` that holds the payload.
std::span<const std::uint8_t> seal_marked_frame(FrameCipher& cipher, const MarkedFrame& frame,
                                                MarkedFrame::Buffer& buffer);
/// Returns `nullopt` unless `payload` is an authentic frame with `marker`.
std::optional<MarkedFrame> open_marked_frame(FrameCipher& cipher, FrameMarker marker,
                                             std::span<const std::uint8_t> payload);

}  // namespace ridgeline::core
