#pragma once

#include <cstdint>
#include <span>

#include "protocol/wire/frame_link.hpp"

namespace ridgeline::core {

/// Tells radios that were off during a time correction that their stored tracks are older than
/// their times state. One radio per neighborhood repeats the correction, in a frame without a slot.
class CorrectionExchange {
 public:
  static constexpr std::size_t nonce_bytes = 8;
  static constexpr std::size_t body_bytes = 4;
  static constexpr std::size_t frame_bytes = nonce_bytes + body_bytes + tag_bytes;

  CorrectionExchange(const Context& context, GnssClock& clock, FrameLink& link)
      : context_(context), clock_(clock), link_(link) {}

  /// Call once a second.
  void update_timer(LocalTimeUs now_us);
  [[nodiscard]] LocalTimeUs get_next_timeout() const { return send_us_; }
  void handle_timeout(LocalTimeUs now_us);
  /// Returns true if `payload` is an authentic correction frame. A replay is as true as the
  /// original.
  bool receive_frame(LocalTimeUs now_us, std::span<const std::uint8_t> payload);

 private:
  void restart_timer(LocalTimeUs now_us);

  const Context& context_;
  GnssClock& clock_;
  FrameLink& link_;
  LocalTimeUs send_us_ = no_timeout;
};

}  // namespace ridgeline::core
