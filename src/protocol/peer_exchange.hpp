#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "protocol/catch_up.hpp"
#include "protocol/distant_slots.hpp"
#include "protocol/node_state.hpp"
#include "protocol/requester.hpp"

namespace ridgeline::core {

/// A radio of a large roster copies its missing subjects (see `MapProgress`) from one near neighbor
/// with a lower gap level, its *peer*. The request names the peer, which replies at once and
/// without contention: in the long contention slots, and then in the next cycle's `DistantSlots`.
/// Both use low power, so all crews exchange at the same time. See journal/large-rosters.md.
///
/// Outside a mass start, both begin in the first turn of an *aligned* slot. A receiver captures its
/// near sender only among frames that start together, and carrier sense would leave one exchange at
/// a time to a whole camp.
class PeerExchange {
 public:
  PeerExchange(NodeState& state, const Requester& requester, const CatchUp& catch_up)
      : state_(state),
        requester_(requester),
        catch_up_(catch_up),
        distant_slots_(state.context, state.backbone, state.neighborhood) {}

  /// Call at the start of the relay phase, after the backbone has been updated.
  void start_cycle(Cycle cycle);
  /// Returns the next slot of the relay phase in which an unfinished reply continues.
  [[nodiscard]] std::optional<Slot> find_relay_slot(Cycle cycle, IncidentTimeUs after_us) const {
    return reply_power_index_ ? distant_slots_.find_next_slot(cycle, after_us) : std::nullopt;
  }
  /// Returns false unless `slot` is from `find_relay_slot`.
  bool continue_reply(LocalTimeUs now_us, const Slot& slot);

  /// Drops outdated frames, and decides whether to send a request in `cycle`. Call once per
  /// cycle, before its long contention slots.
  void plan_request(Cycle cycle);
  /// True if a peer probably holds the missing reports, so that other requests are not needed.
  [[nodiscard]] bool is_promising() const { return is_promising_; }
  [[nodiscard]] bool is_active() const {
    return request_ || reply_power_index_ || (has_requested_ && is_request_aligned_);
  }
  [[nodiscard]] bool uses_aligned_slots() const {
    return state_.context.is_large() && !state_.neighborhood.is_mass_start();
  }
  /// Plans another aligned request if no reply is arriving. Call for each long contention slot.
  void repeat_request(const Slot& slot);

  [[nodiscard]] bool has_request() const { return request_.has_value(); }
  [[nodiscard]] std::uint8_t get_request_power_index() const { return request_power_index_; }
  /// Returns `slot` from a random turn on, or `nullopt` if the request waits for a later slot.
  [[nodiscard]] std::optional<Slot> draw_request_turn(const Slot& slot) const;
  /// Encodes the pending request. Returns false if it is obsolete or does not fit.
  bool build_request(Cycle cycle, std::size_t capacity, Body& body);
  /// Call once the request is known to be sent.
  void record_sent_request();
  /// A reply has brought a report that this radio lacked.
  void record_progress() {
    ++progress_count_;
    idle_slot_count_ = 0;
  }

  /// Call for a request in `NodeState::digest` that names this radio as its peer.
  void record_request(Cycle cycle);
  /// Sends the next frame of a reply from the start of `slot`, without carrier sense. Returns false
  /// if no reply is pending.
  bool send_pending_reply(LocalTimeUs now_us, const Slot& slot);

 private:
  struct Request {
    RadioId peer = 0;
    /// The reply may fill all long contention slots.
    bool is_bulk = false;
    /// From this slot on, the request takes the first turn.
    int priority_slot_index = 0;
  };

  [[nodiscard]] std::optional<NeedEntry> find_need(RadioId subject, Cycle cycle,
                                                   bool asks_last_known) const;
  /// Replaces `NodeState::digest` with a list of the needs.
  void list_needs(Cycle cycle, RadioId peer);
  [[nodiscard]] std::optional<RadioId> select_peer(int gap_level_limit) const;
  /// Returns the highest gap level of a peer for a radio at `gap_level`.
  [[nodiscard]] int get_gap_level_limit(int gap_level) const;
  /// Returns `Request::priority_slot_index`.
  [[nodiscard]] int draw_priority_slot_index(RadioId peer, bool is_starved) const;
  /// True if a failed request suggests that the relays have yet to bring the missing subjects.
  [[nodiscard]] bool is_shared_gap_likely() const;
  void prepare_request(Cycle cycle, RadioId peer, bool is_starved);
  void update_backoff(Cycle cycle, int progress_count);
  void send_reply(const Slot& slot, std::size_t capacity);
  void finish_reply();

  NodeState& state_;
  const Requester& requester_;
  const CatchUp& catch_up_;
  DistantSlots distant_slots_;
  std::optional<Request> request_;
  std::uint8_t request_power_index_ = 0;
  /// Present while `Queue::near_reply` may hold items for a radio that has named this one.
  std::optional<std::uint8_t> reply_power_index_;
  Cycle reply_cycle_ = never;
  bool is_promising_ = false;
  /// The last request was for subjects that the peer probably holds, and uses aligned slots.
  bool is_request_aligned_ = false;
  /// The number of aligned slots that have begun since the last request or progress.
  int idle_slot_count_ = 0;
  /// The peers of the last requests, the newest first.
  std::array<std::optional<RadioId>, 4> recent_peers_{};
  /// These refer to the time since `plan_request`.
  bool has_requested_ = false;
  int progress_count_ = 0;
  int expected_progress_count_ = 0;
  int failure_count_ = 0;
  Cycle next_cycle_ = never;
};

}  // namespace ridgeline::core
