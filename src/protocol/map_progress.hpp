#pragma once

#include <cstdint>
#include <vector>

#include "protocol/state/map_view.hpp"
#include "protocol/state/subject_table.hpp"
#include "protocol/tracking/context.hpp"

namespace ridgeline::core {

/// Tracks the *missing* subjects of a large roster: those that have not been live since the boot.
/// The set only shrinks, so a neighbor's gap level is still an upper bound one round later.
class MapProgress {
 public:
  MapProgress(const Context& context, const SubjectTable& table, const MapView& view);

  /// Call once per cycle, after the relay phase. In a general start, steps arrive late.
  void update(Cycle cycle, bool is_general_start);
  [[nodiscard]] bool is_missing(RadioId subject) const {
    return gap_level_ > 0 && !was_live_[subject];
  }
  /// True if the subject has had no step for so long that it is probably absent.
  [[nodiscard]] bool is_absent(RadioId subject) const {
    return !counts_silent_ && !is_reporting(subject);
  }
  /// See `NeighborStatus::gap_level`. It stays 0 once no reporting subject is missing.
  [[nodiscard]] std::uint8_t get_gap_level() const { return gap_level_; }

 private:
  [[nodiscard]] bool is_reporting(RadioId subject) const {
    return table_[subject].log_time_s >= oldest_report_s_;
  }

  const Context& context_;
  const SubjectTable& table_;
  const MapView& view_;
  std::vector<bool> was_live_;
  std::uint8_t gap_level_;
  int cycle_count_ = 0;
  IncidentTimeS oldest_report_s_ = 0;
  bool counts_silent_ = true;
};

}  // namespace ridgeline::core
