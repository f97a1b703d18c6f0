#pragma once

#include <algorithm>
#include <cstddef>

#include "protocol/wire/frame_link.hpp"
#include "protocol/wire/message.hpp"

namespace ridgeline::core {

/// Returns the approximate size of a digest, in steps.
inline std::size_t get_weight(const Digest& digest) {
  return digest.steps.size() + digest.needs.size() +
         anchor_weight * (digest.notices.size() + digest.anchors.size());
}

/// Calls `fill_frame`, which sets `digest` and `body`, with falling weight limits until the body
/// fits. Returns false if it exceeds `capacity_bytes` even at a limit of 0.
template <typename FillFrame>
bool fit_digest(std::size_t capacity_bytes, const Digest& digest, const Body& body,
                FillFrame fill_frame) {
  constexpr std::size_t max_steps_per_byte = 4;
  for (std::size_t weight_limit = max_steps_per_byte * capacity_bytes;;) {
    fill_frame(weight_limit);
    if (body.size <= capacity_bytes || weight_limit == 0) {
      return body.size <= capacity_bytes;
    }
    weight_limit = std::min(weight_limit, get_weight(digest)) * capacity_bytes / (body.size + 1);
  }
}

}  // namespace ridgeline::core
