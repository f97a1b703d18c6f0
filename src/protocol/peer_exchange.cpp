#include "protocol/peer_exchange.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

namespace ridgeline::core {
namespace {

/// A peer this many levels lower holds at least half of what the radio lacks.
constexpr int min_gap_level_difference = 2;
/// In a cold start, a neighbor above this level still waits for the relays, which will serve both.
constexpr int max_cold_peer_gap_level = 6;

/// The neighbor with the highest score is the peer. The score is its margin up to the first limit,
/// minus a penalty per gap level, plus a random value whose range grows with each failure.
constexpr int max_scored_margin_db = 70;
constexpr int gap_level_penalty_db = 2;
constexpr int random_range_db = 4;
constexpr int random_range_per_failure_db = 3;
/// A peer has at least this margin at the second highest power.
constexpr int min_link_margin_db = 6;
/// A request and its reply use the least power that leaves this margin, because other pairs
/// interfere.
constexpr int peer_link_margin_db = 27;

constexpr std::size_t max_request_body_bytes = 200;
constexpr std::size_t min_bulk_need_count = 150;
/// A longer list states all needs for a track alike, which is cheaper to code.
constexpr std::size_t max_detailed_need_count = 48;
/// A request draws its turn from these, after the first turn, in which replies start. Bulk requests
/// contend for each slot, and others with a probability.
constexpr int bulk_turn_count = 4;
constexpr float usual_request_probability = 0.6F;
/// Outside a cold start, a request ignores the carrier after this many cycles without an idle slot.
/// Its peer is so near
/// that the two usually capture each other's frames.
constexpr int max_starved_cycles = 1;
/// A request leaves this many slots for its reply.
constexpr int min_reply_slot_count = 3;

/// A request has failed unless it closes about a quarter of the gaps, or this many.
constexpr int sufficient_progress_count = 16;
/// In a cold start, neighbors lose the same reports at once, and their levels are out of date. Each
/// failure then adds this many cycles to the backoff window.
constexpr int cold_backoff_cycles = 2;
/// From this many failures, requests back off, and the radio asks all
/// neighbors too.
constexpr int backoff_failure_count = 3;
constexpr int max_failure_count = 6;

constexpr std::array reply_queue = {Queue::near_reply};

}  // namespace

std::uint8_t measure_gap_level(const NodeState& state, Cycle cycle) {
  const IncidentTimeS time_s = state.context.schedule.get_report_time_s(cycle);
  const auto is_recent = [&](IncidentTimeS report_s) {
    return report_s != no_time && std::int64_t{time_s - report_s} * 1000 < stale_age_ms;
  };
  // After four rounds, a subject without any step is probably absent, and no peer can supply it.
  const bool counts_silent =
      std::popcount(state.table[state.context.get_own_id()].logged) < log_depth;
  unsigned gap_count = 0;
  for (RadioId radio = 0; radio < state.table.get_size(); ++radio) {
    const Subject& subject = state.table[radio];
    gap_count += !is_recent(subject.track.confirmed_time_s) &&
                         (counts_silent || subject.log_time_s != no_time)
                     ? 1
                     : 0;
  }
  return static_cast<std::uint8_t>(std::min<unsigned>(std::bit_width(gap_count), max_gap_level));
}

/// Lists the needs by shard, because a truncated list is cheapest to code as whole shards.
void PeerExchange::list_needs(Cycle cycle) {
  const int shard_count = state_.context.schedule.get_shard_count();
  BoundedList<NeedEntry>& needs = state_.digest.needs;
  state_.digest.clear();
  const int first_shard = state_.context.draw_index(shard_count);
  for (int offset = 0; offset < shard_count; ++offset) {
    for (int radio = (first_shard + offset) % shard_count; radio < state_.table.get_size();
         radio += shard_count) {
      if (const auto need = requester_.find_overdue_need(static_cast<RadioId>(radio), cycle)) {
        needs.append(*need);
      }
    }
  }
  if (needs.size() <= max_detailed_need_count) {
    return;
  }
  for (NeedEntry& need : needs) {
    // A query for a subject that is reporting asks for the same as a need for its anchor.
    const bool is_query = need.kind == NeedKind::last_known &&
                          !state_.table[need.subject].has_gap() &&
                          !state_.neighborhood.has_backlog();
    if (need.kind != NeedKind::steps && !is_query) {
      need = {need.subject, NeedKind::anchor};
    }
  }
}

std::optional<RadioId> PeerExchange::select_peer(int gap_level_limit) const {
  const RadioParameters& radio = state_.context.provisioning.radio;
  if (radio.power_level_count < 2) {
    return std::nullopt;
  }
  const double min_margin_db = min_link_margin_db + radio.tx_power_dbm[0] - radio.tx_power_dbm[1];
  const int range_db = random_range_db + random_range_per_failure_db * failure_count_;
  std::optional<RadioId> best;
  int best_score = 0;
  for (RadioId other = 0; other < state_.table.get_size(); ++other) {
    const Neighbor& neighbor = state_.neighborhood.get_neighbor(other);
    if (neighbor.margin_db < min_margin_db || neighbor.gap_level > gap_level_limit ||
        !state_.neighborhood.is_neighbor(other)) {
      continue;
    }
    const int score = std::min<int>(neighbor.margin_db, max_scored_margin_db) -
                      gap_level_penalty_db * neighbor.gap_level +
                      state_.context.draw_index(range_db);
    if (!best || score > best_score) {
      best = other;
      best_score = score;
    }
  }
  return best;
}

void PeerExchange::update_backoff(Cycle cycle, bool is_cold_start) {
  failure_count_ = progress_count_ >= expected_progress_count_
                       ? 0
                       : std::min(failure_count_ + 1, max_failure_count);
  const int window_cycles =
      is_cold_start ? cold_backoff_cycles * failure_count_ : failure_count_ - backoff_failure_count;
  next_cycle_ = cycle + state_.context.draw_index(std::max(0, window_cycles) + 1);
}

void PeerExchange::plan_request(Cycle cycle) {
  finish_reply();
  starved_count_ = std::exchange(request_, std::nullopt) ? starved_count_ + 1 : 0;
  is_promising_ = false;
  if (!state_.is_catching_up || !state_.context.is_large()) {
    return;
  }
  const bool is_cold_start = state_.neighborhood.count_neighbors().has_many_catching_up();
  if (std::exchange(has_requested_, false)) {
    update_backoff(cycle, is_cold_start);
  }
  progress_count_ = 0;
  const int gap_level = measure_gap_level(state_, cycle);
  const int level_limit = std::clamp(gap_level - min_gap_level_difference, 0,
                                     is_cold_start ? max_cold_peer_gap_level : int{max_gap_level});
  const std::optional<RadioId> peer = gap_level > 0 ? select_peer(level_limit) : std::nullopt;
  is_promising_ = peer && failure_count_ < backoff_failure_count;
  if (!peer || cycle < next_cycle_) {
    return;
  }
  list_needs(cycle);
  if (state_.digest.needs.empty()) {
    return;
  }
  const int slot_count = state_.context.schedule.get_slot_count(SlotKind::long_contention);
  const bool is_forced = starved_count_ >= max_starved_cycles && !is_cold_start;
  request_ = {*peer, state_.digest.needs.size() >= min_bulk_need_count,
              is_forced ? state_.context.draw_index(slot_count / 2) : slot_count};
  expected_progress_count_ = std::clamp((1 << gap_level) / 8, 1, sufficient_progress_count);
  const int spare_db = state_.neighborhood.get_neighbor(*peer).margin_db - peer_link_margin_db;
  request_power_index_ = std::max<std::uint8_t>(
      1, find_least_power_index(state_.context.provisioning.radio, spare_db));
}

std::optional<Slot> PeerExchange::draw_request_turn(const Slot& slot) const {
  const Schedule& schedule = state_.context.schedule;
  if (!request_ || slot.index + min_reply_slot_count >= schedule.get_slot_count(slot.kind) ||
      !(request_->is_bulk || state_.context.draw_event(usual_request_probability))) {
    return std::nullopt;
  }
  const int last_turn = schedule.get_last_contention_turn();
  const int contention_turn_count =
      std::max(1, request_->is_bulk ? std::min(bulk_turn_count, last_turn - 1) : last_turn - 1);
  return schedule.delay_slot(
      slot, std::min(last_turn, 2 + state_.context.draw_index(contention_turn_count)));
}

bool PeerExchange::build_request(Cycle cycle, std::size_t capacity, Body& body) {
  if (!request_) {
    return false;
  }
  list_needs(cycle);
  Digest& digest = state_.digest;
  digest.header.peer = request_->peer;
  digest.header.power_index = request_power_index_;
  if (!state_.builder.build(cycle, {}, std::min(capacity, max_request_body_bytes), body) ||
      digest.needs.empty()) {
    request_.reset();
  }
  return has_request();
}

void PeerExchange::record_sent_request() {
  has_requested_ = true;
  request_.reset();
}

void PeerExchange::record_request(Cycle cycle) {
  for (const NeedEntry& need : state_.digest.needs) {
    state_.table.queue_reply(need.subject, Queue::near_reply, catch_up_.find_answer(need, cycle));
  }
  const std::uint8_t power_index = state_.digest.header.power_index;
  reply_power_index_ = std::min(reply_power_index_.value_or(power_index), power_index);
}

bool PeerExchange::send_uncontended_frame(LocalTimeUs now_us, const Slot& slot) {
  if (!reply_power_index_ && !(request_ && slot.index >= request_->forced_slot_index)) {
    return false;
  }
  const Slot extended = state_.context.schedule.extend_slot(
      slot, state_.context.provisioning.radio.max_payload_bytes);
  // There is no capacity while the last frame is on air.
  const std::optional<std::size_t> capacity =
      state_.link.is_awaiting_result(now_us) ? std::nullopt
                                             : state_.link.get_capacity(now_us, extended, false);
  if (capacity && reply_power_index_) {
    send_reply(extended, *capacity);
  } else if (Body body; capacity && build_request(slot.cycle, *capacity, body)) {
    state_.link.send(extended, body, request_power_index_);
    record_sent_request();
  }
  return true;
}

void PeerExchange::send_reply(const Slot& slot, std::size_t capacity) {
  Digest& digest = state_.digest;
  digest.clear();
  digest.header.power_index = reply_power_index_.value_or(0);
  Body body;
  if (!state_.builder.build(slot.cycle, reply_queue, capacity, body) ||
      (digest.steps.empty() && digest.anchors.empty())) {
    finish_reply();
    return;
  }
  state_.link.send(slot, body, digest.header.power_index);
  state_.builder.mark_sent(slot.cycle, false);
}

void PeerExchange::finish_reply() {
  if (std::exchange(reply_power_index_, std::nullopt)) {
    for (RadioId subject = 0; subject < state_.table.get_size(); ++subject) {
      state_.table[subject].get_queued(Queue::near_reply) = 0;
    }
  }
}

}  // namespace ridgeline::core
