#pragma once

#include <chrono>

namespace ridgeline {

/// Decides when a Cursor on Target server that answers no pings gets probes and regular drains.
/// One failure does not tell a restart from a limit on connections, so probes repeat the load that
/// preceded it. A refused probe interrupts no view, unlike a refusal after a drain.
class CotDrainPolicy {
 public:
  using TimePoint = std::chrono::steady_clock::time_point;

  void record_probe_start(TimePoint time);
  /// Call when the server has promptly closed a probe or a drained stream.
  void record_prompt_close() { ++prompt_close_count_; }
  /// Call when the server has refused a probe, or may have closed the stream because of one.
  void record_probe_failure(TimePoint time);
  /// `follows_drain` is true if the stream replaced a drained one, and carried no view.
  void record_stream_failure(bool follows_drain);

  [[nodiscard]] bool is_drain_safe() const { return prompt_close_count_ >= required_close_count_; }
  [[nodiscard]] bool is_probe_due(TimePoint time) const {
    return !is_drain_safe() && time >= next_probe_time_;
  }

 private:
  /// Since the last failure.
  int prompt_close_count_ = 0;
  int required_close_count_ = 1;
  std::chrono::seconds probe_retry_delay_{60};
  TimePoint next_probe_time_;
};

}  // namespace ridgeline
