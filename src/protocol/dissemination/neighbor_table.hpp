#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/context.hpp"

namespace ridgeline::core {

/// What a radio has heard from one other radio at full power.
struct NeighborEntry {
  /// `never` once the entry has expired.
  Cycle heard_cycle = never;
  /// The smoothed signal strength above the sensitivity.
  std::int8_t margin_db = 0;
  /// See `FloodUplink::is_dependent`.
  bool is_dependent = false;
};

/// Link evidence. It needs no frames of its own, and each entry expires unless it is heard again.
class NeighborTable {
 public:
  explicit NeighborTable(const Context& context)
      : context_(context), entries_(context.provisioning.radio_count) {}

  void start_cycle(Cycle cycle);
  void record_sender(RadioId sender, float margin_db);
  void record_dependence(RadioId sender, bool is_dependent) {
    entries_[sender].is_dependent = is_dependent;
  }

  const NeighborEntry& operator[](RadioId radio) const { return entries_[radio]; }
  [[nodiscard]] Cycle get_heard_cycle() const { return heard_cycle_; }
  /// True if the radio is so close that it has nearly the same links.
  [[nodiscard]] bool is_near(RadioId radio) const;
  /// Returns this radio's position in an order that its near neighbors compute too.
  [[nodiscard]] int get_rank() const { return rank_; }
  [[nodiscard]] int get_near_count() const { return near_count_; }
  [[nodiscard]] bool has_dependents() const;
  [[nodiscard]] std::optional<RadioId> draw_near_neighbor() const;
  /// Returns the lowest power that reaches the near neighbors.
  [[nodiscard]] std::uint8_t get_local_power_index() const;

 private:
  const Context& context_;
  std::vector<NeighborEntry> entries_;
  Cycle cycle_ = 0;
  Cycle heard_cycle_ = never;
  int rank_ = 0;
  int near_count_ = 0;
};

}  // namespace ridgeline::core
