#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "protocol/wire/flood_message.hpp"

namespace ridgeline::core {

/// What a radio has heard from one other radio.
struct NeighborEntry {
  Cycle heard_cycle = never;
  Cycle uplink_cycle = never;
  /// The smoothed signal strength above the sensitivity.
  float margin_db = 0;
  std::uint8_t coverage = max_coverage;
  std::uint8_t offer = 0;
  bool is_relay = false;
  bool is_recovering = false;
};

/// What a radio has heard from an adjacent relay, in addition.
struct AdjacentRelay {
  RadioId radio = 0;
  Cycle first_cycle = never;
  Cycle frame_cycle = never;
  /// At its last frame, it lacked this many more reports of one past cycle than this radio did.
  int deficit = 0;
  /// For this many cycles, each round has had a positive deficit. It reveals one missing subject.
  int deficit_cycles = 0;
  Cycle last_deficit_cycle = never;
  bool has_backlog = false;
  std::optional<RelayLinks> links = std::nullopt;
};

/// Who depends on this radio's frames.
struct Audience {
  LabelSet relay_labels = 0;
  /// The listeners that hear two relays, plus six times those that hear one: at 15% loss, that is
  /// the ratio of their missed reports.
  int listener_weight = 0;
};

/// Link evidence. It needs no frames of its own, and each fact expires unless it is heard again.
class NeighborTable {
 public:
  explicit NeighborTable(const Schedule& schedule);

  void start_cycle(Cycle cycle);
  void record_uplink(RadioId sender, float margin_db, const FloodUplink& uplink);
  /// Call with the share of the cycle that each received frame of the relay phase has taken.
  void record_airtime(float cycle_share) { cycle_busy_share_ += cycle_share; }
  void record_frame(RadioId sender, float margin_db, const FloodHeader& header, int deficit);

  const NeighborEntry& operator[](RadioId radio) const { return entries_[radio]; }
  [[nodiscard]] std::span<const NeighborEntry> get_entries() const { return entries_; }
  [[nodiscard]] std::span<const AdjacentRelay> get_relays() const { return relays_; }
  [[nodiscard]] LabelSet get_relay_labels() const;
  [[nodiscard]] Audience get_audience() const;
  /// Returns the labels of `relay` and of the relays that it hears.
  [[nodiscard]] LabelSet get_reached_labels(RadioId relay) const;
  /// Returns the number of listeners that have stated `coverage` after `since_cycle`.
  [[nodiscard]] int count_listeners(std::uint8_t coverage, Cycle since_cycle) const;
  /// Returns the smoothed share of the adjacent relays that have ended a cycle with a backlog.
  [[nodiscard]] float get_backlog_share() const { return backlog_share_; }
  /// True if relay frames have lately taken so little time that other frames rarely disturb them.
  [[nodiscard]] bool is_channel_idle() const;
  /// True if a relay that was heard since `since_cycle` has left `get_relays` without resigning.
  [[nodiscard]] bool has_timed_out_relay(Cycle since_cycle) const;
  [[nodiscard]] Cycle get_heard_cycle() const { return heard_cycle_; }
  /// Returns the last cycle in which a neighbor became a relay, or invited one.
  [[nodiscard]] Cycle get_join_cycle() const { return join_cycle_; }
  /// Returns the last cycle in which an adjacent relay resigned.
  [[nodiscard]] Cycle get_leave_cycle() const { return leave_cycle_; }

 private:
  /// Returns null unless the sender is a relay, and there is room for it.
  AdjacentRelay* record_sender(RadioId sender, float margin_db, bool is_relay);

  std::vector<NeighborEntry> entries_;
  /// It never grows beyond its initial capacity.
  std::vector<AdjacentRelay> relays_;
  int shard_count_;
  float backlog_share_ = 0;
  float cycle_busy_share_ = 0;
  float last_busy_share_ = 0;
  Cycle cycle_ = 0;
  Cycle heard_cycle_ = never;
  Cycle join_cycle_ = never;
  Cycle leave_cycle_ = never;
};

}  // namespace ridgeline::core
