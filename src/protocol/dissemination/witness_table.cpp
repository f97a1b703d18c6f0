#include "protocol/dissemination/witness_table.hpp"

#include <algorithm>
#include <tuple>

namespace ridgeline::core {
namespace {

/// At 30% loss, the most of a connected link, this many exchanges fail in 0.1% of the cases.
constexpr int max_query_count = 10;
constexpr int witness_timeout_rounds = 4;

}  // namespace

WitnessTable::WitnessTable(const Schedule& schedule, const NeighborTable& neighbors)
    : neighbors_(neighbors),
      shard_count_(schedule.get_shard_count()),
      entries_(schedule.get_radio_count()) {}

bool WitnessTable::is_responsive(RadioId radio) const {
  return entries_[radio].query_count < max_query_count;
}

void WitnessTable::start_cycle(Cycle cycle) {
  const auto get_rank = [&](RadioId radio) {
    return std::tuple(is_responsive(radio), !neighbors_[radio].is_recovering,
                      entries_[radio].is_complete, entries_[radio].cursor,
                      neighbors_[radio].margin_db);
  };
  auto& witnesses = witnesses_.emplace();
  for (RadioId radio = 0; radio < static_cast<RadioId>(entries_.size()); ++radio) {
    Entry& entry = entries_[radio];
    // An uplink shows that the link works, and a recovering radio may have got newer tracks.
    if (neighbors_[radio].uplink_cycle == cycle - 1) {
      entry.query_count = std::min<int>(entry.query_count, max_query_count - 1);
      const bool is_outdated = entry.cursor == entries_.size() && neighbors_[radio].is_recovering;
      entry.cursor = is_outdated ? 0 : entry.cursor;
    }
    const bool is_heard =
        neighbors_[radio].heard_cycle >= cycle - witness_timeout_rounds * shard_count_;
    if ((is_heard || entry.is_complete) && !witnesses.append(radio)) {
      RadioId& worst = *std::ranges::min_element(witnesses, {}, get_rank);
      worst = std::ranges::max(worst, radio, {}, get_rank);
    }
  }
}

void WitnessTable::restart_queries() {
  std::ranges::fill(entries_, Entry{});
  witnesses_.reset();
}

void WitnessTable::record_query(RadioId witness) { ++entries_[witness].query_count; }

void WitnessTable::record_answer(RadioId witness, SubjectRange range) {
  Entry& entry = entries_[witness];
  if (range.first <= entry.cursor && range.end > entry.cursor) {
    entry = {range.end, 0, entry.is_complete || range.end == entries_.size()};
  }
}

std::optional<RadioId> WitnessTable::find_due_witness() const {
  const auto get_order = [&](RadioId radio) {
    return std::tuple(entries_[radio].is_complete, entries_[radio].query_count / 2,
                      neighbors_[radio].is_recovering, -neighbors_[radio].margin_db);
  };
  std::optional<RadioId> due;
  for (const RadioId radio : witnesses_.value_or(InlineList<RadioId, 4>{})) {
    if (is_responsive(radio) && entries_[radio].cursor < entries_.size()) {
      due = std::ranges::min(due.value_or(radio), radio, {}, get_order);
    }
  }
  return due;
}

RadioId WitnessTable::get_confirmed_end() const {
  if (!witnesses_) {
    return 0;
  }
  auto end = static_cast<RadioId>(entries_.size());
  for (const RadioId radio : *witnesses_) {
    if (is_responsive(radio) && !entries_[radio].is_complete) {
      end = std::min(end, entries_[radio].cursor);
    }
  }
  return end;
}

}  // namespace ridgeline::core
