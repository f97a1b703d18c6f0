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
  std::optional<Handoff> handoff;
  std::optional<RadioId> leader;
  Content content = Content::none;
  int retry_count = 0;
};

enum class Visit : std::uint8_t { refused, rejected, proxy, repeated, first };

class TokenWalk {
 public:
  TokenWalk(const Context& context, const SubjectTable& table, const NeighborTable& neighbors, RelayLease& lease);

  void start_cycle(Cycle cycle);
  void start_walk(RadioId leader, double remaining_bytes);
  Visit receive_frame(RadioId sender, const FrameHeader& header, bool has_block, bool has_turn);
  std::optional<Move> plan_move(double time_share, double remaining_bytes);
  void record_result(const Move& move, bool is_delivered);

  [[nodiscard]] std::optional<RadioId> get_leader() const { return leader_; }
  [[nodiscard]] bool has_heard_better() const { return best_leader_ < leader_; }
  [[nodiscard]] bool has_heard_separate_walks() const { return has_heard_separate_walks_; }
  bool is_next_leader() const { return is_next_leader_; }
  int get_quota() const { return quota_level_ == 0 ? 0 : 32 * std::pow(1.5, quota_level_); }

 private:
  struct Edge {
    std::uint8_t failure_count = 0;
    std::uint8_t size = 0;
    bool is_done = false;
  };
  void start_pass(FrameKind pass, std::optional<RadioId> caller, bool must_return);
  void set_quota(double bytes) { quota_level_ = std::clamp<int>(std::log(std::max(bytes, 1.0) / 32) / std::log(1.5) + 0.5, 0, 7); }
  [[nodiscard]] std::optional<RadioId> select_child(int& count) const;
  [[nodiscard]] std::optional<RadioId> select_member() const;
  [[nodiscard]] std::optional<RadioId> select_volunteer() const;
  [[nodiscard]] std::optional<RadioId> select_proxy(RadioId target) const;
  Handoff finish_visit();

  const Context& context_;
  const SubjectTable& table_;
  const NeighborTable& neighbors_;
  RelayLease& lease_;
  Cycle cycle_ = 0;
  std::optional<RadioId> leader_, caller_;
  FrameKind pass_ = FrameKind::gather;
  bool must_return_ = false, has_recruited_ = false, is_next_leader_ = false, is_cut_ = false;
  bool is_appointing_ = false;
  int own_reach_ = 0, depth_ = 0, reach_ = 0, pinned_ = 0, size_ = 0, last_size_ = 1, quota_level_ = 0;
  std::optional<Move> detour_;
  std::optional<Handoff> return_;
  bool has_sent_block_ = false;
  std::vector<Edge> edges_;
  RadioId best_leader_ = 0;
  std::optional<RadioId> spread_leader_;
  bool has_heard_separate_walks_ = false;
};

}  // namespace ridgeline::core
