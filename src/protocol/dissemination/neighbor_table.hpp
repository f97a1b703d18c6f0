#pragma once

#include <cstdint>
#include <vector>

#include "protocol/schedule.hpp"
#include "protocol/wire/token_message.hpp"

namespace ridgeline::core {

/// What a radio has heard from one other radio.
struct NeighborEntry {
  Cycle uplink_cycle = never;
  /// The last cycle with a walk frame from it.
  Cycle walk_cycle = never;
  Cycle visit_cycle = never;
  RadioId leader = 0;
  std::uint8_t depth = 0;
  bool is_open = false;
  /// The smoothed signal strength above the sensitivity, at full power.
  std::int8_t margin_db = 0;
  Role role = Role::listener;
  std::uint8_t coverage = max_coverage;
  std::uint8_t offer = 0;
};

/// Link evidence. It needs no frames of its own, and each fact expires unless it is heard again.
class NeighborTable {
 public:
  NeighborTable(std::size_t radio_count, int shard_count);

  void start_cycle(Cycle cycle) { cycle_ = cycle; }
  void record_uplink(RadioId sender, float margin_db, const TokenUplink& uplink);
  void record_walk_frame(RadioId sender, float margin_db, const FrameHeader& header);

  const NeighborEntry& operator[](RadioId radio) const { return entries_[radio]; }
  [[nodiscard]] RadioId get_size() const { return static_cast<RadioId>(entries_.size()); }
  /// True if the radio's last scheduled uplink, or a later frame, was heard.
  [[nodiscard]] bool is_neighbor(RadioId radio) const;
  /// True for a relay or standby that was heard in a recent walk.
  [[nodiscard]] bool is_member(RadioId radio) const;
  /// Returns the value for `TokenUplink::coverage`.
  [[nodiscard]] std::uint8_t count_coverage() const;
  /// Returns the number of neighbors that state `coverage` in an uplink after `since_cycle`.
  [[nodiscard]] int count_neighbors(std::uint8_t coverage, Cycle since_cycle) const;
  /// Returns the last cycle in which a radio was first heard as a relay.
  [[nodiscard]] Cycle get_join_cycle() const { return join_cycle_; }
  /// Returns the last cycle in which a relay was first heard in another role.
  [[nodiscard]] Cycle get_leave_cycle() const { return leave_cycle_; }

 private:
  void record_margin(NeighborEntry& entry, float margin_db) const;

  std::vector<NeighborEntry> entries_;
  int shard_count_;
  Cycle cycle_ = 0;
  Cycle join_cycle_ = never;
  Cycle leave_cycle_ = never;
};

}  // namespace ridgeline::core
