#pragma once

#include <optional>

#include "protocol/backbone.hpp"
#include "protocol/neighborhood.hpp"
#include "protocol/tracking/context.hpp"

namespace ridgeline::core {

/// Finds the sweep slots in which only distant teams send and receive. A frame at low power in
/// such a slot disturbs no sweep, and no sweep disturbs it.
class DistantSlots {
 public:
  DistantSlots(const Context& context, const Backbone& backbone, const Neighborhood& neighborhood)
      : context_(context), backbone_(backbone), neighborhood_(neighborhood) {}

  /// Finds the slots of `cycle` for frames at `power_index`. A cycle without this call has none,
  /// and neither has one in which the radio's backbone differs from that of its strongest relay.
  void plan_cycle(Cycle cycle, std::uint8_t power_index);
  /// Returns the next slot of `cycle` after `after_us`. It spans adjacent sweep slots, up to the
  /// length of the largest frame.
  [[nodiscard]] std::optional<Slot> find_next_slot(Cycle cycle, IncidentTimeUs after_us) const;

 private:
  const Context& context_;
  const Backbone& backbone_;
  const Neighborhood& neighborhood_;
  Cycle cycle_ = never;
  SweepSize size_;
  /// Bit `k` is set if a sender or a receiver of stage `k` is near.
  std::uint64_t near_stages_ = 0;
};

}  // namespace ridgeline::core
