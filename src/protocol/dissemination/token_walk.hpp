#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/dissemination/neighbor_table.hpp"
#include "protocol/subject_table.hpp"

namespace ridgeline::core {

/// One turn of the token's holder.
struct Move {
  FrameKind pass = FrameKind::gather;
  RadioId leader = 0;
  /// Empty in the last turn of a walk.
  std::optional<Handoff> handoff;
  /// The turn carries the cycle's reports. A turn that only returns the token need not.
  bool has_block = true;
  /// The number of earlier attempts over the same link.
  int retry_count = 0;
};

enum class Visit : std::uint8_t {
  /// The token is for another radio, or belongs to a walk that has lost against another.
  refused,
  /// The radio is a proxy, or has held the token in this pass before.
  repeated,
  first,
  /// The first visit, and the radio hears a relay that no visited radio hears.
  bridge
};

/// A depth-first search over the relays, which is repeated in each pass. Only the token's holder
/// sends, so frames do not collide, and no route or schedule outlives a pass.
class TokenWalk {
 public:
  TokenWalk(const Context& context, const SubjectTable& table, const NeighborTable& neighbors);

  void start_cycle(Cycle cycle);
  /// Creates a token. If `is_resigning`, its first target becomes the leader instead.
  void start_walk(RadioId leader, bool is_resigning);
  /// Call with each walk frame of another radio.
  Visit receive_frame(RadioId sender, const FrameHeader& header);
  /// Returns the holder's next turn.
  Move plan_move();
  void record_result(const Move& move, bool is_delivered);

  /// Returns the leader of the last walk whose token the radio has held in this cycle.
  [[nodiscard]] std::optional<RadioId> get_leader() const { return leader_; }
  [[nodiscard]] bool has_heard_better() const { return std::ranges::min(leaders_) < leader_; }
  /// True if the radio has heard the spread passes of several walks in this cycle.
  [[nodiscard]] bool has_heard_separate_walks() const { return has_heard_separate_walks_; }

 private:
  void start_pass(FrameKind pass, std::optional<RadioId> parent);
  void select_recruit();
  [[nodiscard]] bool is_candidate(RadioId radio) const;
  [[nodiscard]] bool is_reachable(RadioId radio) const;
  /// Adds this radio's unvisited neighbors to the frontier, and returns the one to visit next.
  std::optional<RadioId> extend_frontier();
  [[nodiscard]] std::optional<RadioId> select_target();
  [[nodiscard]] std::optional<RadioId> select_proxy(RadioId target) const;

  const Context& context_;
  const SubjectTable& table_;
  const NeighborTable& neighbors_;
  Cycle cycle_ = 0;
  std::optional<RadioId> leader_;
  FrameKind pass_ = FrameKind::gather;
  Handoff token_;
  /// The radio from which the token first came in this pass.
  std::optional<RadioId> parent_;
  /// The target, while this radio is a proxy.
  std::optional<RadioId> destination_;
  /// A listener that is visited like a standby.
  std::optional<RadioId> recruit_;
  bool has_sent_block_ = false;
  bool is_resigning_ = false;
  /// By radio: the handoffs to it that have failed in this pass.
  std::vector<std::uint8_t> failure_counts_;
  /// By radio: it takes part in a walk that wins against this radio's.
  std::vector<RadioId> leaders_;
  std::optional<RadioId> spread_leader_;
  bool has_heard_separate_walks_ = false;
};

}  // namespace ridgeline::core
