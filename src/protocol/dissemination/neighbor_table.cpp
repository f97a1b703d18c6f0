#include "protocol/dissemination/neighbor_table.hpp"

#include <algorithm>
#include <utility>

namespace ridgeline::core {
namespace {

constexpr std::size_t max_adjacent_count = 24;
/// A relay sends in every cycle, so it is out of range after this many whole cycles of silence.
constexpr int relay_timeout_cycles = 2;
/// The share of a cycle that received frames take on an idle channel.
constexpr float idle_busy_share = 0.03F;
/// The weight of the last cycle in the backlog share.
constexpr float backlog_gain = 0.3F;

}  // namespace

NeighborTable::NeighborTable(const Schedule& schedule)
    : entries_(schedule.get_radio_count()), shard_count_(schedule.get_shard_count()) {
  relays_.reserve(max_adjacent_count);
}

void NeighborTable::start_cycle(Cycle cycle) {
  cycle_ = cycle;
  last_busy_share_ = std::exchange(cycle_busy_share_, 0.0F);
  std::erase_if(relays_, [&](const AdjacentRelay& relay) {
    return entries_[relay.radio].heard_cycle < cycle - relay_timeout_cycles;
  });
  const auto count =
      static_cast<float>(std::ranges::count_if(relays_, &AdjacentRelay::has_backlog));
  backlog_share_ +=
      (count / std::max(1.0F, static_cast<float>(relays_.size())) - backlog_share_) * backlog_gain;
}

AdjacentRelay* NeighborTable::record_sender(RadioId sender, float margin_db, bool is_relay) {
  NeighborEntry& entry = entries_[sender];
  const float weight = is_relay ? 0.25F : 0.5F;
  entry.margin_db = entry.heard_cycle < cycle_ - 2 * shard_count_
                        ? margin_db
                        : entry.margin_db + (margin_db - entry.margin_db) * weight;
  entry.heard_cycle = heard_cycle_ = cycle_;
  if (entry.is_relay != is_relay) {
    entry.is_relay = is_relay;
    (is_relay ? join_cycle_ : leave_cycle_) = cycle_;
    std::erase_if(relays_, [&](const AdjacentRelay& relay) { return relay.radio == sender; });
  }
  if (!is_relay) {
    return nullptr;
  }
  const auto relay = std::ranges::find(relays_, sender, &AdjacentRelay::radio);
  if (relay != relays_.end()) {
    return &*relay;
  }
  return relays_.size() < max_adjacent_count ? &relays_.emplace_back(AdjacentRelay{sender, cycle_})
                                             : nullptr;
}

void NeighborTable::record_uplink(RadioId sender, float margin_db, const FloodUplink& uplink) {
  record_sender(sender, margin_db, uplink.is_relay);
  NeighborEntry& entry = entries_[sender];
  entry.uplink_cycle = cycle_;
  entry.coverage = uplink.coverage;
  entry.offer = uplink.offer;
  entry.is_recovering = uplink.is_recovering;
}

void NeighborTable::record_frame(RadioId sender, float margin_db, const FloodHeader& header,
                                 int deficit) {
  join_cycle_ = header.invitee ? cycle_ : join_cycle_;
  if (AdjacentRelay* relay = record_sender(sender, margin_db, header.is_relay)) {
    relay->frame_cycle = cycle_;
    relay->deficit = deficit;
    relay->has_backlog = header.has_backlog;
    const int elapsed_cycles = cycle_ - relay->last_deficit_cycle;
    if (elapsed_cycles > shard_count_) {
      relay->deficit_cycles = 0;
    } else if (deficit > 0) {
      relay->deficit_cycles += elapsed_cycles;
    }
    relay->last_deficit_cycle = deficit > 0 ? cycle_ : relay->last_deficit_cycle;
    if (header.links) {
      relay->links = header.links;
    }
  }
}

bool NeighborTable::is_channel_idle() const {
  return std::max(last_busy_share_, cycle_busy_share_) < idle_busy_share;
}

bool NeighborTable::has_timed_out_relay(Cycle since_cycle) const {
  return std::ranges::any_of(entries_, [&](const NeighborEntry& entry) {
    return entry.is_relay && entry.heard_cycle >= since_cycle &&
           entry.heard_cycle < cycle_ - relay_timeout_cycles;
  });
}

LabelSet NeighborTable::get_relay_labels() const {
  LabelSet labels = 0;
  for (const AdjacentRelay& relay : relays_) {
    labels |= get_label_bit(relay.radio);
  }
  return labels;
}

Audience NeighborTable::get_audience() const {
  const Cycle since_cycle = cycle_ - shard_count_ - 1;
  return {get_relay_labels(),
          6 * count_listeners(1, since_cycle) + count_listeners(2, since_cycle)};
}

LabelSet NeighborTable::get_reached_labels(RadioId relay) const {
  LabelSet labels = get_label_bit(relay);
  const auto entry = std::ranges::find(relays_, relay, &AdjacentRelay::radio);
  if (entry != relays_.end()) {
    for (const Link& link : entry->links.value_or(RelayLinks{})) {
      labels |= get_label_bit(link.radio);
    }
  }
  return labels;
}

int NeighborTable::count_listeners(std::uint8_t coverage, Cycle since_cycle) const {
  return static_cast<int>(std::ranges::count_if(entries_, [&](const NeighborEntry& entry) {
    return entry.coverage == coverage && entry.uplink_cycle > since_cycle && !entry.is_relay;
  }));
}

}  // namespace ridgeline::core
