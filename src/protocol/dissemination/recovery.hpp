#pragma once

#include "protocol/dissemination/witness_table.hpp"
#include "protocol/state/map_view.hpp"

namespace ridgeline::core {

/// Decides when a restarted radio queries its witnesses, and shows last known positions.
class Recovery {
 public:
  Recovery(const Context& context, const SubjectTable& table, MapView& view,
           WitnessTable& witnesses)
      : context_(context), table_(table), view_(view), witnesses_(witnesses) {}

  /// The clock has been set or has stepped, or a pause has ended.
  void restart_timers(LocalTimeUs now_us);
  void start_cycle(Cycle cycle, LocalTimeUs now_us);
  /// Call once per second.
  void update_view(LocalTimeUs now_us);
  [[nodiscard]] bool is_complete() const { return is_complete_; }

 private:
  /// True if the subject's track is from before the boot, and is not shown.
  [[nodiscard]] bool is_withheld(RadioId subject) const;

  const Context& context_;
  const SubjectTable& table_;
  MapView& view_;
  WitnessTable& witnesses_;
  LocalTimeUs query_us_ = no_timeout;
  LocalTimeUs release_us_ = no_timeout;
  bool is_repeat_due_ = false;
  /// The witnesses have answered for all subjects, and all held tracks are shown.
  bool is_complete_ = false;
};

}  // namespace ridgeline::core
