#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "protocol/wire/frame_link.hpp"

namespace ridgeline::core {

/// Sends one exchange's frames outside the slots. A frame waits for an idle channel a bounded
/// number of times, and is then sent regardless.
class UnslottedSender {
 public:
  static constexpr int default_deferral_count = 12;
  /// `pending` is a conditional frame, whose outcome `take_result` returns.
  enum class Outcome : std::uint8_t { sent, deferred, pending };

  explicit UnslottedSender(FrameLink& link) : link_(link) {}

  /// Makes one attempt, and sets the retry time.
  Outcome send_frame(LocalTimeUs now_us, std::span<const std::uint8_t> payload,
                     std::uint8_t power_index = 0, int max_deferral_count = default_deferral_count);
  /// Returns the payload size of the pending frame, if it has `start_us`. Refunds its airtime if it
  /// was dropped.
  std::optional<std::size_t> take_result(LocalTimeUs start_us, bool is_sent);
  /// Call before a new attempt. A frame without a result stays charged.
  void forget_pending_frame() { pending_.reset(); }

  /// Returns the number of attempts since `reset_attempts`, which saturates.
  [[nodiscard]] int get_attempt_count() const { return attempt_count_; }
  /// Call when a frame has been sent or given up.
  void reset_attempts() { attempt_count_ = 0; }
  /// Returns the earliest time of the next attempt.
  [[nodiscard]] LocalTimeUs get_retry_time_us() const { return retry_us_; }
  void set_retry_time(LocalTimeUs time_us) { retry_us_ = time_us; }

 private:
  struct PendingFrame {
    LocalTimeUs start_us = 0;
    std::size_t payload_bytes = 0;
  };

  FrameLink& link_;
  std::optional<PendingFrame> pending_;
  int attempt_count_ = 0;
  LocalTimeUs retry_us_ = 0;
};

}  // namespace ridgeline::core
