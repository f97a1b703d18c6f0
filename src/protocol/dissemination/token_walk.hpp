#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/dissemination/neighbor_table.hpp"
#include "protocol/subject_table.hpp"

namespace ridgeline::core {

enum class Content : std::uint8_t { none, upward, block, forward };

/// One turn of the token's holder.
struct Move {
  FrameKind pass = FrameKind::gather;
  /// Empty in the last turn of a walk.
  std::optional<Handoff> handoff;
  std::optional<Route> route;
  Content content = Content::none;
  /// The number of earlier attempts over the same link.
  int retry_count = 0;
  std::optional<RadioId> wish;
};

enum class Visit : std::uint8_t { refused, rejected, proxy, repeated, first };

class TokenWalk {
 public:
  TokenWalk(const Context& context, const SubjectTable& table, const NeighborTable& neighbors);

  void start_cycle(Cycle cycle, bool is_member);
  /// Creates a token. If `is_resigning`, its first target becomes the leader instead.
  void start_walk(RadioId leader, bool is_resigning);
  /// Call with each walk frame of another radio.
  Visit receive_frame(RadioId sender, const FrameHeader& header, bool has_block, bool has_turn);
  /// Returns the holder's next turn.
  std::optional<Move> plan_move(Role role, double time_share);
  void record_result(const Move& move, bool is_delivered);
  void request_successor() { needs_successor_ = true; }

  /// Returns the leader of the last walk whose token the radio has held in this cycle.
  [[nodiscard]] std::optional<RadioId> get_leader() const { return is_visited_ ? std::optional(route_.leader) : std::nullopt; }
  [[nodiscard]] bool has_heard_better() const { return best_leader_ < route_.leader; }
  /// True if the radio has heard the spread passes of several walks in this cycle.
  [[nodiscard]] bool has_heard_separate_walks() const { return has_heard_separate_walks_; }
  [[nodiscard]] int count_children() const;

 private:
  struct Edge {
    std::uint8_t failure_count = 0;
    std::uint8_t lost_count = 0;
    bool is_child = false;
    bool is_done = false;
  };
  void start_pass(FrameKind pass, std::optional<RadioId> caller);
  std::optional<RadioId> select_invitee(const Route& route, Role role) const;
  int invite_count_ = 0;
  RadioId last_leader_ = 0;
  [[nodiscard]] int get_link_cost(RadioId radio) const;
  [[nodiscard]] bool is_candidate(RadioId radio, const Route& route) const;
  [[nodiscard]] std::optional<RadioId> select_child(const Route& route, int& count) const;
  [[nodiscard]] std::optional<RadioId> select_proxy(RadioId target) const;

  const Context& context_;
  const SubjectTable& table_;
  const NeighborTable& neighbors_;
  Cycle cycle_ = 0;
  bool is_visited_ = false;
  Route route_;
  FrameKind pass_ = FrameKind::gather;
  Handoff token_;
  std::optional<RadioId> parent_, caller_, recruit_, lost_;
  bool must_return_ = false;
  /// A handoff to be made before anything else: as a proxy, or to return a surplus call.
  std::optional<Move> detour_;
  bool has_sent_block_ = false, needs_successor_ = false;
  std::vector<Edge> edges_;
  std::uint8_t member_count_ = 0;
  RadioId best_leader_ = 0;
  std::optional<RadioId> spread_leader_;
  bool has_heard_separate_walks_ = false;
};

}  // namespace ridgeline::core
