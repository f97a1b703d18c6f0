#pragma once

#include "protocol/tracking/context.hpp"

namespace ridgeline::core {

/// Only the user's request causes an unslotted frame sooner than this, which gives a simulator its
/// lookahead.
inline constexpr LocalTimeUs min_reply_delay_us = 250'000;

inline LocalTimeUs get_round_us(const Context& context) {
  return context.schedule.get_round_s() * microseconds_per_second;
}

/// Returns the delay of a frame that any of several neighbors can send.
inline LocalTimeUs draw_contention_delay_us(const Context& context) {
  constexpr float window_us = 1'500'000;
  return min_reply_delay_us + static_cast<LocalTimeUs>(context.draw_response_share() * window_us);
}

}  // namespace ridgeline::core
