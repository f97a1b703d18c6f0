#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "protocol/schedule.hpp"
#include "protocol/wire/token_message.hpp"

namespace ridgeline::core {

struct NeighborEntry {
  Cycle uplink_cycle = never;
  Cycle heard_cycle = never;
  float margin_db = 0;
  std::uint8_t coverage = max_coverage;
  std::uint8_t offer = 0;
  bool is_relay = false;
};

struct Peer {
  RadioId radio = 0;
  Cycle first_cycle = never;
  std::optional<PeerLinks> links;
  InlineList<RadioId, 12> far;
  InlineList<std::uint16_t, 3> missing_counts;
  Cycle count_cycle = never;
  int deficit = 0;
};

class NeighborTable {
 public:
  NeighborTable(std::size_t radio_count, int shard_count);

  void start_cycle(Cycle cycle);
  void record_uplink(RadioId sender, float margin_db, const TokenUplink& uplink);
  void record_frame(RadioId sender, float margin_db, const FrameHeader& header, int deficit);

  const NeighborEntry& operator[](RadioId radio) const { return entries_[radio]; }
  [[nodiscard]] RadioId get_size() const { return static_cast<RadioId>(entries_.size()); }
  std::span<const Peer> get_peers() const { return peers_; }
  bool is_current(RadioId radio) const { return entries_[radio].heard_cycle >= cycle_ - O(ct, 2); }
  [[nodiscard]] std::uint8_t count_coverage() const;
  [[nodiscard]] int count_neighbors(std::uint8_t coverage, Cycle since_cycle) const;
  [[nodiscard]] Cycle get_join_cycle() const { return join_cycle_; }
  [[nodiscard]] Cycle get_leave_cycle() const { return leave_cycle_; }

 private:
  Peer* record_sender(RadioId sender, float margin_db, bool is_relay);

  std::vector<NeighborEntry> entries_;
  std::vector<Peer> peers_;
  int shard_count_;
  Cycle cycle_ = 0;
  Cycle join_cycle_ = never;
  Cycle leave_cycle_ = never;
};

}  // namespace ridgeline::core
