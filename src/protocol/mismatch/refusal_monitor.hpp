#pragma once

#include <algorithm>
#include <utility>

namespace ridgeline::core {

/// Tells whether a radio refuses more frames than corruption explains, by two CUSUM tests. If 1% of
/// the frames are corrupted, each has a false positive in fewer than one of 10^12 frames.
class RefusalMonitor {
 public:
  void record_frame(bool is_authentic) {
    frame_count_ += is_authentic ? 1 : 0;
    const int fast_step = is_degraded() ? degraded_fast_weight : fast_weight;
    const int slow_step = is_degraded() ? degraded_slow_weight : slow_weight;
    fast_score_ =
        std::clamp(fast_score_ + (is_authentic ? -fast_weight : fast_step), 0, fast_threshold);
    slow_score_ = std::clamp(slow_score_ + (is_authentic ? -1 : slow_step), 0, slow_threshold);
    has_excess_ = has_excess_ || fast_score_ == fast_threshold || slow_score_ == slow_threshold;
  }
  /// Call once a second.
  void update_rates() {
    const auto rate = static_cast<float>(std::exchange(frame_count_, 0));
    duration_s_ = std::min(duration_s_ + 1, usual_window_s);
    recent_rate_ += (rate - recent_rate_) / std::min(duration_s_, recent_window_s);
    usual_rate_ += (rate - usual_rate_) / (is_degraded() ? usual_window_s : duration_s_);
  }
  [[nodiscard]] bool has_excess() const { return has_excess_; }
  /// The scores stay, so that the next refusal is an excess again if the cause persists.
  void clear_excess() { has_excess_ = false; }

 private:
  /// The scores rise if more than 50% and 2.5% of the frames are refused.
  static constexpr int fast_weight = 3;
  static constexpr int fast_threshold = 6 * fast_weight;
  static constexpr int slow_weight = 39;
  static constexpr int slow_threshold = 18 * slow_weight;
  /// While reception is degraded, the limits are 75% and 20%.
  static constexpr int degraded_fast_weight = 1;
  static constexpr int degraded_slow_weight = 4;
  static constexpr float recent_window_s = 16;
  static constexpr float usual_window_s = 1024;

  /// A channel that loses most frames also corrupts more of those that it delivers.
  [[nodiscard]] bool is_degraded() const { return 2 * recent_rate_ < usual_rate_; }

  /// The head start lets a radio that authenticates nothing decide after four frames.
  int fast_score_ = 2 * fast_weight;
  int slow_score_ = 0;
  bool has_excess_ = false;
  /// Authentic frames in this second, and their moving averages.
  int frame_count_ = 0;
  float recent_rate_ = 0;
  float usual_rate_ = 0;
  float duration_s_ = 0;
};

}  // namespace ridgeline::core
