#include "protocol/responder.hpp"

#include <algorithm>
#include <span>

namespace ridgeline::core {

namespace {

constexpr int subscription_rounds = 3;
/// A queue is cleared after this many cycles without a new item or a sent frame.
constexpr int max_idle_cycles = 2;
/// The priority is the queue's weight relative to this. Small replies so wait and grow.
constexpr float full_priority_weight = 400;
constexpr float min_priority = 0.01F;
/// In a large roster few radios queue a reply at low power, so it has this priority from the cycle
/// after the request on.
constexpr float late_priority = 0.2F;
/// A neighbor's younger track is only behind, which the ordinary repair mends.
constexpr IncidentTimeS min_corrected_age_s = 90;
/// With more near neighbors, a crew has enough gossip slots for its corrections.
constexpr int max_sparse_neighbor_count = 5;

}  // namespace

bool build_queued_reply(NodeState& state, Cycle cycle, Queue queue, std::uint8_t power_index,
                        std::size_t capacity, Body& body) {
  state.start_digest(cycle);
  state.digest.header.power_index = power_index;
  return state.builder.build(cycle, std::span(&queue, 1), capacity, body) &&
         !(state.digest.steps.empty() && state.digest.anchors.empty());
}

Responder::Responder(NodeState& state)
    : state_(state), subscription_cycles_(state.table.get_size()) {}

void Responder::start_cycle() {
  if (has_subscriptions_) {
    has_subscriptions_ = false;
    for (std::uint8_t& count : subscription_cycles_) {
      count -= count > 0 ? 1 : 0;
      has_subscriptions_ |= count > 0;
    }
  }
  for (std::size_t index = 0; index < queues.size(); ++index) {
    const int timeout_cycles = queues[index] == Queue::far_reply && state_.has_scarce_airtime()
                                   ? scarce_answer_cycles
                                   : max_idle_cycles;
    if (states_[index].has_items && ++states_[index].idle_count > timeout_cycles) {
      states_[index].has_items = false;
      for (const RadioId subject : state_.table.list_reply_subjects()) {
        state_.table[subject].get_queued(queues[index]) = 0;
      }
    }
  }
}

void Responder::queue_items(RadioId subject, ItemMask items, std::uint8_t power_index) {
  if (items != 0) {
    const std::size_t index = power_index > 0 ? 0 : 1;
    state_.table.queue_reply(subject, queues[index], items);
    QueueState& state = states_[index];
    state = {true, state.has_items ? std::min(state.power_index, power_index) : power_index};
  }
}

/// After a mass restart with old storage, hundreds of radios answer each other with equally old
/// tracks. The few that hold a newer fix would rarely win a slot among them.
void Responder::record_neighbor_track(RadioId subject, IncidentTimeS held_s, Cycle cycle) {
  // A query for a match states one second less than its sender holds.
  if (state_.has_heavy_load() || held_s == no_time ||
      state_.table[subject].track.fix_time_s <= held_s + 1 ||
      state_.context.schedule.get_report_time_s(cycle) - held_s < min_corrected_age_s) {
    return;
  }
  corrected_subject_ = subject;
  queue_items(subject, anchor_bit, 0);
  if (state_.is_gossiping()) {
    state_.gossip_queue.record_need(subject, no_time, cycle);
    if (state_.neighborhood.count_neighbors().near <= max_sparse_neighbor_count) {
      state_.gossip_queue.record_correction(subject);
    }
  }
}

void Responder::subscribe(RadioId subject) {
  subscription_cycles_[subject] =
      static_cast<std::uint8_t>(subscription_rounds * state_.context.schedule.get_shard_count());
  has_subscriptions_ = true;
}

float Responder::measure_priority(Cycle cycle) {
  for (std::size_t index = 0; index < queues.size(); ++index) {
    const int weight = states_[index].has_items
                           ? state_.builder.measure_reply_queue(queues[index], cycle).get_weight()
                           : 0;
    states_[index].has_items = weight > 0;
    if (weight > 0) {
      const bool is_late = state_.context.is_large() && index == 0 && states_[index].idle_count > 0;
      return std::clamp(static_cast<float>(weight) / full_priority_weight,
                        is_late ? late_priority : min_priority, 1.0F);
    }
  }
  return 0;
}

bool Responder::build_reply(Cycle cycle, std::size_t capacity, Body& body) {
  const std::size_t index = get_first_index();
  return build_queued_reply(state_, cycle, queues[index], states_[index].power_index, capacity,
                            body);
}

void Responder::record_sent_reply(Cycle cycle) {
  state_.builder.mark_sent(cycle, false);
  states_[get_first_index()].idle_count = 0;
}

}  // namespace ridgeline::core
