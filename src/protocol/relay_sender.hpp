#pragma once

#include <cstdint>

#include "protocol/node_state.hpp"
#include "protocol/notice_repeater.hpp"

namespace ridgeline::core {

/// Fills a team's frames and gossip frames: claims, notices, new reports, repairs and the relay's
/// own needs.
class RelaySender {
 public:
  explicit RelaySender(NodeState& state) : state_(state), notices_(state) {}

  /// Call after the team has planned the cycle.
  void start_cycle(Cycle cycle);
  /// Call for each received uplink, before its report is queued.
  void start_uplinks(Cycle cycle);
  void send(LocalTimeUs now_us, const Slot& slot);
  /// Call with the host's decision on a conditional frame, which is in `NodeState::digest`.
  void record_result(Cycle cycle, bool is_sent);
  /// Queues the cycles that a listener has asked this relay to repeat.
  void record_request(const CycleRequest& request, Cycle cycle);

 private:
  /// Returns the number of needs that it has added.
  int add_needs(Cycle cycle, DigestKind kind);
  void add_shard_needs(Cycle due_cycle, bool has_gap);
  void add_silent_needs(Cycle cycle);
  /// True in a large roster if more anchors wait to be forwarded than one frame holds.
  [[nodiscard]] bool has_anchor_backlog(Cycle cycle) const;
  /// Adds what a relay sends and a deputy does not: needs, status and the rotation of anchors.
  void add_relay_content(Cycle cycle, DigestKind kind, bool is_main_frame);
  /// Starts the digest. Returns false if a frame is not worth its overhead.
  bool prepare_digest(const Slot& slot, DigestKind kind);
  void record_sent_frame(Cycle cycle, DigestKind kind);
  void queue_silent_anchors(Cycle cycle);
  void queue_all_anchors(Cycle cycle);
  [[nodiscard]] std::span<const Queue> select_queues(DigestKind kind) const;
  void queue_cycle(Cycle missed_cycle, Queue queue, bool is_late_only);
  void yield_slot(Cycle cycle, DigestKind kind);

  NodeState& state_;
  NoticeRepeater notices_;
  bool was_relay_ = false;
  bool was_member_ = false;
  int need_count_ = 0;
  Cycle uplink_cycle_ = never;
  Cycle sent_cycle_ = never;
  /// The last cycle in which all anchors were queued.
  Cycle rotation_cycle_ = never;
  /// The frames of this cycle that have listed all needs.
  int need_send_count_ = 0;
};

}  // namespace ridgeline::core
