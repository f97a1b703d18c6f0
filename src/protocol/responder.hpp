#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "protocol/node_state.hpp"

namespace ridgeline::core {

/// Encodes the items of `queue` as a reply at `power_index`. Returns false if there are none.
bool build_queued_reply(NodeState& state, Cycle cycle, Queue queue, std::uint8_t power_index,
                        std::size_t capacity, Body& body);

/// Answers the neighbors' needs. Every holder of an item queues it, the first to win a slot sends
/// it, and the others cancel it. A request at full power also *subscribes* to its subjects, so that
/// their next reports cross any number of radios without a relay or a further request.
class Responder {
 public:
  explicit Responder(NodeState& state);

  void start_cycle();
  /// Queues `items` of `subject` for a neighbor that `power_index` reaches.
  void queue_items(RadioId subject, ItemMask items, std::uint8_t power_index);
  /// A neighbor has sent, or stated in a query, the subject's track of `held_s`. If it would show
  /// that as a last known position although this radio has a newer fix, this queues a *correction*.
  void record_neighbor_track(RadioId subject, IncidentTimeS held_s, Cycle cycle);
  /// True while the last correction is queued.
  [[nodiscard]] bool has_correction() const {
    return corrected_subject_ &&
           (state_.table[*corrected_subject_].get_queued(Queue::far_reply) & anchor_bit) != 0;
  }
  void subscribe(RadioId subject);
  /// Queues new items from a distant sender, if a neighbor has subscribed to `subject`.
  void record_news(RadioId subject, ItemMask items) {
    if (has_subscriptions_ && subscription_cycles_[subject] > 0) {
      queue_items(subject, items, 0);
    }
  }

  /// True if a queue may hold items, or a subscription may add some at any time.
  [[nodiscard]] bool is_active() const { return get_first_state().has_items || has_subscriptions_; }
  /// Returns a value from 0 for empty queues to 1 for one that fills a frame.
  [[nodiscard]] float measure_priority(Cycle cycle);
  [[nodiscard]] std::uint8_t get_power_index() const { return get_first_state().power_index; }
  /// Encodes a reply. Returns false if there is nothing to send.
  bool build_reply(Cycle cycle, std::size_t capacity, Body& body);
  /// Call once the reply in `NodeState::digest` is known to be sent.
  void record_sent_reply(Cycle cycle);

 private:
  struct QueueState {
    bool has_items = false;
    std::uint8_t power_index = 0;
    /// The number of cycles since an item was added or sent.
    int idle_count = 0;
  };

  /// In order of priority.
  static constexpr std::array queues = {Queue::near_reply, Queue::far_reply};

  /// Returns the index of the first queue that has items, or of the last.
  [[nodiscard]] std::size_t get_first_index() const { return states_[0].has_items ? 0 : 1; }
  [[nodiscard]] const QueueState& get_first_state() const { return states_[get_first_index()]; }

  NodeState& state_;
  /// Per subject, the remaining cycles of its subscription.
  std::vector<std::uint8_t> subscription_cycles_;
  bool has_subscriptions_ = false;
  std::optional<RadioId> corrected_subject_;
  std::array<QueueState, queues.size()> states_;
};

}  // namespace ridgeline::core
