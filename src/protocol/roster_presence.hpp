#pragma once

#include "protocol/state/map_view.hpp"
#include "protocol/state/subject_table.hpp"
#include "protocol/tracking/context.hpp"

namespace ridgeline::core {

/// Detects a large roster of which only as many radios run as a small one has.
class RosterPresence {
 public:
  RosterPresence(const Context& context, const SubjectTable& table, const MapView& view)
      : context_(context), table_(table), view_(view) {}

  void start_cycle();
  /// False for the first round after a boot. A subject counts from its first report on, so a
  /// blackout does not make it true.
  [[nodiscard]] bool is_mostly_absent() const {
    return !has_many_subjects_ && cycle_count_ > context_.schedule.get_shard_count() + 2;
  }

 private:
  const Context& context_;
  const SubjectTable& table_;
  const MapView& view_;
  bool has_many_subjects_ = false;
  int cycle_count_ = 0;
};

}  // namespace ridgeline::core
