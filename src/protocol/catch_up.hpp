#pragma once

#include <cstdint>
#include <vector>

#include "protocol/node_state.hpp"

namespace ridgeline::core {

/// Takes a radio from its boot to a complete map. It first waits for new reports, then asks its
/// neighbors for the last known positions of the silent subjects, and shows each of those once
/// `LastKnownEvidence` allows it.
class CatchUp {
 public:
  explicit CatchUp(NodeState& state) : state_(state), countdowns_(state.table.get_size()) {}

  /// The clock has been set or has stepped, or a pause has ended.
  void restart_timers(LocalTimeUs now_us);
  void start_cycle(LocalTimeUs now_us);
  /// Call once per second while the clock has a time.
  void update_view(LocalTimeUs now_us);

  /// True if the radio's requests should ask for any newer track of the subject.
  [[nodiscard]] bool needs_last_known(RadioId subject) const;
  /// A new step or anchor of the subject has been merged.
  void record_news(RadioId subject);
  /// A relay's need shows that it holds the subject's track of `time_s`.
  void record_offer(RadioId subject, IncidentTimeS time_s);

 private:
  /// What remains to do for a subject after the catch-up.
  struct Countdowns {
    /// The cycles in which the radio asks for a newer last known position than it shows.
    std::uint8_t query_cycles = 0;
    /// For a first track, the cycles in which the neighbors can state a newer one.
    std::uint8_t delay_cycles = 0;
  };

  void update_countdowns();
  /// True while the radio lacks subjects, and first tracks or steps of those keep arriving.
  bool is_expecting_tracks(LocalTimeUs now_us);
  /// Shows the withheld tracks that have their evidence. Returns true if none is left.
  bool release_tracks();

  NodeState& state_;
  std::vector<Countdowns> countdowns_;
  LocalTimeUs start_us_ = 0;
  /// The number of subjects without a track, and the time of the last news about one.
  int missing_count_ = 0;
  IncidentTimeS progress_time_s_ = no_time;
  bool has_countdowns_ = false;
  bool is_complete_ = false;
};

}  // namespace ridgeline::core
