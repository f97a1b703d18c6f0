#pragma once

#include "protocol/node_state.hpp"

namespace ridgeline::core {

/// Requests gossip mode when this radio sees that the sweeps do not deliver, raises the congestion
/// level when gossip does not either, and moves the queued reports from one mode to the other.
class GossipControl {
 public:
  explicit GossipControl(NodeState& state) : state_(state) {}

  /// Call once per cycle, after the backbone's update and before the election's.
  void start_cycle(Cycle cycle);
  /// Call for a reply at full power in `NodeState::digest`, before its anchors are merged.
  void record_reply(Cycle cycle);

 private:
  /// Returns the number of subjects that were confirmed since the boot, from `min_age_s` to
  /// `max_age_s` ago. With `counts_unconfirmed`, so do those that were not, if reports of theirs
  /// lack a base.
  [[nodiscard]] int count_late_subjects(Cycle cycle, int min_age_s, int max_age_s,
                                        bool counts_unconfirmed) const;
  /// True shortly after this radio and most of its neighbors have booted.
  [[nodiscard]] bool is_mass_start() const;
  [[nodiscard]] bool has_failing_sweeps(Cycle cycle) const;
  [[nodiscard]] bool has_new_stale_subject(Cycle cycle) const;
  /// True for a relay or an eager forwarder that has no near neighbors to share its work, and hears
  /// half of the roster.
  [[nodiscard]] bool is_bridge() const;
  void update_level(Cycle cycle);
  void enter_gossip();
  void leave_gossip(Cycle cycle);

  NodeState& state_;
  /// The number of cycles since the clock was verified.
  int running_count_ = 0;
  /// These rise in each cycle with a dispute, a backlog or late gossip, and fall in the others.
  int dispute_count_ = 0;
  int backlog_count_ = 0;
  int overload_count_ = 0;
  int level_ = 0;
};

}  // namespace ridgeline::core
