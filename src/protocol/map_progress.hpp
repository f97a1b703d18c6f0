#pragma once

#include <cstdint>
#include <vector>

#include "protocol/context.hpp"
#include "protocol/map_view.hpp"
#include "protocol/subject_table.hpp"

namespace ridgeline::core {

/// Tracks the *missing* subjects of a large roster: those that have not been live since the boot.
/// The set only shrinks, so a neighbor's gap level is still an upper bound one round later.
class MapProgress {
 public:
  MapProgress(const Context& context, const SubjectTable& table, const MapView& view);

  /// Call once per cycle, after the relay phase.
  void update(Cycle cycle);
  [[nodiscard]] bool is_missing(RadioId subject) const {
    return gap_level_ > 0 && !was_live_[subject];
  }
  /// See `NeighborStatus::gap_level`. It stays 0 once no reporting subject is missing.
  [[nodiscard]] std::uint8_t get_gap_level() const { return gap_level_; }

 private:
  const Context& context_;
  const SubjectTable& table_;
  const MapView& view_;
  std::vector<bool> was_live_;
  std::uint8_t gap_level_;
  int cycle_count_ = 0;
};

}  // namespace ridgeline::core
