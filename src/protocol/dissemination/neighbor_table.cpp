#include "protocol/dissemination/neighbor_table.hpp"

#include <algorithm>

namespace ridgeline::core {

NeighborTable::NeighborTable(std::size_t radio_count, int shard_count)
    : entries_(radio_count), shard_count_(shard_count) { peers_.reserve(24); }

void NeighborTable::start_cycle(Cycle cycle) {
  cycle_ = cycle;
  std::erase_if(peers_, [&](const Peer& peer) { return entries_[peer.radio].heard_cycle < cycle - O(mt, 3); });
}

Peer* NeighborTable::record_sender(RadioId sender, float margin_db, bool is_relay) {
  NeighborEntry& entry = entries_[sender];
  entry.margin_db += (margin_db - entry.margin_db) * (entry.heard_cycle < cycle_ - 2 * shard_count_ ? 1 : is_relay ? 0.25F : 0.5F);
  entry.heard_cycle = cycle_;
  if (entry.is_relay != is_relay) {
    (is_relay ? join_cycle_ : leave_cycle_) = cycle_;
    entry.is_relay = is_relay;
    std::erase_if(peers_, [&](const Peer& peer) { return peer.radio == sender; });
  }
  if (!is_relay) return nullptr;
  const auto peer = std::ranges::find(peers_, sender, &Peer::radio);
  if (peer != peers_.end()) return &*peer;
  return peers_.size() < peers_.capacity() ? &peers_.emplace_back(Peer{sender, cycle_}) : nullptr;
}

void NeighborTable::record_uplink(RadioId sender, float margin_db, const TokenUplink& uplink) {
  record_sender(sender, margin_db, uplink.is_relay);
  NeighborEntry& entry = entries_[sender];
  entry.uplink_cycle = cycle_;
  entry.coverage = uplink.coverage;
  entry.offer = uplink.offer;
}

void NeighborTable::record_frame(RadioId sender, float margin_db, const FrameHeader& header, int deficit) {
  if (header.invitee) join_cycle_ = cycle_;
  if (Peer* peer = record_sender(sender, margin_db, header.is_relay)) {
    if (header.links) peer->links = header.links, peer->far = header.far;
    if (header.missing_counts.size() > 0) peer->missing_counts = header.missing_counts, peer->count_cycle = cycle_, peer->deficit = deficit;
  }
}

std::uint8_t NeighborTable::count_coverage() const {
  const auto count = std::ranges::count_if(peers_, [&](const Peer& peer) { return is_current(peer.radio); });
  return static_cast<std::uint8_t>(std::min<std::ptrdiff_t>(count, max_coverage));
}

int NeighborTable::count_neighbors(std::uint8_t coverage, Cycle since_cycle) const {
  return static_cast<int>(std::ranges::count_if(entries_, [&](const NeighborEntry& entry) {
    return entry.coverage == coverage && entry.uplink_cycle > since_cycle && !entry.is_relay && entry.margin_db >= O(covm, -9);
  }));
}

}  // namespace ridgeline::core
