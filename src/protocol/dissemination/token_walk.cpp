#include "protocol/dissemination/token_walk.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

namespace ridgeline::core {
namespace {
template <typename Predicate>
void erase_frontier(Handoff& token, Predicate predicate) { token.frontier.resize(std::remove_if(token.frontier.begin(), token.frontier.end(), predicate) - token.frontier.begin()); }
int find_index(const Handoff& token, RadioId radio) { return std::ranges::find(token.path, radio) - token.path.begin(); }
bool is_in_path(const Handoff& token, RadioId radio) { return find_index(token, radio) < int(token.path.size()); }
}

TokenWalk::TokenWalk(const Context& context, const SubjectTable& table,
                     const NeighborTable& neighbors, RelayLease& lease)
    : context_(context), table_(table), neighbors_(neighbors), lease_(lease), failure_counts_(table.get_size()) {}

void TokenWalk::start_cycle(Cycle cycle) {
  cycle_ = cycle;
  best_leader_ = UINT16_MAX;
  spread_leader_.reset();
  leader_.reset();
  was_visited_ = has_heard_separate_walks_ = false;
}

void TokenWalk::start_pass(FrameKind pass) {
  pass_ = pass;
  was_visited_ = true;
  std::ranges::fill(failure_counts_, 0);
}

void TokenWalk::start_walk(RadioId leader) {
  leader_ = leader;
  token_.path = {};
  token_.frontier = {};
  is_resigning_ = lease_.get_role() != Role::relay;
  start_pass(FrameKind::gather);
  visit_radio(context_.get_own_id(), -1);
}

bool TokenWalk::is_weak(RadioId radio, double margin_db) const {
  return neighbors_[radio].margin_db < margin_db || neighbors_[radio].walk_cycle < cycle_ - O(wage, 1) || (O(drv, 1) && (is_driving(table_[radio].track.motion) || is_driving(table_[context_.get_own_id()].track.motion)));
}

void TokenWalk::visit_radio(RadioId radio, int absent_count) {
  path_index_ = find_index(token_, radio);
  needs_block_ = !is_in_path(token_, radio);
  recruit_.reset();
  if (!needs_block_) return;
  if (!token_.path.append(radio)) { token_.frontier = {}; return; }
  erase_frontier(token_, [&](const FrontierEntry& entry) { return entry.radio == radio; });
  bool is_bridge = false;
  const bool is_relay = lease_.get_role() == Role::relay;
  for (RadioId other = 0; other < neighbors_.get_size(); ++other) {
    const NeighborEntry& neighbor = neighbors_[other];
    if (!neighbors_.is_member(other) || is_in_path(token_, other) || (neighbor.walk_cycle == cycle_ && neighbor.leader < leader_)) continue;
    const bool weak = is_weak(other, O(strong, 3));
    const auto entry = std::ranges::find(token_.frontier, other, &FrontierEntry::radio);
    if (entry == token_.frontier.end()) {
      token_.frontier.append({other, std::uint8_t(path_index_), weak});
      is_bridge |= neighbor.walk_cycle >= cycle_ - 2;
    } else if (!weak || entry->is_weak) {
      is_bridge |= entry->is_weak && !weak;
      *entry = {other, std::uint8_t(path_index_), weak};
    }
  }
  if (absent_count >= 0) {
    if (is_relay && !is_bridge && !(token_.is_weak && O(wkeep, 0)) && lease_.may_resign()) STAT("resign"), lease_.resign();
    else if (!is_relay && pass_ == FrameKind::gather && lease_.has_offered()) {
      if (is_bridge) STAT("jbridge"), lease_.renew_lease();
      else lease_.record_visit(absent_count);
    }
  }
  if (pass_ == FrameKind::gather && (is_relay || radio != context_.get_own_id())) recruit_ = select_volunteer();
}

bool TokenWalk::receive_frame(RadioId sender, const FrameHeader& header, bool has_content, int absent_count) {
  const RadioId own_id = context_.get_own_id();
  best_leader_ = std::min(best_leader_, header.leader);
  if (header.kind == FrameKind::spread) {
    has_heard_separate_walks_ |= spread_leader_ && spread_leader_ != header.leader;
    spread_leader_ = header.leader;
  }
  if (!header.handoff) return false;
  const Handoff& handoff = *header.handoff;
  was_visited_ |= is_in_path(handoff, own_id);
  if (handoff.is_weak && !is_weak(sender, O(bstrong, 6)) && !is_weak(handoff.target, O(bstrong, 6))) bridge_cycle_ = cycle_;
  if (handoff.proxy.value_or(handoff.target) != own_id || !has_content ||
      (leader_ && (header.leader > leader_ || (header.leader == leader_ && header.kind < pass_)))) return false;
  if (header.leader != leader_ || header.kind != pass_) start_pass(header.kind);
  token_ = handoff;
  leader_ = header.leader;
  is_resigning_ = false;
  const bool is_substitute = handoff.proxy && neighbors_[handoff.target].margin_db >= O(subst, 55) && std::max(neighbors_[handoff.target].uplink_cycle, neighbors_[handoff.target].walk_cycle) >= cycle_ - 4;
  if (handoff.proxy) STAT(is_substitute ? "subst" : "fwd");
  visit_radio(is_substitute ? handoff.target : own_id, handoff.proxy ? -1 : absent_count);
  if (handoff.proxy && !is_substitute && handoff.is_weak && !is_weak(sender, O(strong, 3)) && !is_weak(handoff.target, O(strong, 3)) && O(pjoin, 1)) STAT("jproxy"), lease_.renew_lease();
  return true;
}

bool TokenWalk::is_reachable(RadioId radio) const {
  return failure_counts_[radio] < (is_in_path(token_, radio) ? O(maxp, 9) : neighbors_[radio].walk_cycle >= cycle_ - 1 ? O(maxf, 6) : O(maxl, 3));
}

std::optional<RadioId> TokenWalk::select_volunteer() const {
  std::optional<RadioId> best;
  int best_score = 0;
  for (RadioId radio = 0; radio < neighbors_.get_size(); ++radio) {
    const NeighborEntry& entry = neighbors_[radio];
    const int score = 100 + O(ow, 4) * entry.offer + std::min<int>(entry.margin_db, O(om, 8));
    if (entry.uplink_cycle >= cycle_ - O(oage, 0) && entry.offer > 0 && failure_counts_[radio] == 0 && entry.walk_cycle < entry.uplink_cycle && neighbors_.get_join_cycle() < entry.uplink_cycle && score > best_score)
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
        failure_counts_[radio] > 0) {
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

std::optional<RadioId> TokenWalk::select_target() {
  if (recruit_ && failure_counts_[*recruit_] == 0) { STAT("recruit"); return recruit_; }
  erase_frontier(token_, [&](const FrontierEntry& entry) { return entry.path_index >= path_index_ && !is_reachable(entry.radio) && (STAT("lost"), true); });
  std::optional<RadioId> best;
  const auto get_rank = [&](RadioId radio) {
    return std::tuple(failure_counts_[radio] >= O(fsw, 3), neighbors_[radio].walk_cycle < cycle_ - 1, O(geo, 0) ? int(get_distance_cm(get_cell_center(table_[radio].track.cell), get_cell_center(table_[context_.get_own_id()].track.cell))) : -neighbors_[radio].margin_db);
  };
  for (const FrontierEntry& entry : token_.frontier) {
    if (entry.path_index >= path_index_ || (neighbors_.is_member(entry.radio) && failure_counts_[entry.radio] == 0)) best = !best || get_rank(entry.radio) < get_rank(*best) ? entry.radio : best;
  }
  while (!best && token_.frontier.size() > 0) {
    const int goal = std::ranges::max(token_.frontier, {}, &FrontierEntry::path_index).path_index;
    const auto rank = [&](RadioId radio) { return std::pair(!neighbors_.is_neighbor(radio), failure_counts_[radio] / 3); };
    for (int index = goal; index < path_index_; ++index) {
      const RadioId radio = token_.path.begin()[index];
      if ((neighbors_.is_neighbor(radio) || index + 1 == path_index_) && is_reachable(radio) && (!best || rank(radio) < rank(*best))) best = radio;
    }
    if (!best) STAT("noreturn"), erase_frontier(token_, [&](const FrontierEntry& entry) { return entry.path_index == goal; });
  }
  return best;
}

std::optional<Move> TokenWalk::plan_move(double time_share) {
  std::optional<RadioId> target = select_target();
  if (pass_ == FrameKind::gather && (!target || time_share > O(gdead, 0.6))) {
    STAT("gt", 0, time_share);
    STAT("members", 0, token_.path.size());
    const RadioId radio = token_.path.begin()[std::min<int>(path_index_, token_.path.size() - 1)];
    token_ = {.member_count = static_cast<std::uint8_t>(token_.path.size())};
    start_pass(FrameKind::spread);
    visit_radio(radio, -1);
    target = select_target();
  }
  Move move{pass_, *leader_, std::nullopt, pass_ == FrameKind::gather || needs_block_ ? Content::block : Content::none};
  if (!target) return move.content == Content::none ? std::nullopt : std::optional(move);
  Handoff& handoff = move.handoff.emplace(token_);
  handoff.target = *target;
  handoff.is_weak = std::ranges::any_of(token_.frontier, [&](const FrontierEntry& entry) { return entry.radio == target && entry.is_weak; });
  const int failure_count = failure_counts_[*target];
  handoff.proxy = failure_count % int(O(pcyc, 4)) != 0 ? select_proxy(*target) : std::nullopt;
  erase_frontier(handoff, [&](const FrontierEntry& entry) { return entry.radio == target && !handoff.proxy; });
  move.retry_count = handoff.proxy ? 0 : failure_count;
  if (move.retry_count > 0) move.content = Content::block;
  if (is_resigning_) leader_ = move.leader = *target;
  return move;
}

void TokenWalk::record_result(const Move& move, bool is_delivered) {
  needs_block_ = false;
  if (!is_delivered || (move.handoff->proxy)) {
    ++failure_counts_[move.handoff->target];
    if (move.handoff->proxy) ++failure_counts_[*move.handoff->proxy];
  }
}

}  // namespace ridgeline::core
