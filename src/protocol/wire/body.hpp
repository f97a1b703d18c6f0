#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "protocol/node.hpp"

namespace ridgeline::core {

/// An encoded message and what its bytes are spent on.
struct Body {
  [[nodiscard]] std::span<const std::uint8_t> get_bytes() const { return {buffer.data(), size}; }

  std::array<std::uint8_t, max_frame_payload_bytes> buffer;
  std::size_t size = 0;
  PurposeBytes purpose_bytes{};
  std::uint8_t power_index = 0;
  /// See `Transmission::is_relayed`.
  bool is_relayed = false;
};

}  // namespace ridgeline::core
