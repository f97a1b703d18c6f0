#pragma once

#include <optional>
#include <span>
#include <vector>

#include "protocol/wire/flood_message.hpp"

namespace ridgeline::core {

/// What the sweep frames of one relay and of its backups have stated.
struct RelayEntry {
  RadioId radio = 0;
  float margin_db = 0;
  Cycle first_cycle = never;
  Cycle gather_cycle = never;
  Cycle spread_cycle = never;
  /// The first turn after its last spread frame, and that frame's length.
  int spread_end_turn = 0;
  int spread_turns = 0;
  /// Its last spread frame's header, with the parent and subtree size of its last frame.
  FloodHeader header;
};

/// The relays that a radio hears, itself included.
class RelayTable {
 public:
  RelayTable();

  void start_cycle(Cycle cycle);
  /// `margin_db` is absent for a frame of this radio.
  void record_frame(RadioId sender, std::optional<float> margin_db, const FloodHeader& header,
                    int start_turn, int end_turn);

  [[nodiscard]] std::span<const RelayEntry> get_entries() const { return entries_; }
  [[nodiscard]] const RelayEntry* find_entry(std::optional<RadioId> radio) const;
  /// Returns the first sender in this cycle of the greatest tree.
  [[nodiscard]] const RelayEntry* find_best_spread() const;
  [[nodiscard]] Cycle get_join_cycle() const { return join_cycle_; }
  [[nodiscard]] Cycle get_leave_cycle() const { return leave_cycle_; }

 private:
  /// It never grows beyond its initial capacity.
  std::vector<RelayEntry> entries_;
  Cycle cycle_ = 0;
  Cycle join_cycle_ = never;
  Cycle leave_cycle_ = never;
};

}  // namespace ridgeline::core
