#include "protocol/peer_exchange.hpp"

#include <algorithm>
#include <utility>

#include "protocol/responder.hpp"

namespace ridgeline::core {
namespace {

/// A peer this many levels lower holds at least half of what the radio lacks.
constexpr int min_gap_level_difference = 2;
/// In a general start, a neighbor above this level still waits for the relays, which will serve
/// both.
constexpr int max_waiting_peer_gap_level = 6;
/// Once the relays have no backlog, each neighbor lacks other subjects, and the stated levels are
/// too high. A radio up to this level then accepts a peer with a higher one.
constexpr int max_tolerant_gap_level = 8;
/// In a mass start, a higher level suggests that the neighbors lack the same subjects.
constexpr int max_own_gap_level = 7;
/// During the relays' backlog in a general start, a listener plans a request with this probability.
constexpr float backlog_request_probability = 0.25F;

/// The neighbor with the highest score is the peer. The score is its margin up to the first limit,
/// minus a penalty per gap level, plus a random value whose range grows with each failure.
/// In a camp, only the very nearest neighbor captures a request among many simultaneous ones.
constexpr int max_scored_margin_db = 120;
constexpr int gap_level_penalty_db = 2;
constexpr int restarted_penalty_db = 6;
/// A long reply uses up the peer's airtime budget, which a relay needs for the sweeps.
constexpr int recent_peer_penalty_db = 8;
constexpr int relay_penalty_db = 20;
constexpr int random_range_db = 4;
constexpr int random_range_per_failure_db = 3;
/// A peer has at least this margin at the second highest power.
constexpr int min_link_margin_db = 6;
/// A request and its reply use the least power that leaves this margin, because other pairs
/// interfere.
constexpr int peer_link_margin_db = 27;
/// For a radio aboard, a neighbor's margin is soon out of date. It adds a reserve, and a penalty
/// for each cycle since the neighbor's uplink.
constexpr int moving_margin_db = 10;
constexpr int moving_age_penalty_db = 3;

constexpr std::size_t max_request_body_bytes = 200;
/// About as many anchors as a reply holds within a cycle, with and without distant slots.
constexpr std::size_t max_need_count = 900;
constexpr std::size_t max_general_start_need_count = 330;
constexpr std::size_t max_absent_need_count = 100;
constexpr std::size_t min_bulk_need_count = 150;
/// A request draws its turn from these, after the first turn, in which replies start. Bulk requests
/// contend for each slot, and others with a probability.
constexpr int bulk_turn_count = 4;
constexpr float usual_request_probability = 0.6F;
/// A radio is *starved* if its request has found no idle slot in a cycle, and it has overheard
/// fewer new reports than this. Its next request takes the first turn of an idle slot, in which
/// replies start too. Its peer is so near that it usually captures the request among frames that
/// start together. A later start would find the peer locked on another frame.
constexpr int min_overheard_count = 60;
/// In a mass start, about this many of the radios that would jam each other take the first turn in
/// a cycle. Those are at most this much weaker than the peer.
constexpr float mean_priority_count = 1.5F;
constexpr int capture_margin_db = 12;
/// A request leaves this many slots for its reply.
constexpr int min_reply_slot_count = 3;
/// Two restarted radios in one vehicle would jam each other's request in every aligned slot.
constexpr float aligned_request_probability = 0.5F;
/// An aligned request waits for one whole aligned slot without progress.
constexpr int min_idle_slot_count = 2;
/// Above this level, the missing subjects include those whose first step has yet to arrive.
constexpr int max_residual_gap_level = 6;

/// A request has failed unless it closes about a quarter of the gaps, or this many.
constexpr int sufficient_progress_count = 100;
/// In a general start, neighbors lack the same reports. Each failure then adds this many cycles to
/// the backoff window.
constexpr int general_start_backoff_cycles = 2;
/// From this many failures, requests back off, and the radio asks all neighbors too.
constexpr int backoff_failure_count = 3;
constexpr int max_failure_count = 6;

}  // namespace

std::optional<NeedEntry> PeerExchange::find_need(RadioId subject, Cycle cycle,
                                                 bool asks_last_known) const {
  const Subject& held = state_.table[subject];
  const bool is_missing = state_.progress.is_missing(subject);
  if ((!is_missing && !held.has_gap()) || !requester_.find_overdue_need(subject, cycle)) {
    return std::nullopt;
  }
  const std::optional<NeedEntry> need =
      state_.table.find_need(subject, state_.get_due_time_s(subject, cycle));
  // The steps that mend a broken chain are short, so they accompany the missing subjects.
  if (!need || need->kind == NeedKind::steps) {
    return need;
  }
  if (!is_missing) {
    return std::nullopt;
  }
  // A list of equal needs is much shorter to code.
  const IncidentTimeS held_s = held.track.confirmed_time_s;
  if (asks_last_known && held_s == no_time) {
    return NeedEntry{subject, NeedKind::last_known};
  }
  return asks_last_known && !held.has_gap() && catch_up_.needs_last_known(subject)
             ? NeedEntry{subject, NeedKind::last_known, 0, catch_up_.get_query_time_s(subject)}
             : NeedEntry{subject, NeedKind::anchor};
}

/// Lists the needs by shard, because a truncated list is cheapest to code as whole shards.
void PeerExchange::list_needs(Cycle cycle, RadioId peer) {
  // A peer that has restarted too may have missed the last report of a silent subject.
  const bool asks_last_known = !state_.neighborhood.get_neighbor(peer).is_catching_up;
  const int shard_count = state_.context.schedule.get_shard_count();
  BoundedList<NeedEntry>& needs = state_.digest.needs;
  state_.digest.clear();
  const std::size_t max_count =
      state_.neighborhood.is_general_start() ? max_general_start_need_count : max_need_count;
  const int first_shard = state_.context.draw_index(shard_count);
  const auto append_needs = [&](bool is_absent, std::size_t count_limit) {
    for (int offset = 0; offset < shard_count; ++offset) {
      for (int radio = (first_shard + offset) % shard_count;
           radio < state_.table.get_size() && needs.size() < count_limit; radio += shard_count) {
        const auto subject = static_cast<RadioId>(radio);
        const std::optional<NeedEntry> need = state_.progress.is_absent(subject) == is_absent
                                                  ? find_need(subject, cycle, asks_last_known)
                                                  : std::nullopt;
        if (need) {
          needs.append(*need);
        }
      }
    }
  };
  append_needs(false, max_count);
  // A full request loses needs at random, so absent subjects only get the room that is left.
  if (asks_last_known) {
    append_needs(true, max_absent_need_count);
  }
}

std::optional<RadioId> PeerExchange::select_peer(int gap_level_limit) const {
  const RadioParameters& radio = state_.context.provisioning.radio;
  if (radio.power_level_count < 2) {
    return std::nullopt;
  }
  const double min_margin_db = min_link_margin_db + radio.tx_power_dbm[0] - radio.tx_power_dbm[1];
  const int range_db = random_range_db + random_range_per_failure_db * failure_count_;
  const int age_penalty_db = state_.get_fitness().is_aboard ? moving_age_penalty_db : 0;
  std::optional<RadioId> best;
  int best_score = 0;
  for (RadioId other = 0; other < state_.table.get_size(); ++other) {
    const Neighbor& neighbor = state_.neighborhood.get_neighbor(other);
    if (neighbor.margin_db < min_margin_db || neighbor.gap_level > gap_level_limit ||
        !state_.neighborhood.is_neighbor(other)) {
      continue;
    }
    const int score =
        std::min<int>(neighbor.margin_db -
                          age_penalty_db * (state_.neighborhood.get_cycle() - neighbor.heard_cycle),
                      max_scored_margin_db) -
        (neighbor.is_relay ? relay_penalty_db : 0) -
        (neighbor.is_catching_up ? restarted_penalty_db : 0) -
        recent_peer_penalty_db * static_cast<int>(std::ranges::count(recent_peers_, other)) -
        gap_level_penalty_db * neighbor.gap_level + state_.context.draw_index(range_db);
    if (!best || score > best_score) {
      best = other;
      best_score = score;
    }
  }
  return best;
}

int PeerExchange::get_gap_level_limit(int gap_level) const {
  if (!state_.neighborhood.is_mass_start()) {
    return std::max(0, gap_level - min_gap_level_difference);
  }
  return !state_.neighborhood.has_backlog() && gap_level <= max_tolerant_gap_level
             ? gap_level + min_gap_level_difference
             : std::min(gap_level, max_waiting_peer_gap_level);
}

int PeerExchange::draw_priority_slot_index(RadioId peer, bool is_starved) const {
  const Context& context = state_.context;
  const Neighborhood& neighborhood = state_.neighborhood;
  const int slot_count = context.schedule.get_slot_count(SlotKind::long_contention);
  if (!is_starved) {
    return slot_count;
  }
  if (!neighborhood.is_mass_start()) {
    return 0;
  }
  const int min_margin_db = neighborhood.get_neighbor(peer).margin_db - capture_margin_db;
  int rival_count = 2;
  for (RadioId radio = 0; radio < state_.table.get_size(); ++radio) {
    const Neighbor& neighbor = neighborhood.get_neighbor(radio);
    rival_count += neighbor.margin_db >= min_margin_db && neighbor.is_catching_up &&
                           neighborhood.is_neighbor(radio)
                       ? 1
                       : 0;
  }
  return context.draw_event(mean_priority_count / static_cast<float>(rival_count))
             ? context.draw_index(std::max(1, slot_count - min_reply_slot_count - 1))
             : slot_count;
}

bool PeerExchange::is_shared_gap_likely() const {
  return state_.neighborhood.is_general_start() ||
         (state_.neighborhood.is_mass_start() &&
          state_.progress.get_gap_level() > max_own_gap_level);
}

void PeerExchange::update_backoff(Cycle cycle, int progress_count) {
  failure_count_ = progress_count >= expected_progress_count_
                       ? 0
                       : std::min(failure_count_ + 1, max_failure_count);
  const int window_cycles = is_shared_gap_likely() ? general_start_backoff_cycles * failure_count_
                                                   : failure_count_ - backoff_failure_count;
  next_cycle_ = cycle + state_.context.draw_index(std::max(0, window_cycles) + 1);
}

void PeerExchange::plan_request(Cycle cycle) {
  // Most aligned requests are lost, so the reply to a received one continues for another cycle.
  if (!uses_aligned_slots() || cycle - reply_cycle_ > 1) {
    finish_reply();
  }
  const int progress_count = std::exchange(progress_count_, 0);
  const bool is_starved =
      std::exchange(request_, std::nullopt) && progress_count < min_overheard_count;
  is_promising_ = false;
  state_.progress.update(cycle, state_.neighborhood.is_general_start());
  const int gap_level = state_.progress.get_gap_level();
  if (gap_level == 0) {
    return;
  }
  if (std::exchange(has_requested_, false)) {
    update_backoff(cycle, progress_count);
  }
  // The relays need the contention slots too, and are about to bring what the peers lack.
  const bool is_waiting =
      state_.neighborhood.is_general_start() || (is_shared_gap_likely() && failure_count_ > 0);
  if (is_waiting && state_.neighborhood.has_backlog() && !state_.election.is_relay() &&
      !state_.context.draw_event(backlog_request_probability)) {
    return;
  }
  const std::optional<RadioId> peer = select_peer(get_gap_level_limit(gap_level));
  is_promising_ = peer && failure_count_ < backoff_failure_count;
  if (peer && (cycle >= next_cycle_ || is_request_aligned_)) {
    prepare_request(cycle, *peer, is_starved);
    expected_progress_count_ = std::clamp((1 << gap_level) / 8, 1, sufficient_progress_count);
  }
}

void PeerExchange::repeat_request(const Slot& slot) {
  if (!is_request_aligned_ || !state_.context.schedule.is_aligned(slot)) {
    return;
  }
  if (++idle_slot_count_ < min_idle_slot_count || !has_requested_ || request_) {
    return;
  }
  if (const std::optional<RadioId> peer =
          select_peer(get_gap_level_limit(state_.progress.get_gap_level()))) {
    prepare_request(slot.cycle, *peer, /*is_starved=*/false);
  }
}

void PeerExchange::prepare_request(Cycle cycle, RadioId peer, bool is_starved) {
  list_needs(cycle, peer);
  if (state_.digest.needs.empty()) {
    return;
  }
  request_ = {peer, state_.digest.needs.size() >= min_bulk_need_count,
              draw_priority_slot_index(peer, is_starved)};
  const auto is_held_by_peer = [&](const NeedEntry& need) {
    const MapProgress& progress = state_.progress;
    const Subject& held = state_.table[need.subject];
    return progress.is_missing(need.subject) && !progress.is_absent(need.subject) &&
           (held.has_gap() || held.track.confirmed_time_s == no_time ||
            progress.get_gap_level() > max_residual_gap_level);
  };
  is_request_aligned_ =
      uses_aligned_slots() && std::ranges::any_of(state_.digest.needs, is_held_by_peer);
  const int spare_db = state_.neighborhood.get_neighbor(peer).margin_db - peer_link_margin_db -
                       (state_.get_fitness().is_aboard ? moving_margin_db : 0);
  // A pair that loses the capture to its neighbors wins it at the next higher power.
  const int power_index = find_least_power_index(state_.context.provisioning.radio, spare_db) -
                          (is_request_aligned_ ? failure_count_ : 0);
  request_power_index_ = static_cast<std::uint8_t>(std::max(1, power_index));
}

std::optional<Slot> PeerExchange::draw_request_turn(const Slot& slot) const {
  const Schedule& schedule = state_.context.schedule;
  if (is_request_aligned_) {
    const bool is_idle = progress_count_ == 0 || idle_slot_count_ >= min_idle_slot_count;
    return schedule.is_aligned(slot) && is_idle &&
                   state_.context.draw_event(aligned_request_probability)
               ? std::optional(slot)
               : std::nullopt;
  }
  if (request_ && slot.index >= request_->priority_slot_index) {
    return slot;
  }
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
  list_needs(cycle, request_->peer);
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
  idle_slot_count_ = 0;
  if (const std::optional<Request> request = std::exchange(request_, std::nullopt)) {
    std::shift_right(recent_peers_.begin(), recent_peers_.end(), 1);
    recent_peers_.front() = request->peer;
  }
}

void PeerExchange::record_request(Cycle cycle) {
  reply_cycle_ = cycle;
  for (const NeedEntry& need : state_.digest.needs) {
    state_.table.queue_reply(need.subject, Queue::near_reply, catch_up_.find_answer(need, cycle));
  }
  const std::uint8_t power_index = state_.digest.header.power_index;
  reply_power_index_ = std::min(reply_power_index_.value_or(power_index), power_index);
}

bool PeerExchange::send_pending_reply(LocalTimeUs now_us, const Slot& slot) {
  if (!reply_power_index_) {
    return false;
  }
  if (uses_aligned_slots() && !state_.context.schedule.is_aligned(slot)) {
    return true;
  }
  const Slot extended = state_.context.schedule.extend_slot(
      slot, state_.context.provisioning.radio.max_payload_bytes);
  // There is no capacity while the last frame is on air.
  const std::optional<std::size_t> capacity =
      state_.link.is_awaiting_result(now_us) ? std::nullopt
                                             : state_.link.get_capacity(now_us, extended, false);
  if (capacity) {
    send_reply(extended, *capacity);
  }
  return true;
}

void PeerExchange::start_cycle(Cycle cycle) {
  if (reply_power_index_ && !state_.team.is_member() && !state_.neighborhood.is_general_start()) {
    distant_slots_.plan_cycle(cycle, *reply_power_index_);
  }
}

bool PeerExchange::continue_reply(LocalTimeUs now_us, const Slot& slot) {
  if (state_.team.is_member() || slot.kind != SlotKind::relay ||
      !find_relay_slot(slot.cycle, slot.start_us - 1)) {
    return false;
  }
  if (const std::optional<std::size_t> capacity = state_.link.get_capacity(now_us, slot, false)) {
    send_reply(slot, *capacity);
  }
  return true;
}

void PeerExchange::send_reply(const Slot& slot, std::size_t capacity) {
  const std::uint8_t power_index = reply_power_index_.value_or(0);
  Body body;
  if (!build_queued_reply(state_, slot.cycle, Queue::near_reply, power_index, capacity, body)) {
    finish_reply();
    return;
  }
  state_.link.send(slot, body, power_index);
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
