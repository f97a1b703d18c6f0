#pragma once

#include <array>

#include "protocol/platform/budget_guard.hpp"
#include "protocol/reconciliation/delays.hpp"

namespace ridgeline::core {

/// Judges whether a restarted radio has a neighbor from which it can expect an answer.
class ContactMonitor {
 public:
  explicit ContactMonitor(const Context& context) : context_(context) {}

  /// Call for each frame over a strong link that shows that its sender has a verified clock.
  void record_frame(LocalTimeUs now_us) {
    contact_us_ = is_recent(frame_times_us_[0], now_us) ? contact_us_ : now_us;
    frame_times_us_ = {now_us, frame_times_us_[0], frame_times_us_[1]};
  }
  /// Call for each frame that arrives in its owner's slot.
  void record_report() { report_count_ += 1; }
  /// Call once a second.
  void record_neighbor_count(int count) {
    report_count_ -= report_count_ / reception_filter_s;
    expected_count_ +=
        static_cast<float>(count) / static_cast<float>(context_.schedule.get_round_s()) -
        expected_count_ / reception_filter_s;
  }
  /// `unanswered_count` is the number of queries since the last answer.
  [[nodiscard]] bool has_neighbor(LocalTimeUs now_us, int unanswered_count,
                                  bool is_storage_recent) const {
    // A neighbor with scarce airtime skips most of its slots.
    if (has_scarce_airtime(context_.provisioning)) {
      return is_recent(frame_times_us_[0], now_us);
    }
    return is_recent(frame_times_us_.back(), now_us) && contact_us_ < now_us - min_contact_us &&
           (report_count_ + prior_count >=
                (expected_count_ + prior_count) *
                    (is_storage_recent ? min_recent_share : min_reception_share) ||
            unanswered_count < max_unanswered_count);
  }

 private:
  /// A neighbor has sent three frames within these rounds, and has been in range for this time.
  static constexpr int contact_round_count = 4;
  static constexpr LocalTimeUs min_contact_us = 30 * microseconds_per_second;
  /// Below the first share, so many queries without an answer show that no link is usable. Recent
  /// storage is rarely outdated, so the second share applies to it.
  static constexpr float min_reception_share = 0.35F;
  static constexpr float min_recent_share = 0.55F;
  static constexpr int max_unanswered_count = 8;
  static constexpr float reception_filter_s = 100;
  /// A few lost reports of one neighbor are no evidence.
  static constexpr float prior_count = 1;

  [[nodiscard]] bool is_recent(LocalTimeUs time_us, LocalTimeUs now_us) const {
    return time_us > now_us - contact_round_count * get_round_us(context_);
  }

  const Context& context_;
  /// The times of the last frames, newest first.
  std::array<LocalTimeUs, 3> frame_times_us_{-no_timeout, -no_timeout, -no_timeout};
  /// The first frame after a time without any.
  LocalTimeUs contact_us_ = 0;
  /// Decaying counts of the reports that have arrived, and of those that the neighbors have sent.
  float report_count_ = 0;
  float expected_count_ = 0;
};

}  // namespace ridgeline::core
