#include "protocol/dissemination/relay_selection.hpp"

#include <algorithm>
#include <cmath>

namespace ridgeline::core {
namespace {

constexpr float backup_margin_db = 20;
constexpr int max_backup_rank = 6;
constexpr int lease_cycles = 3;
constexpr int resignation_period = 2;
constexpr float strong_link_db = 7;
constexpr float link_cost_db = 2;
constexpr int hop_cost = 2;
constexpr int aboard_cost = 1;
constexpr float parent_hysteresis = 0.2F;
constexpr float firm_hysteresis = 4.5F;
constexpr float switch_share = 0.25F;
constexpr int min_foreign_count = 2;
constexpr int dense_relay_count = 5;
constexpr int side_wait_turns = 80;
constexpr float size_bonus = 0.3F;
constexpr float weak_link_db = 1;
constexpr float bypass_db = 9;
constexpr float gather_share = 0.2F;
constexpr float gather_slack = 1.7F;
constexpr float spread_share = 0.33F;
constexpr float orphan_share = 0.62F;
constexpr float orphan_depth_share = 0.003F;
constexpr int gap_turns = 4;
constexpr int repeat_wait_turns = 40;
constexpr int bridge_wait_turns = 100;
constexpr int junior_wait_turns = 220;
constexpr float join_margin_db = 16;
constexpr float join_turns_per_db = 3;
constexpr int join_jitter_turns = 12;
constexpr double min_relay_slack = 0.001;
constexpr double min_join_slack = 0.005;

int count_earlier_relays(const FloodHeader& parent, RadioId child) {
  int count = 0;
  for (const Grant& grant : parent.grants) {
    if (grant.child == child) break;
    count += grant.subtree_size;
  }
  return count;
}

}  // namespace

int RelaySelection::get_turn(float share) const {
  return static_cast<int>(share * static_cast<float>(context_.schedule.get_slot_count(SlotKind::relay)));
}

int RelaySelection::count_subtree(RadioId relay) const {
  int count = 1;
  for (const RelayEntry& entry : relays_.get_entries()) {
    count += entry.header.parent == relay ? entry.header.subtree_size : 0;
  }
  return std::min(count, max_tree_size);
}

std::optional<RadioId> RelaySelection::find_principal() const {
  const auto entries = relays_.get_entries();
  const auto nearest = std::ranges::max_element(entries, {}, &RelayEntry::margin_db);
  if (nearest == entries.end() || nearest->margin_db < backup_margin_db || neighbors_.get_rank() > max_backup_rank ||
      neighbors_[nearest->radio].heard_cycle < cycle_ - 3 || fitness_.energy_slack < min_relay_slack) {
    return std::nullopt;
  }
  const bool hears_links = (!nearest->header.parent || relays_.find_entry(nearest->header.parent) != nullptr) &&
                           count_subtree(nearest->radio) >= 0.7 * nearest->header.subtree_size && nearest->spread_cycle == cycle_ - 1;
  return hears_links ? std::optional(nearest->radio) : std::nullopt;
}

void RelaySelection::start_cycle(Cycle cycle, const RelayFitness& fitness) {
  if (!relays_.get_entries().empty() || cycle != cycle_ + 1) {
    covered_cycle_ = cycle;
  }
  if (const RelayEntry* own = relays_.find_entry(context_.get_own_id()); own != nullptr && own->header.tree.is_attached) attached_cycle_ = own->spread_cycle;
  cycle_ = cycle;
  fitness_ = fitness;
  const RadioId own_id = context_.get_own_id();
  team_ = relays_.find_entry(own_id) != nullptr ? own_id : find_principal();
  parent_cycle_ = !is_relay() || count_subtree(own_id) > 1 ? cycle : parent_cycle_;
  jitter_ = context_.draw_share();
  spread_count_ = 0;
  is_gather_cancelled_ = is_spread_cancelled_ = is_join_cancelled_ = false;
}

int RelaySelection::get_link_cost(const RelayEntry& parent) const {
  return hop_cost + (fitness_.is_aboard ? aboard_cost : 0) + static_cast<int>(std::max(0.0F, strong_link_db - parent.margin_db) / link_cost_db);
}

const RelayEntry* RelaySelection::select_parent(RadioId relay, TreeId tree) const {
  const RelayEntry* own = relays_.find_entry(relay);
  const RelayEntry* best = nullptr;
  float best_cost = 0;
  const float hysteresis = relay == context_.get_own_id() && jitter_ < switch_share ? parent_hysteresis : firm_hysteresis;
  for (const RelayEntry& entry : relays_.get_entries()) {
    const bool is_current = own != nullptr && own->header.parent == entry.radio;
    const bool is_member = own != nullptr && own->header.tree.number == tree.number;
    // A relay of the same tree may be a descendant, unless it is nearer to the root.
    const bool is_feasible = !is_member ? entry.spread_cycle == cycle_ : is_current || (entry.spread_cycle >= cycle_ - 1 && entry.header.depth < own->header.depth) || (entry.spread_cycle == cycle_ && (entry.header.first_index < own->header.first_index || entry.header.first_index >= own->header.first_index + own->header.subtree_size || entry.first_cycle == cycle_ || own->header.subtree_size == 1));
    if (entry.radio == relay || entry.header.parent == relay || entry.header.tree.number != tree.number || !is_feasible || (!is_current && !entry.header.tree.is_attached)) continue;
    const int silent_cycles = cycle_ - std::max(entry.gather_cycle, entry.spread_cycle);
    const float cost = entry.header.depth + get_link_cost(entry) - (is_current ? hysteresis : 0) + (entry.header.is_resigning ? max_depth : 0) + (silent_cycles > 1 ? 20 : 0) - (entry.header.subtree_size > 1 + (is_current ? own->header.subtree_size : 0) ? size_bonus : 0);
    if (best == nullptr || cost < best_cost) {
      best = &entry;
      best_cost = cost;
    }
  }
  return best;
}

bool RelaySelection::is_redundant(const FloodHeader& header) const {
  if (fitness_.energy_slack < min_relay_slack) return true;
  const bool is_leaf = header.parent ? header.subtree_size == 1 : header.subtree_size > 1 && header.grants.size() == 0 && header.tree.seniority == max_seniority;
  const RelayEntry* own = relays_.find_entry(team_);
  const int quiet_cycles = int(relays_.get_entries().size()) > dense_relay_count ? -1 : context_.schedule.get_shard_count();
  return is_leaf && header.tree.is_attached && cycle_ >= own->first_cycle + lease_cycles && !neighbors_.has_dependents() && relays_.get_leave_cycle() < cycle_ - quiet_cycles && context_.draw_index(resignation_period) == 0;
}

FloodHeader RelaySelection::make_header(const Intent& intent) const {
  const RadioId own_id = context_.get_own_id();
  const RadioId relay = intent.reason >= 5 ? own_id : *team_;
  const RelayEntry* own = relays_.find_entry(relay);
  FloodHeader header = own != nullptr ? own->header : FloodHeader{};
  header.kind = intent.kind;
  header.principal = relay == own_id ? std::nullopt : std::optional(relay);
  header.subtree_size = count_subtree(relay);
  header.grants = {};
  if (intent.kind == FrameKind::gather || intent.reason == 6) {
    return header;
  }
  const RelayEntry* best = relays_.find_best_spread();
  const bool is_root = own != nullptr && (!own->header.parent || inherited_cycle_ == cycle_ - 1);
  header.tree.is_attached = true;
  const RelayEntry* parent = best == nullptr || !best->header.tree.is_attached || (is_root && header.tree > best->header.tree) ? nullptr : select_parent(relay, best->header.tree);
  const RelayEntry* old_parent = relays_.find_entry(header.parent);
  if (parent != nullptr) {
    header.parent = parent->radio;
    header.tree = best->header.tree;
    header.tree_size = parent->header.tree_size;
    header.depth = std::min(parent->header.depth + get_link_cost(*parent), max_depth);
    header.first_index = std::min(parent->header.first_index + count_earlier_relays(parent->header, relay), max_tree_size);
    header.has_weak_parent = !header.principal && parent->margin_db < weak_link_db;
  } else if (!is_root && old_parent != nullptr && std::max(old_parent->gather_cycle, old_parent->spread_cycle) >= cycle_ - 1 && attached_cycle_ >= cycle_ - 2) {
    header.tree.is_attached = false;
  } else {
    header.tree = is_root ? TreeId{true, std::min<std::uint8_t>(own->header.tree.seniority + 1, max_seniority), own->header.tree.number} : TreeId{true, own != nullptr, static_cast<std::uint8_t>(context_.draw_index(256))};
    header.tree_size = header.subtree_size;
    header.parent.reset();
    header.depth = header.first_index = 0;
    header.has_weak_parent = false;
  }
  for (const RelayEntry& entry : relays_.get_entries()) {
    if (entry.header.parent == relay) header.grants.append({entry.radio, entry.header.subtree_size});
  }
  std::ranges::sort(header.grants, {}, [](const Grant& grant) { return std::pair(grant.subtree_size, grant.child); });
  // The largest subtree follows all others, and so needs no grant.
  header.grants.resize(std::max<std::size_t>(header.grants.size(), 1) - 1);
  header.is_resigning = is_relay() && is_redundant(header);
  return header;
}

int RelaySelection::get_gather_turn(const RelayEntry& own) const {
  const Schedule& schedule = context_.schedule;
  const float unit = std::min<float>(schedule.count_frame_ticks(16 + schedule.get_shard_size(0) / 4) + gap_turns, float(get_turn(gather_share)) / std::max<int>(1, own.header.tree_size));
  bool is_waiting = false;
  for (const RelayEntry& entry : relays_.get_entries()) {
    is_waiting |= entry.header.parent == own.radio && entry.gather_cycle != cycle_;
  }
  return std::min<int>(unit * (own.header.first_index + (is_waiting ? gather_slack * (count_subtree(own.radio) - 1) : 0)), get_turn(gather_share * gather_slack));
}

int RelaySelection::get_spread_offset(const RelayEntry& sender, int count) const {
  return std::min<int>(get_turn(spread_share), count * std::min<float>(sender.spread_turns + gap_turns, float(get_turn(spread_share)) / std::max<int>(1, sender.header.tree_size)));
}

int RelaySelection::get_free_turn() const {
  const RelayEntry* best = relays_.find_best_spread();
  return best == nullptr ? get_turn(orphan_share) : std::min(get_turn(orphan_share), best->spread_end_turn + get_spread_offset(*best, std::max(0, best->header.tree_size - best->header.first_index)));
}

std::optional<Intent> RelaySelection::find_sweep_intent() const {
  const RelayEntry* own = relays_.find_entry(team_);
  if (own == nullptr) return std::nullopt;
  const RelayEntry* best = relays_.find_best_spread();
  const RelayEntry* parent = relays_.find_entry(own->header.parent);
  const bool is_root = !own->header.parent || inherited_cycle_ == cycle_ - 1;
  const int backoff = is_relay() ? 0 : 2 + neighbors_.get_rank() + (neighbors_.is_near(own->radio) ? 0 : max_backup_rank + 1 + int(jitter_ * 4));
  const auto make_intent = [&](FrameKind kind, int turn, int reason, int jitter = 0) { return Intent{kind, turn, backoff + int((own->radio * 7 + cycle_ * 3) % (jitter + 1)), !is_relay(), reason}; };
  const bool has_spread = own->spread_cycle == cycle_;
  const bool has_parent_spread = parent != nullptr && parent->spread_cycle == cycle_;
  const bool is_waiting = std::ranges::any_of(relays_.get_entries(), [&](const RelayEntry& entry) { return entry.header.parent == own->radio && entry.gather_cycle != cycle_; });
  if (!is_root && own->gather_cycle != cycle_ && !has_spread && !has_parent_spread && !is_gather_cancelled_ && (is_relay() || !is_waiting)) {
    return make_intent(FrameKind::gather, get_gather_turn(*own), 0);
  }
  if (is_spread_cancelled_ || (has_spread && (own->header.tree >= best->header.tree || own->header.is_resigning || spread_count_ >= 3))) return std::nullopt;
  const bool has_wave = best != nullptr && best->header.tree.is_attached;
  const bool is_foreign = has_wave && best->header.tree.number != own->header.tree.number;
  const bool is_junior = is_foreign && best->header.tree < TreeId{true, own->header.tree.seniority, own->header.tree.number};
  if (has_wave && has_parent_spread && parent->header.tree == best->header.tree) {
    return make_intent(FrameKind::spread, parent->spread_end_turn + get_spread_offset(*parent, count_earlier_relays(parent->header, own->radio)), 1);
  }
  if (is_root && !has_wave && !is_waiting) return make_intent(FrameKind::spread, get_gather_turn(*own), 1);
  if (!is_relay()) return std::nullopt;
  if ((is_foreign && !is_junior) || (has_wave && has_spread)) return make_intent(FrameKind::spread, best->spread_end_turn, 2, 15);
  if (has_spread) return std::nullopt;
  if (is_root) return make_intent(FrameKind::spread, get_gather_turn(*own), 1);
  if (has_wave && !is_foreign) return make_intent(FrameKind::spread, get_free_turn() + side_wait_turns + own->header.depth * 4, 3, 7);
  return make_intent(FrameKind::spread, get_turn(orphan_share + std::min(0.25F, orphan_depth_share * own->header.depth) + (parent != nullptr && parent->gather_cycle == cycle_ ? 0.05F : 0)), 4, 7);
}

std::optional<Intent> RelaySelection::find_join_intent() const {
  if (is_join_cancelled_ || spread_count_ >= 2 || fitness_.energy_slack < min_relay_slack) return std::nullopt;
  const auto make_intent = [&](int turn, float margin_db, int reason) {
    const float penalty_db = (fitness_.is_aboard ? 5 : 0) + (neighbors_.get_near_count() < 2 ? 2 : 0) + (fitness_.energy_slack < min_join_slack ? 10 : 0);
    return Intent{FrameKind::spread, turn, int(join_turns_per_db * (std::max(0.0F, join_margin_db - margin_db) + penalty_db) + join_jitter_turns * std::pow(jitter_, 0.3F) + neighbors_.get_rank()), true, reason};
  };
  const int late_turn = get_turn(orphan_share + 0.2F * jitter_);
  // A radio that hears nobody may be in a blackout, after which every radio would be a relay.
  if (relays_.get_entries().empty()) {
    return covered_cycle_ < cycle_ && neighbors_.get_heard_cycle() >= covered_cycle_ ? std::optional(make_intent(get_turn(0.3F + 0.4F * jitter_), join_margin_db, 5)) : std::nullopt;
  }
  const RelayEntry* best = relays_.find_best_spread();
  if (best == nullptr || !best->header.tree.is_attached) return std::nullopt;
  int last_turn = 0;
  float parent_db = -99, child_db = -99;
  const RelayEntry* weak = nullptr;
  for (const RelayEntry& entry : relays_.get_entries()) {
    if (entry.spread_cycle != cycle_) continue;
    last_turn = std::max(last_turn, entry.spread_end_turn);
    if (entry.header.is_resigning) continue;
    const TreeId tree = entry.header.tree;
    const bool is_same = tree.number == best->header.tree.number;
    if (!is_relay() && (is_same ? !tree.is_attached : tree.seniority < (team_ ? 2 : 1))) continue;
    float& margin_db = is_same && tree.is_attached ? parent_db : child_db;
    margin_db = std::max(margin_db, entry.margin_db);
    weak = entry.header.has_weak_parent && entry.margin_db >= bypass_db ? &entry : weak;
  }
  if (child_db > -99 && parent_db > -99 && (is_relay() || relays_.get_join_cycle() < cycle_)) {
    return make_intent(std::max(last_turn + (is_relay() ? repeat_wait_turns : bridge_wait_turns), get_free_turn()), std::min(parent_db, child_db), is_relay() ? 6 : 7);
  }
  if (is_relay() || relays_.get_join_cycle() >= cycle_ - 1) return std::nullopt;
  if (foreign_cycle_ >= cycle_ - 1 && foreign_count_ >= min_foreign_count && relays_.get_join_cycle() < foreign_cycle_ - context_.schedule.get_shard_count()) return make_intent(late_turn, parent_db, 8);
  if (const RelayEntry* parent = weak == nullptr ? nullptr : relays_.find_entry(weak->header.parent); parent != nullptr && parent->margin_db >= bypass_db && parent->spread_cycle == cycle_) {
    return make_intent(get_turn(0.9F), std::min(parent->margin_db, weak->margin_db), 9);
  }
  return std::nullopt;
}

std::optional<Intent> RelaySelection::find_intent() const {
  const std::optional<Intent> intent = find_sweep_intent();
  return intent ? intent : find_join_intent();
}

void RelaySelection::cancel_intent(const Intent& intent) {
  (intent.kind == FrameKind::gather ? is_gather_cancelled_ : intent.reason < 5 ? is_spread_cancelled_ : is_join_cancelled_) = true;
}

void RelaySelection::record_sent(const FloodHeader& header) {
  team_ = header.principal.value_or(context_.get_own_id());
  spread_count_ += header.kind == FrameKind::spread ? 1 : 0;
}

void RelaySelection::record_received(RadioId sender, const FloodHeader& header) {
  const RelayEntry* own = relays_.find_entry(team_);
  if (own != nullptr && own->header.parent == sender && header.is_resigning && !header.parent) inherited_cycle_ = cycle_;
}

}  // namespace ridgeline::core
