#include "protocol/dissemination/witness_table.hpp"

#include <algorithm>
#include <tuple>

namespace ridgeline::core {
namespace {

/// At 30% loss, the most of a connected link, this many exchanges fail in 0.5% of the cases.
constexpr int max_query_count = 8;
/// On such a link, a missed uplink is as improbable as this many failed exchanges.
constexpr int missed_uplink_weight = 2;
/// Until one witness has answered, a good link must fail for longer than a brief outage.
constexpr int max_essential_query_count = 40;
constexpr float essential_margin_db = 3;
constexpr int max_offer_query_count = 2;
constexpr float max_offer_backlog_share = 0.25F;
constexpr int recent_rounds = 2;
/// A neighbor that has not been heard for longer may have been out of range of all its queries.
constexpr int absence_rounds = 3;
constexpr int witness_timeout_rounds = 4;

}  // namespace

WitnessTable::WitnessTable(const Schedule& schedule, const NeighborTable& neighbors)
    : neighbors_(neighbors),
      shard_count_(schedule.get_shard_count()),
      entries_(schedule.get_radio_count()) {}

bool WitnessTable::is_responsive(RadioId radio) const {
  const int missed_uplink_count = (cycle_ - 1 - neighbors_[radio].heard_cycle) / shard_count_;
  const bool is_essential = !has_answer_ && neighbors_[radio].margin_db >= essential_margin_db &&
                            missed_uplink_count < absence_rounds;
  const int query_count = entries_[radio].query_count;
  return is_essential ? query_count < max_essential_query_count
                      : query_count + missed_uplink_weight * missed_uplink_count < max_query_count;
}

bool WitnessTable::is_heard(RadioId radio, int round_count) const {
  return neighbors_[radio].heard_cycle >= cycle_ - round_count * shard_count_;
}

template <typename Predicate>
std::optional<RadioId> WitnessTable::find_strongest_neighbor(Predicate predicate) const {
  std::optional<RadioId> strongest;
  for (RadioId radio = 0; radio < static_cast<RadioId>(entries_.size()); ++radio) {
    if (predicate(radio) &&
        (!strongest || neighbors_[radio].margin_db > neighbors_[*strongest].margin_db)) {
      strongest = radio;
    }
  }
  return strongest;
}

void WitnessTable::update_offer_rate(int interval_cycles, int burst_count) {
  offer_backlog_ = std::max(0.0F, offer_backlog_ - 1 / static_cast<float>(interval_cycles));
  offer_burst_count_ = burst_count;
}

void WitnessTable::select_offerer(Cycle cycle) {
  cycle_ = cycle;
  witnesses_.emplace();
  // After the release, an offer waits until its neighbor is in range and the channel has room.
  const bool has_room = neighbors_.get_backlog_share() <= max_offer_backlog_share;
  const bool is_within_burst = offer_backlog_ <= static_cast<float>(offer_burst_count_);
  const std::optional<RadioId> previous = offerer_;
  offerer_ = find_strongest_neighbor([&](RadioId radio) {
    return entries_[radio].has_offer &&
           (!is_released_ ||
            (has_room && is_heard(radio, recent_rounds) && (is_within_burst || radio == previous)));
  });
  if (offerer_ && offerer_ != previous && is_released_) {
    ++offer_backlog_;
  }
  if (offerer_) {
    entries_[*offerer_].cursor %= entries_.size();
  }
}

void WitnessTable::start_cycle(Cycle cycle, bool is_release_near) {
  select_offerer(cycle);
  const auto get_rank = [&](RadioId radio) {
    const Entry& entry = entries_[radio];
    return std::tuple(!entry.has_restarted, entry.is_complete, is_heard(radio, recent_rounds),
                      entry.cursor + entry.query_count > 0, neighbors_[radio].margin_db);
  };
  WitnessList& witnesses = witnesses_.emplace();
  for (RadioId radio = 0; radio < static_cast<RadioId>(entries_.size()); ++radio) {
    entries_[radio].has_restarted |= neighbors_[radio].is_recovering;
    if ((is_heard(radio, witness_timeout_rounds) ||
         (entries_[radio].is_complete && !is_released_)) &&
        !witnesses.append(radio)) {
      RadioId& worst = *std::ranges::min_element(witnesses, {}, get_rank);
      worst = std::ranges::max(worst, radio, {}, get_rank);
    }
  }
  for (const RadioId radio : witnesses) {
    entries_[radio].is_required |= !is_release_near || !has_answer_;
  }
}

void WitnessTable::record_uplink(RadioId sender, Cycle cycle) {
  if (neighbors_[sender].uplink_cycle < cycle - absence_rounds * shard_count_) {
    entries_[sender].query_count = 0;
    entries_[sender].is_required = false;
    entries_[sender].cursor %= entries_.size();
  }
}

void WitnessTable::record_offer(RadioId neighbor) {
  if (witnesses_) {
    if (!is_released_) {
      entries_[neighbor].cursor %= entries_.size();
    }
    entries_[neighbor].has_offer = true;
  }
}

void WitnessTable::record_distant_offer() {
  const auto is_recent = [this](RadioId radio) { return is_heard(radio, recent_rounds); };
  std::optional<RadioId> peer = find_strongest_neighbor(is_recent);
  for (RadioId radio = 0; peer && radio < static_cast<RadioId>(entries_.size()); ++radio) {
    const float margin_db = neighbors_[radio].margin_db;
    if (is_recent(radio) && margin_db >= essential_margin_db &&
        margin_db < neighbors_[*peer].margin_db) {
      peer = radio;
    }
  }
  if (peer) {
    record_offer(*peer);
  }
}

void WitnessTable::clear_offers() {
  for (Entry& entry : entries_) {
    entry.has_offer = false;
  }
}

void WitnessTable::repeat_queries() {
  for (Entry& entry : entries_) {
    entry.cursor %= entries_.size();
  }
}

void WitnessTable::restart_queries() {
  std::ranges::fill(entries_, Entry{});
  witnesses_.reset();
  has_answer_ = is_released_ = false;
}

void WitnessTable::record_query(RadioId witness) {
  ++entries_[witness].query_count;
  entries_[witness].has_offer &=
      entries_[witness].query_count < (is_released_ ? max_query_count : max_offer_query_count);
}

void WitnessTable::record_answer(RadioId witness, SubjectRange range) {
  Entry& entry = entries_[witness];
  if (range.first <= entry.cursor && range.end > entry.cursor) {
    entry.cursor = range.end;
    entry.query_count = 0;
    entry.is_complete |= range.end == entries_.size();
    has_answer_ |= entry.is_complete;
    entry.has_offer &= range.end < entries_.size();
  }
}

std::optional<RadioId> WitnessTable::find_due_witness() const {
  const auto get_order = [&](RadioId radio) {
    return std::tuple(entries_[radio].is_complete, entries_[radio].query_count / 2,
                      entries_[radio].has_restarted, -neighbors_[radio].margin_db);
  };
  std::optional<RadioId> due;
  for (const RadioId radio : witnesses_.value_or(WitnessList{})) {
    if (is_responsive(radio) && entries_[radio].cursor < entries_.size()) {
      due = std::ranges::min(due.value_or(radio), radio, {}, get_order);
    }
  }
  return !due && offerer_ && entries_[*offerer_].has_offer ? offerer_ : due;
}

RadioId WitnessTable::get_confirmed_end() const {
  if (!witnesses_) {
    return 0;
  }
  auto end = static_cast<RadioId>(entries_.size());
  for (const RadioId radio : *witnesses_) {
    if (entries_[radio].is_required && is_responsive(radio) && !entries_[radio].is_complete) {
      end = std::min(end, entries_[radio].cursor);
    }
  }
  return end;
}

}  // namespace ridgeline::core
