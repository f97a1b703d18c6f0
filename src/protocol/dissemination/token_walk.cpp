#include "protocol/dissemination/token_walk.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

namespace ridgeline::core {
namespace {

constexpr RadioId no_leader = UINT16_MAX;

}  // namespace

TokenWalk::TokenWalk(const Context& context, const SubjectTable& table,
                     const NeighborTable& neighbors)
    : context_(context),
      table_(table),
      neighbors_(neighbors),
      failure_counts_(table.get_size()),
      leaders_(table.get_size(), no_leader) {}

void TokenWalk::start_cycle(Cycle cycle) {
  cycle_ = cycle;
  leader_.reset();
  spread_leader_.reset();
  has_heard_separate_walks_ = is_resigning_ = false;
  std::ranges::fill(leaders_, no_leader);
}

void TokenWalk::start_pass(FrameKind pass, std::optional<RadioId> parent) {
  pass_ = pass;
  parent_ = parent;
  destination_.reset();
  recruit_.reset();
  has_sent_block_ = false;
  std::ranges::fill(failure_counts_, 0);
  if (!parent) {
    token_.visited = token_.frontier = {};
  }
}

void TokenWalk::start_walk(RadioId leader, bool is_resigning) {
  leader_ = leader;
  is_resigning_ = is_resigning;
  start_pass(FrameKind::gather, std::nullopt);
  select_recruit();
}

/// Offers from before a join may be for the same gap, so only one neighborhood's is accepted.
void TokenWalk::select_recruit() {
  if (pass_ != FrameKind::gather || neighbors_.get_join_cycle() == cycle_) {
    return;
  }
  int best_score = 0;
  for (RadioId radio = 0; radio < neighbors_.get_size(); ++radio) {
    const NeighborEntry& entry = neighbors_[radio];
    const int score = 100 + O(ow, 4) * entry.offer + std::min<int>(entry.margin_db, O(om, 8));
    if (entry.uplink_cycle == cycle_ && entry.offer > 0 && score > best_score) {
      best_score = score;
      recruit_ = radio;
    }
  }
}

Visit TokenWalk::receive_frame(RadioId sender, const FrameHeader& header) {
  const RadioId own_id = context_.get_own_id();
  leaders_[sender] = header.leader;
  if (header.kind == FrameKind::spread) {
    has_heard_separate_walks_ |= spread_leader_ && spread_leader_ != header.leader;
    spread_leader_ = header.leader;
  }
  if (!header.handoff || header.handoff->proxy.value_or(header.handoff->target) != own_id ||
      header.leader > leader_.value_or(no_leader) ||
      (header.leader == leader_ && header.kind < pass_)) {
    return Visit::refused;
  }
  const bool is_first = header.leader != leader_ || header.kind != pass_;
  token_ = *header.handoff;
  leader_ = header.leader;
  is_resigning_ = false;
  if (is_first) {
    start_pass(header.kind, sender);
  }
  if (header.role != Role::listener) token_.visited.insert(sender);
  if (recruit_ == sender) recruit_.reset();
  destination_ = token_.proxy ? std::optional(token_.target) : std::nullopt;
  if (!is_first || destination_) {
    return Visit::repeated;
  }
  select_recruit();
  for (RadioId radio = 0; radio < neighbors_.get_size(); ++radio) {
    if (neighbors_[radio].role == Role::relay && neighbors_[radio].walk_cycle >= cycle_ - 1 &&
        is_candidate(radio) && !token_.frontier.contains(radio)) {
      return Visit::bridge;
    }
  }
  return Visit::first;
}

bool TokenWalk::is_reachable(RadioId radio) const {
  return failure_counts_[radio] < (neighbors_[radio].walk_cycle == cycle_ ? O(maxp, 7) : neighbors_[radio].role == Role::relay ? O(maxf, 4) : O(maxs, 2));
}

bool TokenWalk::is_candidate(RadioId radio) const {
  return (neighbors_.is_member(radio) || radio == recruit_) && leaders_[radio] >= leader_ &&
         !token_.visited.contains(radio) && is_reachable(radio);
}

std::optional<RadioId> TokenWalk::extend_frontier() {
  std::optional<RadioId> best;
  const auto get_rank = [&](RadioId radio) {
    const NeighborEntry& entry = neighbors_[radio];
    return std::tuple(failure_counts_[radio], entry.walk_cycle < cycle_ - 1 && radio != recruit_,
                      entry.role != Role::relay && O(slast, 1), -entry.margin_db);
  };
  for (RadioId radio = 0; radio < neighbors_.get_size(); ++radio) {
    if (is_candidate(radio)) {
      token_.frontier.insert(radio);
      best = !best || get_rank(radio) < get_rank(*best) ? radio : best;
    }
  }
  return best;
}

std::optional<RadioId> TokenWalk::select_target() {
  if (destination_ && failure_counts_[*destination_] < O(maxd, 2)) {
    return destination_;
  }
  if (const std::optional<RadioId> next = extend_frontier()) {
    return next;
  }
  return token_.frontier.size() > 0 && parent_ && is_reachable(*parent_) ? parent_ : std::nullopt;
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
        failure_counts_[radio] > 0 || neighbors_[radio].walk_cycle == cycle_) {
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

Move TokenWalk::plan_move() {
  std::optional<RadioId> target = select_target();
  if (!target && pass_ == FrameKind::gather) {
    token_.visited.insert(context_.get_own_id());
    token_.member_count = static_cast<std::uint8_t>(token_.visited.size());
    start_pass(FrameKind::spread, std::nullopt);
    target = select_target();
  }
  Move move{pass_, leader_.value_or(no_leader), std::nullopt,
            pass_ == FrameKind::gather || !has_sent_block_ ||
                (target && !token_.visited.contains(*target) && target != parent_)};
  if (!target) {
    return move;
  }
  if (destination_ && pass_ == FrameKind::spread && token_.visited.contains(*target)) move.has_block = false;
  Handoff& handoff = move.handoff.emplace(token_);
  handoff.target = *target;
  handoff.visited.erase(context_.get_own_id());
  handoff.frontier.erase(*target);
  const int failure_count = failure_counts_[*target];
  handoff.proxy = failure_count % 3 != 0 ? select_proxy(*target) : std::nullopt;
  move.retry_count = handoff.proxy ? 0 : failure_count;
  if (handoff.proxy && neighbors_[*target].role == Role::relay && neighbors_[*target].walk_cycle < cycle_ - 1 && pass_ == FrameKind::gather && O(prec, 1)) {
    // The link is broken rather than lossy, so the proxy may have to stay.
    handoff.target = *std::exchange(handoff.proxy, std::nullopt);
    ++failure_counts_[*target];
  }
  if (is_resigning_) {
    move.leader = *target;
    leader_ = target;
  }
  return move;
}

void TokenWalk::record_result(const Move& move, bool is_delivered) {
  has_sent_block_ |= move.has_block;
  if (move.handoff && move.handoff->proxy) {
    ++failure_counts_[*move.handoff->proxy];
  }
  if (move.handoff && (!is_delivered || move.handoff->proxy || !token_.visited.contains(move.handoff->target))) {
    ++failure_counts_[move.handoff->target];
  }
  if (move.handoff && is_delivered && recruit_ == move.handoff->target) recruit_.reset();
  if (move.handoff && !is_reachable(move.handoff->target)) {
    token_.frontier.erase(move.handoff->target);
  }
}

}  // namespace ridgeline::core
