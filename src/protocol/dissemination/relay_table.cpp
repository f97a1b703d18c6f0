#include "protocol/dissemination/relay_table.hpp"

#include <algorithm>

namespace ridgeline::core {
namespace {

constexpr std::size_t max_relay_count = 24;
/// A relay sends in every cycle, so it is out of range after this many whole cycles of silence.
constexpr int relay_timeout_cycles = 2;
constexpr float margin_gain = 0.3F;

}  // namespace

RelayTable::RelayTable() { entries_.reserve(max_relay_count); }

void RelayTable::start_cycle(Cycle cycle) {
  cycle_ = cycle;
  std::erase_if(entries_, [&](const RelayEntry& entry) {
    const Cycle heard_cycle = std::max(entry.gather_cycle, entry.spread_cycle);
    return entry.header.is_resigning || heard_cycle < cycle - relay_timeout_cycles ||
           heard_cycle >= cycle;
  });
}

void RelayTable::record_frame(RadioId sender, std::optional<float> margin_db,
                              const FloodHeader& header, int start_turn, int end_turn) {
  const RadioId relay = header.principal.value_or(sender);
  auto entry = std::ranges::find(entries_, relay, &RelayEntry::radio);
  if (entry == entries_.end()) {
    if (entries_.size() == max_relay_count) {
      entries_.erase(std::ranges::min_element(entries_, {}, &RelayEntry::margin_db));
    }
    entry = entries_.insert(entries_.end(), {relay, margin_db.value_or(99), cycle_});
    join_cycle_ = header.principal ? join_cycle_ : cycle_;
  }
  if (margin_db && !header.principal) {
    entry->margin_db += (*margin_db - entry->margin_db) * margin_gain;
  }
  if (header.kind == FrameKind::gather) {
    entry->gather_cycle = cycle_;
    entry->header.parent = header.parent;
    entry->header.subtree_size = header.subtree_size;
    return;
  }
  entry->header = header;
  entry->spread_cycle = cycle_;
  entry->spread_end_turn = end_turn;
  entry->spread_turns = end_turn - start_turn;
  leave_cycle_ = header.is_resigning ? cycle_ : leave_cycle_;
}

const RelayEntry* RelayTable::find_entry(std::optional<RadioId> radio) const {
  const auto entry = std::ranges::find(entries_, radio, &RelayEntry::radio);
  return entry == entries_.end() ? nullptr : &*entry;
}

const RelayEntry* RelayTable::find_best_spread() const {
  const RelayEntry* best = nullptr;
  for (const RelayEntry& entry : entries_) {
    if (entry.spread_cycle == cycle_ &&
        (best == nullptr || std::pair(entry.header.tree, best->spread_end_turn) >
                                std::pair(best->header.tree, entry.spread_end_turn))) {
      best = &entry;
    }
  }
  return best;
}

}  // namespace ridgeline::core
