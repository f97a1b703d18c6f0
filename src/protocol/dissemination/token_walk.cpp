#include "protocol/dissemination/token_walk.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

namespace ridgeline::core {

TokenWalk::TokenWalk(const Context& context, const SubjectTable& table,
                     const NeighborTable& neighbors)
    : context_(context), table_(table), neighbors_(neighbors), edges_(table.get_size()) {}

void TokenWalk::start_cycle(Cycle cycle, bool is_member) {
  cycle_ = cycle;
  best_leader_ = UINT16_MAX;
  last_leader_ = is_visited_ ? route_.leader : UINT16_MAX;
  if (!is_member) parent_.reset(), std::ranges::fill(edges_, Edge{});
  spread_leader_.reset();
  detour_.reset();
  is_visited_ = has_heard_separate_walks_ = needs_successor_ = false;
  for (Edge& edge : edges_) edge.failure_count = 0;
}

int TokenWalk::count_children() const { return std::ranges::count(edges_, true, &Edge::is_child); }

void TokenWalk::start_pass(FrameKind pass, std::optional<RadioId> caller) {
  is_visited_ = true;
  pass_ = pass;
  caller_ = caller;
  must_return_ = caller && (pass == FrameKind::gather || token_.must_return);
  has_sent_block_ = false;
  for (Edge& edge : edges_) edge.failure_count = 0, edge.is_done = false;
  token_.visit_count = caller ? std::min(token_.visit_count + 1, 250) : 1;
  if (caller) edges_[*caller].is_done = true, edges_[*caller].is_child = false;
  invite_count_ = 0;
}

void TokenWalk::start_walk(RadioId leader, bool is_resigning) {
  const auto child = std::ranges::find(edges_, true, &Edge::is_child);
  route_ = {is_resigning && child != edges_.end() ? RadioId(child - edges_.begin()) : leader, 0};
  if (parent_) edges_[*parent_].is_child = true, edges_[*parent_].lost_count = 1;
  parent_.reset();
  token_ = {};
  lost_.reset();
  start_pass(FrameKind::gather, std::nullopt);
}

int TokenWalk::get_link_cost(RadioId radio) const {
  return 1 + (neighbors_[radio].margin_db < O(w1, 3) ? O(wc, 2) : 0) + (neighbors_[radio].margin_db < O(w2, 6) ? 1 : 0);
}

std::optional<RadioId> TokenWalk::select_invitee(const Route& route, Role role) const {
  std::optional<RadioId> best;
  int best_score = 0;
  for (RadioId radio = 0; radio < neighbors_.get_size(); ++radio) {
    const NeighborEntry& entry = neighbors_[radio];
    if (edges_[radio].is_done) continue;
    int score = 0;
    const int margin = std::clamp<int>(entry.margin_db, -5, O(om, 8));
    if (neighbors_.is_member(radio)) {
      if ((radio == lost_ && entry.walk_cycle < cycle_) || (entry.route_cycle >= cycle_ - 1 && entry.route.leader > route.leader && (entry.route_cycle == cycle_ || (entry.walk_cycle < cycle_ && entry.route.leader != last_leader_)))) score = 1000 + margin;
      else if (O(icost, 0) && role == Role::relay && entry.route_cycle >= cycle_ - 1 && entry.route.leader == route.leader)
        score = entry.route.cost - (entry.role == Role::standby ? O(sbc, 8) : 0) - route.cost - get_link_cost(radio) - O(hys, 2);
    } else if (entry.uplink_cycle >= cycle_ - O(oage, 0) && entry.offer > 0 && entry.walk_cycle < entry.uplink_cycle && neighbors_.get_join_cycle() < entry.uplink_cycle && role != Role::listener) {
      score = 500 + O(ow, 4) * entry.offer + margin;
    }
    if (score > best_score && (score > 900 || token_.invite_count < O(cred, 3))) best_score = score, best = radio;
  }
  if (best) STAT(best_score > 900 ? "imerge" : best_score > 400 ? "irecruit" : "icost");
  return best;
}

Visit TokenWalk::receive_frame(RadioId sender, const FrameHeader& header, bool has_block, bool has_turn) {
  const RadioId own_id = context_.get_own_id();
  if (header.route) {
    best_leader_ = std::min(best_leader_, header.route->leader);
    if (header.kind == FrameKind::spread) {
      has_heard_separate_walks_ |= spread_leader_ && spread_leader_ != header.route->leader;
      spread_leader_ = header.route->leader;
    }
  }
  if (header.wish == own_id && parent_ != sender && !edges_[sender].is_child) edges_[sender] = {0, 1, true, true};
  if (!header.handoff || header.handoff->proxy.value_or(header.handoff->target) != own_id) return Visit::refused;
  const Handoff& handoff = *header.handoff;
  const RadioId origin = handoff.origin.value_or(sender);
  if (handoff.is_rejected) return Visit::rejected;
  if (handoff.proxy) {
    if (!has_turn || (std::max(neighbors_[handoff.target].uplink_cycle, neighbors_[handoff.target].walk_cycle) < cycle_ - 6)) return Visit::refused;
    detour_ = {header.kind, handoff, header.route, Content::forward};
    detour_->handoff->origin = origin;
    edges_[handoff.target].failure_count = 0;
    edges_[sender].failure_count = 0;
    return Visit::proxy;
  }
  if (handoff.is_return) {
    if (!is_visited_ || header.kind != pass_) return Visit::refused;
    detour_.reset();
    token_.visit_count = handoff.visit_count;
    token_.invite_count = handoff.invite_count;
    lost_ = handoff.lost;
    edges_[origin].is_child = handoff.is_child;
    edges_[origin].lost_count = 0;
    return Visit::repeated;
  }
  if (header.kind == FrameKind::spread && !has_block) return Visit::refused;
  const Route offer{header.route->leader, std::uint8_t(std::min(header.route->cost + get_link_cost(sender), 250))};
  const bool is_first = !is_visited_ || offer.leader < route_.leader || (offer.leader == route_.leader && header.kind > pass_);
  if (header.kind == FrameKind::gather ? is_first || offer < route_ : !is_visited_ || offer.leader < route_.leader) {
    if (parent_ != origin) STAT("adopt");
    // The edge to the old parent is reversed, so the whole tree changes its leader.
    if (parent_ && parent_ != origin && (offer.leader != route_.leader || edges_[origin].is_child)) edges_[*parent_].is_child = true, edges_[*parent_].lost_count = 1;
    route_ = offer;
    parent_ = origin;
  }
  if (!is_first) {
    if (!handoff.is_child && parent_ != origin) return Visit::refused;
    STAT("bounce");
    detour_ = Move{header.kind, Handoff{.target = origin, .is_return = true, .is_child = parent_ == origin, .lost = handoff.lost == own_id ? std::nullopt : handoff.lost, .visit_count = handoff.visit_count, .invite_count = handoff.invite_count}};
    edges_[origin].failure_count = 0;
    return Visit::repeated;
  }
  detour_.reset();
  token_ = handoff;
  member_count_ = handoff.member_count;
  lost_ = handoff.lost == own_id ? std::nullopt : handoff.lost;
  start_pass(header.kind, origin);
  return Visit::first;
}

std::optional<RadioId> TokenWalk::select_child(const Route& route, int& count) const {
  std::optional<RadioId> best;
  const auto get_rank = [&](RadioId radio) {
    return std::tuple(edges_[radio].failure_count >= 3, !edges_[radio].is_child, -neighbors_[radio].margin_db);
  };
  count = 0;
  for (RadioId radio = 0; radio < neighbors_.get_size(); ++radio) {
    if (edges_[radio].is_child && !edges_[radio].is_done) {
      ++count;
      best = !best || get_rank(radio) < get_rank(*best) ? radio : best;
    }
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
        edges_[radio].failure_count > 0 || (detour_ && detour_->handoff->origin == radio)) {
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

std::optional<Move> TokenWalk::plan_move(Role role, double time_share) {
  const int own_cost = role == Role::standby ? O(sbc, 8) : 0;
  Move move;
  if (detour_) {
    Handoff& handoff = *detour_->handoff;
    if (handoff.origin && edges_[handoff.target].failure_count >= O(maxd, 1)) detour_ = Move{detour_->pass, Handoff{.target = *handoff.origin, .is_rejected = true, .is_return = true}};
    move = *detour_;
  } else {
    const Route route{route_.leader, std::uint8_t(std::min(route_.cost + own_cost, 250))};
    int count = 0;
    std::optional<RadioId> child = select_child(route, count);
    if (pass_ == FrameKind::gather && time_share > O(gdead, 0.6)) child.reset();
    if (!child && pass_ == FrameKind::gather && time_share < O(idead, 0.5) && invite_count_ < O(inv, 2) && (child = select_invitee(route, role))) ++invite_count_, token_.invite_count = std::min(token_.invite_count + 1, 7);
    if (!child && !must_return_ && pass_ == FrameKind::gather) {
      member_count_ = token_.visit_count;
      lost_.reset();
      start_pass(FrameKind::spread, std::nullopt);
      child = select_child(route, count);
    }
    move.pass = pass_;
    if (pass_ == FrameKind::gather) move.content = child ? Content::none : Content::upward;
    else if (!has_sent_block_ || (child && edges_[*child].failure_count > 0)) move.content = Content::block;
    if (child || move.content == Content::block) move.route = route;
    if (move.content == Content::block && parent_) {
      double best_cost = route_.cost - O(hys, 0.5);
      for (RadioId radio = 0; radio < neighbors_.get_size(); ++radio) {
        const NeighborEntry& entry = neighbors_[radio];
        const double cost = entry.route.cost + get_link_cost(radio) - 0.01 * std::min<int>(entry.margin_db, 10) + radio * 1e-6;
        if (entry.role == Role::relay && entry.route_cycle >= cycle_ - 1 && entry.route.leader == route_.leader && !edges_[radio].is_child && cost < best_cost && radio != parent_) best_cost = cost, move.wish = radio;
      }
    }
    if (child) {
      move.handoff = Handoff{.target = *child, .is_child = edges_[*child].is_child, .must_return = pass_ == FrameKind::spread && (must_return_ || count > 1), .member_count = member_count_};
    } else if (must_return_) {
      move.handoff = Handoff{.target = *caller_, .is_return = true, .is_child = parent_ == caller_};
    } else {
      return move.content == Content::none ? std::nullopt : std::optional(move);
    }
    move.handoff->visit_count = token_.visit_count;
    move.handoff->invite_count = token_.invite_count;
    move.handoff->lost = pass_ == FrameKind::gather ? lost_ : std::nullopt;
  }
  const int failure_count = edges_[move.handoff->target].failure_count;
  if (failure_count >= O(maxp, 12)) return std::nullopt;
  move.handoff->proxy = failure_count % 3 != 0 && !move.handoff->origin && !move.handoff->is_rejected ? select_proxy(move.handoff->target) : std::nullopt;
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
  if (handoff.is_return) {
    // A subtree that cannot return the token still spreads what it has gathered.
    if (edge.failure_count >= O(maxp, 12)) { STAT("noreturn"); must_return_ = false; }
  } else if (is_delivered) {
    edge.is_done = true;
  } else if (edge.is_done = false; edge.failure_count >= (edge.is_child ? edge.lost_count > 0 ? O(maxl, 3) : O(maxf, 6) : O(maxs, 1))) {
    edge.is_done = true;
    if (edge.is_child) { STAT(pass_ == FrameKind::gather ? "lostg" : "losts"); lost_ = handoff.target; edge.is_child = ++edge.lost_count < O(lostn, 3); }
  }
  if (!handoff.is_return && !is_delivered && edge.is_child && pass_ == FrameKind::gather && neighbors_[handoff.target].walk_cycle < cycle_ - O(brk, 2) && edge.failure_count == 1) {
    // The link is broken rather than lossy, so a proxy has to become a relay.
    if (const auto proxy = select_proxy(handoff.target); proxy && edge.lost_count == 0) { STAT("broken"); lost_ = handoff.target; edge.is_done = true; edge.lost_count = 1; edges_[*proxy].is_child = true; }
  }
}

}  // namespace ridgeline::core
