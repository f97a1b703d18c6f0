#include "protocol/dissemination/token_walk.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

namespace ridgeline::core {

TokenWalk::TokenWalk(const Context& context, const SubjectTable& table,
                     const NeighborTable& neighbors, RelayLease& lease)
    : context_(context), table_(table), neighbors_(neighbors), lease_(lease), edges_(table.get_size()) {}

void TokenWalk::start_cycle(Cycle cycle) {
  cycle_ = cycle;
  best_leader_ = UINT16_MAX;
  spread_leader_.reset();
  detour_.reset();
  leader_.reset();
  is_next_leader_ = has_heard_separate_walks_ = false;
  std::ranges::fill(edges_, Edge{});
}

void TokenWalk::start_pass(FrameKind pass, std::optional<RadioId> caller, bool must_return) {
  pass_ = pass;
  caller_ = caller;
  must_return_ = must_return;
  has_sent_block_ = has_recruited_ = is_cut_ = false;
  return_.reset();
  reach_ = own_reach_ = pinned_ = 0;
  size_ = 1;
  for (Edge& edge : edges_) edge = {0, pass == FrameKind::gather ? std::uint8_t{0} : edge.size, false};
  if (caller) edges_[*caller].is_done = true;
}

void TokenWalk::start_walk(RadioId leader, double remaining_bytes) {
  leader_ = leader;
  depth_ = 0;
  is_next_leader_ = true;
  set_quota(remaining_bytes * O(gq, 0.3) / (last_size_ + 2));
  start_pass(FrameKind::gather, std::nullopt, false);
}

Visit TokenWalk::receive_frame(RadioId sender, const FrameHeader& header, bool has_block, bool has_turn) {
  const RadioId own_id = context_.get_own_id();
  if (header.leader) {
    best_leader_ = std::min(best_leader_, *header.leader);
    if (header.kind == FrameKind::spread) {
      has_heard_separate_walks_ |= spread_leader_ && spread_leader_ != header.leader;
      spread_leader_ = header.leader;
    }
  }
  if (!header.handoff || header.handoff->proxy.value_or(header.handoff->target) != own_id) return Visit::refused;
  const Handoff& handoff = *header.handoff;
  const RadioId origin = handoff.origin.value_or(sender);
  if (handoff.kind == HandoffKind::rejection) return Visit::rejected;
  if (handoff.proxy) {
    if (!has_turn || (std::max(neighbors_[handoff.target].uplink_cycle, neighbors_[handoff.target].walk_cycle) < cycle_ - 2 * context_.schedule.get_shard_count())) return Visit::refused;
    detour_ = {header.kind, handoff, header.leader, Content::forward};
    detour_->handoff->origin = origin;
    edges_[handoff.target].failure_count = edges_[sender].failure_count = 0;
    return Visit::proxy;
  }
  if (handoff.kind == HandoffKind::result) {
    if (!leader_ || header.kind != pass_ || !edges_[origin].is_done) return Visit::refused;
    detour_.reset();
    if (pass_ == FrameKind::gather) {
      edges_[origin].size = handoff.size;
      size_ += handoff.size;
      reach_ = std::max(reach_, handoff.reach - 1);
      pinned_ = std::max<int>(pinned_, handoff.pinned);
      is_cut_ |= handoff.size > 0 && handoff.reach == 0;
      has_recruited_ |= handoff.has_recruited;
    }
    return Visit::repeated;
  }
  if (header.kind == FrameKind::spread && !has_block) return Visit::refused;
  if (leader_ && (header.leader > leader_ || (header.leader == leader_ && header.kind <= pass_))) {
    STAT("bounce");
    detour_ = Move{header.kind, Handoff{.target = origin, .kind = HandoffKind::result, .has_recruited = handoff.has_recruited}};
    edges_[origin].failure_count = 0;
    return Visit::repeated;
  }
  detour_.reset();
  if (leader_ != header.leader) std::ranges::fill(edges_, Edge{});
  leader_ = header.leader;
  depth_ = handoff.depth + 1;
  quota_level_ = handoff.quota_level;
  is_next_leader_ = header.kind == FrameKind::spread && handoff.kind == HandoffKind::appointment;
  if (is_next_leader_) last_size_ = size_;
  start_pass(header.kind, origin, header.kind == FrameKind::gather || handoff.must_return);
  has_recruited_ = handoff.has_recruited;
  if (header.kind == FrameKind::gather && handoff.kind == HandoffKind::appointment) lease_.renew_lease();
  for (RadioId radio = 0; radio < neighbors_.get_size(); ++radio) {
    const NeighborEntry& entry = neighbors_[radio];
    if (entry.walk_cycle == cycle_ && entry.is_open && entry.leader == leader_ && entry.role == Role::relay && entry.margin_db >= O(strong, 3) && !is_driving(table_[radio].track.motion))
      own_reach_ = std::max(own_reach_, std::min(depth_ - 1 - entry.depth, 7));
  }
  return Visit::first;
}

std::optional<RadioId> TokenWalk::select_child(int& count) const {
  std::optional<RadioId> best;
  for (RadioId radio = 0; radio < neighbors_.get_size(); ++radio) {
    if (edges_[radio].size > 0 && !edges_[radio].is_done) {
      ++count;
      best = !best || edges_[radio].size < edges_[*best].size ? radio : best;
    }
  }
  return best;
}

std::optional<RadioId> TokenWalk::select_member() const {
  std::optional<RadioId> best;
  const auto get_rank = [&](RadioId radio) {
    return std::tuple(edges_[radio].failure_count >= O(fsw, 1), neighbors_[radio].walk_cycle < cycle_ - 1, neighbors_[radio].margin_db * O(ord, -1));
  };
  for (RadioId radio = 0; radio < neighbors_.get_size(); ++radio) {
    const NeighborEntry& entry = neighbors_[radio];
    if (neighbors_.is_member(radio) && !edges_[radio].is_done && (entry.visit_cycle < cycle_ || entry.leader > leader_))
      best = !best || get_rank(radio) < get_rank(*best) ? radio : best;
  }
  return best;
}

std::optional<RadioId> TokenWalk::select_volunteer() const {
  std::optional<RadioId> best;
  int best_score = 0;
  for (RadioId radio = 0; radio < neighbors_.get_size(); ++radio) {
    const NeighborEntry& entry = neighbors_[radio];
    const int score = 100 + O(ow, 4) * entry.offer + std::min<int>(entry.margin_db, O(om, 8));
    if (entry.uplink_cycle >= cycle_ - O(oage, 0) && entry.offer > 0 && !edges_[radio].is_done && entry.walk_cycle < entry.uplink_cycle && neighbors_.get_join_cycle() < entry.uplink_cycle && score > best_score)
      best_score = score, best = radio;
  }
  return best;
}

/// Loss is independent per link, so the neighbor nearest to the target most likely reaches it.
std::optional<RadioId> TokenWalk::select_proxy(RadioId target) const {
  const bool has_position = table_[target].track.confirmed_time_s != no_time;
  const Position goal = get_cell_center(table_[has_position ? target : context_.get_own_id()].track.cell);
  const std::uint32_t own_cm = get_distance_cm(goal, get_cell_center(table_[context_.get_own_id()].track.cell));
  std::optional<RadioId> best;
  double best_cm = own_cm + 20000.0;
  for (RadioId radio = 0; radio < neighbors_.get_size(); ++radio) {
    if (radio == target || !neighbors_.is_neighbor(radio) || neighbors_.is_member(radio) ||
        edges_[radio].failure_count > 0 || edges_[radio].is_done) {
      continue;
    }
    const double distance_cm = get_distance_cm(goal, get_cell_center(table_[radio].track.cell)) +
        std::max(0, 6 - neighbors_[radio].margin_db) * O(pm, 0.05) * own_cm;
    if (distance_cm < best_cm) {
      best_cm = distance_cm;
      best = radio;
    }
  }
  return best;
}

Handoff TokenWalk::finish_visit() {
  const bool was_relay = lease_.get_role() == Role::relay;
  if (!was_relay && size_ > 1) STAT("jchild"), lease_.renew_lease();
  int pinned = std::max(pinned_ - 1, 0);
  if (was_relay && !is_cut_ && pinned_ == 0 && lease_.may_resign()) {
    STAT("resign");
    lease_.resign();
    pinned = reach_ + 1;
  }
  const bool is_relay = lease_.get_role() == Role::relay;
  return {.target = *caller_, .kind = HandoffKind::result, .has_recruited = has_recruited_, .size = std::uint8_t(is_relay || size_ > 1 ? std::min(size_, 200) : 0),
          .reach = std::uint8_t(is_relay && !is_driving(table_[context_.get_own_id()].track.motion) ? std::max(reach_, own_reach_) : reach_), .pinned = std::uint8_t(pinned)};
}

std::optional<Move> TokenWalk::plan_move(double time_share, double remaining_bytes) {
  Move move;
  if (detour_) {
    Handoff& handoff = *detour_->handoff;
    if (handoff.origin && edges_[handoff.target].failure_count >= O(maxd, 1)) detour_ = Move{detour_->pass, Handoff{.target = *handoff.origin, .kind = HandoffKind::rejection}};
    move = *detour_;
  } else if (pass_ == FrameKind::gather) {
    std::optional<RadioId> next;
    HandoffKind kind = HandoffKind::call;
    if (!return_ && time_share < O(gdead, 0.6)) {
      if (lease_.needs_successor() && (next = select_proxy(context_.get_own_id())) && neighbors_[*next].margin_db >= 25 && table_[*next].track.motion == foot_motion) kind = HandoffKind::appointment, STAT("succ");
      else next = select_member();
      if (next && kind == HandoffKind::call && edges_[*next].failure_count == 1 && neighbors_[*next].walk_cycle < cycle_ - 1) {
        // The link is broken rather than lossy, so a proxy has to become a relay.
        ++edges_[*next].failure_count;
        STAT("broken");
        next = select_proxy(*next).value_or(*next);
      }
      if (!next && (!has_recruited_ || !O(onerec, 1)) && lease_.get_role() == Role::relay && (next = select_volunteer())) STAT("recruit"), has_recruited_ = true;
    }
    if (next) {
      move = {pass_, Handoff{.target = *next, .kind = kind, .depth = std::uint8_t(depth_), .quota_level = std::uint8_t(quota_level_)}, leader_};
    } else if (must_return_) {
      if (!return_) return_ = finish_visit();
      return_->has_recruited = false;
      move = {pass_, return_, std::nullopt, Content::upward};
    } else {
      last_size_ = size_;
      STAT("gt", 0, time_share);
      set_quota(remaining_bytes * O(sq, 0.55) / (size_ + 1));
      is_appointing_ = is_next_leader_ && pinned_ == 0 && std::ranges::count_if(edges_, [](const Edge& edge) { return edge.size > 0; }) == 1 && lease_.may_resign();
      start_pass(FrameKind::spread, std::nullopt, false);
    }
  }
  if (!detour_ && pass_ == FrameKind::spread) {
    int count = 0;
    const std::optional<RadioId> child = select_child(count);
    move.pass = pass_;
    if (!has_sent_block_ || (child && edges_[*child].failure_count > 0)) move.content = Content::block;
    if (child || move.content == Content::block) move.leader = leader_;
    if (child) {
      move.handoff = Handoff{.target = *child, .kind = is_appointing_ && !caller_ ? HandoffKind::appointment : HandoffKind::call, .must_return = must_return_ || count > 1, .quota_level = std::uint8_t(quota_level_)};
    } else if (must_return_) {
      move.handoff = Handoff{.target = *caller_, .kind = HandoffKind::result};
    } else {
      return move.content == Content::none ? std::nullopt : std::optional(move);
    }
  }
  const int failure_count = edges_[move.handoff->target].failure_count;
  if (failure_count >= O(maxp, 12)) return std::nullopt;
  move.handoff->proxy = failure_count % int(O(pcyc, 4)) != 0 && !move.handoff->origin && move.handoff->kind != HandoffKind::rejection ? select_proxy(move.handoff->target) : std::nullopt;
  move.retry_count = move.handoff->proxy ? 0 : failure_count;
  return move;
}

void TokenWalk::record_result(const Move& move, bool is_delivered) {
  has_sent_block_ |= move.content == Content::block;
  if (!move.handoff) return;
  const Handoff& handoff = *move.handoff;
  Edge& edge = edges_[handoff.target];
  if (!is_delivered) {
    ++edge.failure_count;
    if (handoff.proxy) ++edges_[*handoff.proxy].failure_count;
  }
  if (detour_) return;
  if (handoff.kind == HandoffKind::result) {
    // A subtree that cannot return the token still spreads what it has gathered.
    if (edge.failure_count >= O(maxp, 12)) { STAT("noreturn"); must_return_ = false; }
    return;
  }
  const bool is_member = pass_ == FrameKind::spread || neighbors_.is_member(handoff.target);
  edge.is_done = is_delivered || edge.failure_count >= (pass_ == FrameKind::spread ? O(maxsp, 8) : !is_member ? 1 : neighbors_[handoff.target].walk_cycle < cycle_ - 1 ? O(maxl, 3) : O(maxf, 6));
  if (!is_delivered && edge.is_done && is_member) STAT(pass_ == FrameKind::gather ? "lostg" : "losts");
  if (is_delivered && pass_ == FrameKind::spread && handoff.kind == HandoffKind::appointment) is_next_leader_ = false, lease_.resign();
}

}  // namespace ridgeline::core
