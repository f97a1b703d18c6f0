#pragma once

#include "protocol/dissemination/witness_table.hpp"
#include "protocol/state/map_view.hpp"
#include "protocol/state/silence_tracker.hpp"

namespace ridgeline::core {

/// Decides when a restarted radio queries its witnesses, and shows last known positions.
class Recovery {
 public:
  Recovery(const Context& context, const SubjectTable& table, const NeighborTable& neighbors,
           MapView& view, WitnessTable& witnesses)
      : context_(context),
        table_(table),
        neighbors_(neighbors),
        view_(view),
        witnesses_(witnesses),
        silence_(context.schedule, table) {}

  /// The clock has been set or has stepped, or a pause has ended.
  void restart_timers(LocalTimeUs now_us);
  void start_cycle(Cycle cycle, LocalTimeUs now_us);
  /// The neighbor's uplink states that it has received a newer last known position.
  void record_last_known_news(RadioId sender);
  /// Call once per second.
  void update_view(LocalTimeUs now_us);

 private:
  /// After the release, compares the last known positions whenever a subject's silence changes,
  /// and periodically.
  void record_silence_changes(Cycle cycle);
  [[nodiscard]] bool is_heard(const NeighborEntry& neighbor) const;
  /// Returns true for about `querier_count` radios of a neighborhood.
  [[nodiscard]] bool draw_querier() const;
  /// Limits the comparisons after the release by the size of their queries.
  void update_offer_rate();
  /// True if the subject's track is from before the boot, and is not shown.
  [[nodiscard]] bool is_withheld(RadioId subject) const;

  const Context& context_;
  const SubjectTable& table_;
  const NeighborTable& neighbors_;
  MapView& view_;
  WitnessTable& witnesses_;
  SilenceTracker silence_;
  Cycle cycle_ = 0;
  LocalTimeUs query_us_ = no_timeout;
  LocalTimeUs release_us_ = no_timeout;
  bool is_repeat_due_ = false;
  /// After the release, a distant neighbor is to be asked for newer last known positions.
  bool is_comparison_due_ = false;
  /// The witnesses have answered for all subjects, and all held tracks are shown.
  bool is_complete_ = false;
};

}  // namespace ridgeline::core
