#pragma once

#include <algorithm>

#include "protocol/reconciliation/delays.hpp"

namespace ridgeline::core {

/// Times the unslotted summaries, like the Trickle algorithm (RFC 6206): the interval doubles after
/// each change, and equal summaries of neighbors suppress the own one. At the longest interval they
/// only postpone it, so that the one radio with a link to another group gets its turn.
class SummaryTimer {
 public:
  explicit SummaryTimer(const Context& context) : context_(context) {}

  [[nodiscard]] LocalTimeUs get_due_us() const { return due_us_; }
  [[nodiscard]] bool is_change_recent() const { return interval_us_ < max_interval_us; }

  void restart(LocalTimeUs now_us) {
    interval_us_ = min_interval_us;
    equal_count_ = 0;
    due_us_ =
        std::min(due_us_, std::max(now_us, quiet_until_us_) + draw_contention_delay_us(context_));
  }
  /// Call when the summary has been sent, or is not needed.
  void start_next_interval(LocalTimeUs now_us) {
    interval_us_ = std::min(2 * interval_us_, max_interval_us);
    equal_count_ = 0;
    due_us_ = now_us + context_.draw_delay_us(interval_us_);
  }
  void record_summary(LocalTimeUs now_us, std::int64_t airtime_us, bool is_equal) {
    quiet_until_us_ = now_us + spacing * airtime_us;
    if (!is_change_recent()) {
      due_us_ += due_us_ == no_timeout ? 0 : spacing * airtime_us;
    } else if (!is_equal || ++equal_count_ < max_equal_count) {
      due_us_ = std::max(due_us_, quiet_until_us_ + draw_contention_delay_us(context_));
    } else {
      start_next_interval(now_us);
    }
  }

 private:
  static constexpr LocalTimeUs min_interval_us = microseconds_per_second;
  static constexpr LocalTimeUs max_interval_us = 16 * microseconds_per_second;
  static constexpr int max_equal_count = 2;
  /// Each summary postpones the others by this many airtimes, which bounds their share of a
  /// channel.
  static constexpr int spacing = 60;

  const Context& context_;
  LocalTimeUs due_us_ = no_timeout;
  LocalTimeUs interval_us_ = max_interval_us;
  LocalTimeUs quiet_until_us_ = 0;
  int equal_count_ = 0;
};

}  // namespace ridgeline::core
