#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/wire/message.hpp"

namespace ridgeline::core {

/// The interval in which all radios gossip instead of following the sweep plan. Any radio can
/// extend it, and every digest carries its remaining *epochs*. All radios so return to the sweeps
/// in the same cycle. The remaining epochs also select the congestion level, which so is the same
/// everywhere and falls by itself.
class GossipMode {
 public:
  static constexpr int epoch_cycles = 4;
  static constexpr int epochs_per_level = 3;
  static constexpr int max_level = max_gossip_epochs / epochs_per_level - 1;

  [[nodiscard]] bool is_active(Cycle cycle) const {
    return cycle >= begin_cycle_ && cycle < end_cycle_;
  }
  /// Returns the number of epochs, including that of `cycle`, until the interval ends.
  [[nodiscard]] std::uint8_t count_epochs(Cycle cycle) const {
    return static_cast<std::uint8_t>(
        std::clamp<int>(end_cycle_ / epoch_cycles - cycle / epoch_cycles, 0, max_gossip_epochs));
  }
  /// Returns the congestion level; see `ReportInput::congestion_level`.
  [[nodiscard]] int get_level(Cycle cycle) const { return convert_to_level(count_epochs(cycle)); }
  static constexpr int convert_to_level(int epoch_count) {
    return std::max(0, epoch_count - 1) / epochs_per_level;
  }

  /// Extends the interval to `epoch_count` epochs from that of `cycle`. A new interval begins with
  /// the next cycle, so that the sweeps of `cycle` can announce it.
  void merge_epochs(Cycle cycle, int epoch_count) {
    if (epoch_count > 0) {
      begin_cycle_ = cycle < end_cycle_ ? begin_cycle_ : cycle + 1;
      end_cycle_ = std::max(end_cycle_, (cycle / epoch_cycles + epoch_count) * epoch_cycles);
    }
  }
  /// Extends the interval so that it holds `level` as long as possible.
  void request_level(Cycle cycle, int level) {
    merge_epochs(cycle, (std::min(level, max_level) + 1) * epochs_per_level);
  }
  /// Begins or extends the interval in `cycle` itself.
  void begin_now(Cycle cycle) {
    request_level(cycle, 0);
    begin_cycle_ = std::min(begin_cycle_, cycle);
  }

 private:
  Cycle begin_cycle_ = never;
  Cycle end_cycle_ = never;
};

}  // namespace ridgeline::core
