#include "protocol/dissemination/neighbor_table.hpp"

#include <algorithm>
#include <cmath>

namespace ridgeline::core {

NeighborTable::NeighborTable(std::size_t radio_count, int shard_count)
    : entries_(radio_count), shard_count_(shard_count) {}

void NeighborTable::record_margin(NeighborEntry& entry, float margin_db) const {
  const bool is_known = std::max(entry.uplink_cycle, entry.walk_cycle) >= cycle_ - shard_count_;
  const float mean_db = is_known ? (static_cast<float>(entry.margin_db) + margin_db) / 2 : margin_db;
  entry.margin_db = static_cast<std::int8_t>(std::lround(std::fmax(-20.0F, std::fmin(mean_db, 120.0F))));
}

void NeighborTable::record_uplink(RadioId sender, float margin_db, const TokenUplink& uplink) {
  NeighborEntry& entry = entries_[sender];
  record_margin(entry, margin_db);
  entry.uplink_cycle = cycle_;
  entry.coverage = uplink.coverage;
  entry.offer = uplink.offer;
}

void NeighborTable::record_walk_frame(RadioId sender, float margin_db, const FrameHeader& header) {
  NeighborEntry& entry = entries_[sender];
  record_margin(entry, margin_db);
  const Role role = header.role;
  entry.leader = header.leader;
  if ((role == Role::relay) != (entry.role == Role::relay)) {
    (role == Role::relay ? join_cycle_ : leave_cycle_) = cycle_;
  }
  entry.walk_cycle = cycle_;
  entry.role = role;
}

bool NeighborTable::is_neighbor(RadioId radio) const {
  return std::max(entries_[radio].uplink_cycle, entries_[radio].walk_cycle) > cycle_ - shard_count_;
}

bool NeighborTable::is_member(RadioId radio) const {
  const NeighborEntry& entry = entries_[radio];
  return entry.role != Role::listener && entry.walk_cycle >= cycle_ - O(mt, 3);
}

std::uint8_t NeighborTable::count_coverage() const {
  const auto count = std::ranges::count_if(entries_, [&](const NeighborEntry& entry) {
    return entry.role == Role::relay && entry.walk_cycle >= cycle_ - O(ct, 2);
  });
  return static_cast<std::uint8_t>(std::min<std::ptrdiff_t>(count, max_coverage));
}

int NeighborTable::count_neighbors(std::uint8_t coverage, Cycle since_cycle) const {
  return static_cast<int>(std::ranges::count_if(entries_, [&](const NeighborEntry& entry) {
    return entry.coverage == coverage && entry.uplink_cycle > since_cycle;
  }));
}

}  // namespace ridgeline::core
