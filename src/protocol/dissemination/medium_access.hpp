#pragma once

#include <optional>
#include <vector>

#include "protocol/dissemination/neighbor_table.hpp"
#include "protocol/state/subject_table.hpp"

namespace ridgeline::core {

/// Divides the relay phase into equal slots. Each goes to the relay with the highest hash of slot
/// and radio number among its *rivals*: the relays whose frames could collide with its own. Radios
/// need not agree: an unknown rival collides only in the slots that both win. The relays with
/// the next hashes have the next turns, if they can sense those before them.
class MediumAccess {
 public:
  MediumAccess(const Context& context, const SubjectTable& table, const NeighborTable& neighbors);

  /// Lists the rivals, and moves to the first slot that this radio wins in `cycle`.
  void plan_cycle(Cycle cycle);
  /// Moves to the next slot that this radio wins.
  void advance_slot();
  /// Returns the current slot, joined with the next one if the radio wins both.
  [[nodiscard]] std::optional<Slot> find_slot() const;
  /// True if the radio has the first turn in the current slot or a later one.
  [[nodiscard]] bool has_first_turn() const;
  /// Returns `turn` of the first slot from `index` on whose winner this radio can sense.
  [[nodiscard]] std::optional<Slot> find_turn(Cycle cycle, int index, int turn) const;
  /// True if no relay may use the slot, or the channel is idle.
  [[nodiscard]] bool has_spare_time(const Slot& slot) const;
  /// Returns `turn` of a slot that no relay may use, and that leaves another one for a reply.
  [[nodiscard]] std::optional<Slot> draw_reserved_slot(Cycle cycle, int turn) const;
  /// Returns the number of slots that start within `duration_us` of the first.
  [[nodiscard]] int count_slots(std::int64_t duration_us) const;
  [[nodiscard]] int get_slot_count() const { return slot_count_; }
  /// True if a relay here wins too few slots to send in most cycles.
  [[nodiscard]] bool is_crowded() const;

 private:
  [[nodiscard]] int get_relay_slot_count() const;
  [[nodiscard]] std::uint64_t get_priority(Cycle cycle, int index, RadioId radio) const;
  [[nodiscard]] bool is_adjacent(RadioId radio) const;
  [[nodiscard]] bool has_hidden_winner(Cycle cycle, int index) const;
  [[nodiscard]] std::uint32_t get_distance_to_cm(RadioId radio) const;
  [[nodiscard]] std::uint32_t estimate_range_cm() const;
  [[nodiscard]] std::optional<int> find_own_turn(int index) const;

  const Context& context_;
  const SubjectTable& table_;
  const NeighborTable& neighbors_;
  int slot_ticks_;
  int slot_count_;
  int slot_index_;
  Cycle cycle_ = 0;
  InlineList<RadioId, 128> rivals_;
};

}  // namespace ridgeline::core
