#pragma once

#include <optional>
#include <vector>

#include "protocol/dissemination/neighbor_table.hpp"
#include "protocol/state/subject_table.hpp"

namespace ridgeline::core {

/// Divides the relay phase into equal slots. Each goes to the relay with the highest hash of slot
/// and radio number among its *rivals*: the relays whose frames could collide with its own. Radios
/// need not agree: an unknown rival collides only in the slots that both win.
class MediumAccess {
 public:
  MediumAccess(const Context& context, const SubjectTable& table, const NeighborTable& neighbors);

  /// Lists the rivals, and moves to the first slot that this radio wins in `cycle`.
  void plan_cycle(Cycle cycle);
  /// Moves to the next slot that this radio wins.
  void advance_slot();
  /// Returns the current slot, joined with the next one if the radio wins both.
  [[nodiscard]] std::optional<Slot> find_slot() const;
  /// True if a relay here wins too few slots to send in most cycles.
  [[nodiscard]] bool is_crowded() const;

 private:
  [[nodiscard]] bool wins_slot(int index) const;

  const Context& context_;
  const NeighborTable& neighbors_;
  int slot_ticks_;
  int slot_count_;
  int slot_index_;
  Cycle cycle_ = 0;
  InlineList<RadioId, 128> rivals_;
};

}  // namespace ridgeline::core
