#include "daemon/cot_drain_policy.hpp"

#include <algorithm>

namespace ridgeline {
namespace {

/// At every period, probes are then at least as frequent as regular drains.
constexpr std::chrono::milliseconds min_probe_interval{4500};
constexpr std::chrono::seconds max_probe_retry_delay = std::chrono::hours(1);
/// Probes for about an hour, which spans the window of a limit on connections.
constexpr int max_probe_count = 768;

}  // namespace

void CotDrainPolicy::record_probe_start(TimePoint time) {
  next_probe_time_ = time + min_probe_interval;
}

void CotDrainPolicy::record_probe_failure(TimePoint time) {
  prompt_close_count_ = 0;
  next_probe_time_ = time + probe_retry_delay_;
  probe_retry_delay_ = std::min(4 * probe_retry_delay_, max_probe_retry_delay);
}

void CotDrainPolicy::record_stream_failure(bool follows_drain) {
  if (follows_drain) {
    required_close_count_ =
        std::clamp(prompt_close_count_ + 1, required_close_count_, max_probe_count);
  }
  prompt_close_count_ = 0;
}

}  // namespace ridgeline
