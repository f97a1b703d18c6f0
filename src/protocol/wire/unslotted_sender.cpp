#include "protocol/wire/unslotted_sender.hpp"

#include <algorithm>

namespace ridgeline::core {

UnslottedSender::Outcome UnslottedSender::send_frame(LocalTimeUs now_us,
                                                     std::span<const std::uint8_t> payload,
                                                     std::uint8_t power_index,
                                                     int max_deferral_count) {
  const std::optional<UnslottedFrame> frame =
      link_.send_unslotted(now_us, payload, attempt_count_ < max_deferral_count, power_index);
  attempt_count_ = std::min(attempt_count_ + 1, max_deferral_count);
  retry_us_ = (frame ? frame->start_us : now_us) + link_.draw_deferral_us();
  if (frame && frame->is_conditional) {
    pending_ = {frame->start_us, payload.size()};
    return Outcome::pending;
  }
  return frame ? Outcome::sent : Outcome::deferred;
}

std::optional<std::size_t> UnslottedSender::take_result(LocalTimeUs start_us, bool is_sent) {
  if (!pending_ || pending_->start_us != start_us) {
    return std::nullopt;
  }
  const std::size_t payload_bytes = pending_->payload_bytes;
  pending_.reset();
  if (!is_sent) {
    link_.refund_unslotted(payload_bytes);
  }
  return payload_bytes;
}

}  // namespace ridgeline::core
