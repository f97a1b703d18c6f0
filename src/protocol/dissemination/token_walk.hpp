#pragma once

#include <cmath>
#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/dissemination/relay_lease.hpp"
#include "protocol/subject_table.hpp"

namespace ridgeline::core {

enum class Content : std::uint8_t { none, upward, block, forward };

struct Move {
  FrameKind pass = FrameKind::gather;
  RadioId leader = 0;
  std::optional<Handoff> handoff;
  Content content = Content::none;
  int retry_count = 0;
};

class TokenWalk {
 public:
  TokenWalk(const Context& context, const SubjectTable& table, const NeighborTable& neighbors, RelayLease& lease);

  void start_cycle(Cycle cycle);
  void start_walk(RadioId leader);
  bool receive_frame(RadioId sender, const FrameHeader& header, bool has_content, int absent_count);
  std::optional<Move> plan_move(double time_share);
  void record_result(const Move& move, bool is_delivered);

  [[nodiscard]] std::optional<RadioId> get_leader() const { return leader_; }
  [[nodiscard]] bool has_heard_better() const { return best_leader_ < leader_; }
  [[nodiscard]] bool has_heard_separate_walks() const { return has_heard_separate_walks_; }
  bool was_visited() const { return was_visited_; }
  bool could_bridge() const { return bridge_cycle_ >= cycle_ - 1; }

 private:
  void start_pass(FrameKind pass);
  void visit_radio(RadioId radio, int absent_count);
  bool is_weak(RadioId radio, double margin_db) const;
  bool is_reachable(RadioId radio) const;
  [[nodiscard]] std::optional<RadioId> select_target();
  [[nodiscard]] std::optional<RadioId> select_volunteer() const;
  [[nodiscard]] std::optional<RadioId> select_proxy(RadioId target) const;

  const Context& context_;
  const SubjectTable& table_;
  const NeighborTable& neighbors_;
  RelayLease& lease_;
  Cycle cycle_ = 0, bridge_cycle_ = never;
  std::optional<RadioId> leader_, recruit_;
  FrameKind pass_ = FrameKind::gather;
  Handoff token_;
  int path_index_ = 0;
  bool needs_block_ = false, is_resigning_ = false, was_visited_ = false;
  std::vector<std::uint8_t> failure_counts_;
  RadioId best_leader_ = 0;
  std::optional<RadioId> spread_leader_;
  bool has_heard_separate_walks_ = false;
};

}  // namespace ridgeline::core
