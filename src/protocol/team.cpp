#include "protocol/team.hpp"

#include <algorithm>
#include <cmath>

#include "protocol/platform/hash.hpp"

namespace ridgeline::core {
namespace {

/// A relay sends a changed status this many times, and an unchanged one at the interval.
constexpr int status_send_count = 3;
constexpr Cycle status_interval_cycles = 24;
constexpr Cycle appointment_cycles = 5 * status_interval_cycles;
constexpr int incumbent_bonus_db = 12;
constexpr Cycle failed_relay_cycles = 3;
/// A relay takes at most one in so many open slots, which leaves room for relays that it does not
/// know yet.
constexpr std::uint64_t min_contender_count = 4;
/// A deputy whose link to its relay falls below this margin leaves the team.
constexpr int min_team_margin_db = 12;
/// A recipient counts as reachable for this many cycles after its team's last frame.
constexpr Cycle recipient_timeout_cycles = 2;

bool is_listed(const DeputyList& deputies, RadioId radio) {
  return std::find(deputies.begin(), deputies.end(), radio) != deputies.end();
}

}  // namespace

Team::Team(const Context& context, Backbone& backbone, const SubjectTable& table,
           const Neighborhood& neighborhood, RelayElection& election)
    : context_(context),
      backbone_(backbone),
      table_(table),
      neighborhood_(neighborhood),
      election_(election) {}

/// The deputies keep the team going meanwhile, so they can wait in turn. Adjacent teams use
/// alternate cycles, so that each successor can link to the other's.
bool Team::should_take_over(Cycle cycle) {
  const Schedule& schedule = context_.schedule;
  const HeardRelay& relay = *neighborhood_.find_relay(*principal_);
  const Cycle due_cycle = schedule.get_last_cycle(schedule.get_shard(relay.radio), cycle - 1);
  const Subject& subject = table_[relay.radio];
  const bool has_failed = cycle - relay.heard_cycle > failed_relay_cycles &&
                          std::max(subject.log_time_s, subject.track.confirmed_time_s) <
                              schedule.get_report_time_s(due_cycle);
  const ClaimEntry* claim = backbone_.find_claim(relay.radio);
  const bool is_replaced = context_.is_large() && claim != nullptr && !claim->is_relay;
  const bool is_required =
      !is_replaced && (has_failed || (is_principal_retiring_ && election_.is_fit()));
  takeover_count_ = is_required ? takeover_count_ + 1 : 0;
  const int depth = rank_ ? plan_.get_depth(*rank_) : 0;
  return takeover_count_ > 2 * (turn_ - 1) + (election_.is_fit() ? 0 : 4) &&
         (cycle + depth) % 2 == 0;
}

void Team::plan_sweeps(Cycle cycle) {
  if (backbone_.is_suspended()) {
    size_ = {};
    return;
  }
  const SweepWidth width = backbone_.get_width(cycle, true);
  plan_ = backbone_.make_plan(get_relay(), width);
  rank_ = plan_.find_rank(get_relay());
  size_ = {plan_.get_stage_count(), width};
  // A relay that is not yet part of its neighbors' plan keeps clear of their sweeps.
  const std::vector<HeardRelay>& relays = neighborhood_.get_relays();
  for (std::size_t index = 0; plan_.get_size() <= 2 && index < relays.size(); ++index) {
    const std::size_t stage_count =
        backbone_.make_plan(relays[index].radio, width).get_stage_count();
    if (stage_count > size_.stage_count) {
      size_.stage_count = stage_count;
      rank_.reset();
    }
  }
}

void Team::start_cycle(Cycle cycle) {
  // A successor stays a deputy until its claim is in effect.
  const bool is_succeeding = cycle - takeover_cycle_ < claim_delay_cycles;
  // A team whose members are far apart would join relays that cannot reach each other.
  const HeardRelay* relay = principal_ ? neighborhood_.find_relay(*principal_) : nullptr;
  const bool is_apart = relay == nullptr || relay->margin_db < min_team_margin_db;
  if (principal_ && !is_succeeding &&
      (election_.is_relay() || cycle - appointed_cycle_ > appointment_cycles || is_apart)) {
    principal_.reset();
  }
  rank_.reset();
  if (is_member()) {
    plan_sweeps(cycle);
  }
  if (principal_ && !is_succeeding && should_take_over(cycle)) {
    takeover_cycle_ = cycle;
    election_.replace_relay(*principal_, cycle);
  }
  gathered_ = 0;
  has_spread_input_ = false;
  finished_sweep_ = DigestKind::contention;
}

RadioId Team::get_component_member() const {
  const RadioId relay = election_.is_elected() ? context_.get_own_id() : get_relay();
  const std::vector<HeardRelay>& relays = neighborhood_.get_relays();
  return backbone_.get_graph().find_vertex(relay) != 0 || relays.empty() ? relay
                                                                         : relays.front().radio;
}

bool Team::is_disputed() const {
  const RelayGraph& graph = backbone_.get_graph();
  const VertexSet component = graph.find_component(get_component_member(), Links::all);
  const std::vector<HeardRelay>& relays = neighborhood_.get_relays();
  return std::any_of(relays.begin(), relays.end(), [&](const HeardRelay& relay) {
    return relay.margin_db >= coverage_margin_db &&
           (graph.find_vertex(relay.radio) & component) == 0;
  });
}

bool Team::is_deputy(RadioId radio) const { return is_listed(status_.deputies, radio); }

bool Team::has_hash_mismatch() const {
  const std::vector<HeardRelay>& relays = neighborhood_.get_relays();
  return std::any_of(relays.begin(), relays.end(), [&](const HeardRelay& relay) {
    return relay.backbone_hash != relays.front().backbone_hash;
  });
}

void Team::record_status(RadioId sender, Cycle cycle, const RelayStatus& status) {
  const auto* deputy =
      std::find(status.deputies.begin(), status.deputies.end(), context_.get_own_id());
  const bool is_named = deputy != status.deputies.end();
  if (is_named && !principal_ && !election_.is_relay()) {
    principal_ = sender;
    rank_.reset();
    takeover_count_ = 0;
  }
  if (principal_ != sender || election_.is_relay()) {
    return;
  }
  if (!is_named) {
    principal_.reset();
    rank_.reset();
    return;
  }
  turn_ = 1 + static_cast<int>(deputy - status.deputies.begin());
  appointed_cycle_ = cycle;
  is_principal_retiring_ = status.is_retiring;
}

void Team::compare_hash(RadioId sender, const DigestHeader& header) {
  const std::vector<HeardRelay>& relays = neighborhood_.get_relays();
  // In a large mesh, enough other listeners have the backbone to notice its weak links.
  const bool is_reference =
      principal_ ? principal_ == sender
                 : context_.is_small() && !relays.empty() && relays.front().radio == sender;
  if (is_reference && header.has_hash() && !election_.is_relay()) {
    mismatch_count_ = header.backbone_hash == backbone_.get_hash(sender) ? 0 : mismatch_count_ + 1;
  }
}

Origin Team::record_frame(RadioId sender, Cycle cycle, const DigestHeader& header) {
  if (header.status) {
    record_status(sender, cycle, *header.status);
  }
  compare_hash(sender, header);
  if (!is_member()) {
    return Origin::below;
  }
  const RadioId relay = header.principal.value_or(sender);
  if (relay == get_relay()) {
    finish_sweep(header.kind == DigestKind::open ? DigestKind::contention : header.kind);
    return Origin::own_team;
  }
  const std::optional<std::size_t> rank = rank_ ? plan_.find_rank(relay) : std::nullopt;
  if (!rank || header.kind == DigestKind::open) {
    return Origin::below;
  }
  gathered_ |= header.kind == DigestKind::gather ? make_vertex_set(*rank) : 0;
  has_spread_input_ = has_spread_input_ || header.kind == DigestKind::spread;
  return *rank != 0 && plan_.get_parent(*rank) == *rank_ ? Origin::below : Origin::beside;
}

/// Each slot goes to the known relay with the highest hash. Relays that disagree on who takes part
/// collide in some slots, but never in all.
bool Team::wins_open_slot(const Slot& slot) const {
  const std::uint64_t key = mix_bits(static_cast<std::uint64_t>(slot.start_us));
  const std::uint64_t own_priority = mix_bits(key + context_.get_own_id());
  const auto is_ahead = [&](RadioId radio) { return mix_bits(key + radio) > own_priority; };
  const RelayGraph& graph = backbone_.get_graph();
  const VertexSet own = graph.find_vertex(context_.get_own_id());
  const std::size_t planned_hops = context_.settings.roster.contention_hops;
  const VertexSet near = graph.get_component(own, Links::all, all_vertices, planned_hops) |
                         ~graph.get_component(own, Links::all);
  for (std::size_t vertex = 0; vertex < graph.get_size(); ++vertex) {
    if ((near >> vertex & 1U) != 0 && is_ahead(graph.get_radio(vertex))) {
      return false;
    }
  }
  const std::vector<HeardRelay>& relays = neighborhood_.get_relays();
  return ~own_priority < ~std::uint64_t{0} / min_contender_count &&
         std::none_of(relays.begin(), relays.end(),
                      [&](const HeardRelay& relay) { return is_ahead(relay.radio); });
}

/// In a large roster most stages forward the frame of the stage before, and most frames are full.
std::int64_t Team::get_end_gap_us(DigestKind kind) const {
  if (!context_.is_large()) {
    return 0;
  }
  const std::size_t stage = plan_.get_stage(*rank_);
  bool is_next_input =
      kind == DigestKind::gather && plan_.get_stage(plan_.get_parent(*rank_)) + 1 == stage;
  for (VertexSet rest = kind == DigestKind::spread ? plan_.get_children(*rank_) : 0; rest != 0;
       rest &= rest - 1) {
    is_next_input = is_next_input || plan_.get_stage(get_first_vertex(rest)) == stage + 1;
  }
  return is_next_input ? std::llround(context_.settings.build_lead_ms * 1000) : 0;
}

std::optional<Slot> Team::find_next_slot(Cycle cycle, IncidentTimeUs after_us) const {
  const Schedule& schedule = context_.schedule;
  for (const DigestKind kind : {DigestKind::gather, DigestKind::spread}) {
    if (!rank_ || is_finished(kind) || (kind == DigestKind::gather && *rank_ == 0)) {
      continue;
    }
    for (int turn = principal_ ? 1 : 0; turn <= get_final_turn(); ++turn) {
      // A short frame ends within a few turns, so each earlier turn needs its own carrier sense.
      if (context_.provisioning.has_listen_before_talk && !is_own_turn(turn)) {
        continue;
      }
      Slot slot = schedule.get_sweep_slot(cycle, kind == DigestKind::spread,
                                          plan_.get_stage(*rank_), size_, turn);
      if (slot.start_us > after_us) {
        slot.length_us -= get_end_gap_us(kind);
        return slot;
      }
    }
  }

  return election_.is_relay() ? find_open_slot(cycle, after_us) : std::nullopt;
}

std::optional<Slot> Team::find_open_slot(Cycle cycle, IncidentTimeUs after_us) const {
  const Schedule& schedule = context_.schedule;
  const int extra_count = schedule.count_extra_slots();
  for (int index = schedule.count_open_slots(size_) + extra_count; index-- > 0;) {
    const Slot slot = index < extra_count ? schedule.get_extra_slot(cycle, index)
                                          : schedule.get_open_slot(cycle, index - extra_count);
    if (slot.start_us > after_us && wins_open_slot(slot)) {
      return slot;
    }
  }
  return std::nullopt;
}

DigestKind Team::get_kind(const Slot& slot) const {
  if (slot.is_extra()) {
    return DigestKind::open;
  }
  const auto get_tick = [&](bool is_spread) {
    return context_.schedule
        .get_sweep_slot(slot.cycle, is_spread, plan_.get_stage(*rank_), size_, 0)
        .index;
  };
  if (rank_ && slot.index == get_tick(true)) {
    return DigestKind::spread;
  }
  return rank_ && slot.index == get_tick(false) ? DigestKind::gather : DigestKind::open;
}

bool Team::reaches_all(VertexSet ranks, Cycle cycle) const {
  for (; ranks != 0; ranks &= ranks - 1) {
    const HeardRelay* relay = neighborhood_.find_relay(plan_.get_radio(get_first_vertex(ranks)));
    if (relay == nullptr || cycle - relay->team_cycle > recipient_timeout_cycles) {
      return false;
    }
  }
  return true;
}

bool Team::is_ready(const Slot& slot) const {
  if (!is_own_turn(slot.turn)) {
    return false;
  }
  if (!principal_ && slot.turn == get_final_turn()) {
    return true;
  }
  const bool is_gather = get_kind(slot) == DigestKind::gather;
  // The successor needs a frame for its claims. The spread frame carries the relay's status.
  if (is_gather && context_.is_large() && election_.is_retiring()) {
    return false;
  }
  const VertexSet children = plan_.get_children(*rank_);
  const bool has_input =
      is_gather || *rank_ == 0 ? (children & ~gathered_) == 0 : has_spread_input_;
  const VertexSet recipients = is_gather ? make_vertex_set(plan_.get_parent(*rank_)) : children;
  return has_input && !lacks_backbone() && reaches_all(recipients, slot.cycle);
}

DeputyList Team::select_deputies() const {
  const auto is_moving = [&](RadioId radio) { return table_[radio].track.motion != foot_motion; };
  const bool is_team_moving = is_moving(context_.get_own_id()) && !context_.is_large();
  DeputyList deputies;
  while (deputies.size() < static_cast<std::size_t>(context_.settings.deputies)) {
    std::optional<RadioId> best;
    int best_margin_db = deputy_margin_db - 1;
    for (RadioId radio = 0; radio < table_.get_size(); ++radio) {
      const Neighbor& neighbor = neighborhood_.get_neighbor(radio);
      const int excess_db =
          std::max(0, neighbor.margin_db - context_.settings.roster.best_deputy_margin_db);
      const int margin_db = neighbor.margin_db - 2 * excess_db +
                            (is_listed(status_.deputies, radio) ? incumbent_bonus_db : 0);
      if (margin_db > best_margin_db && neighbor.margin_db >= min_team_margin_db &&
          is_moving(radio) == is_team_moving && neighborhood_.is_neighbor(radio) &&
          !neighbor.is_relay && !is_listed(deputies, radio)) {
        best = radio;
        best_margin_db = margin_db;
      }
    }
    if (!best) {
      break;
    }
    deputies.append(*best);
  }
  // A fixed order keeps the turns from changing with the signal strength. `std::sort` on this
  // short list causes a false -Warray-bounds warning in GCC 12.
  std::partial_sort(deputies.begin(), deputies.end(), deputies.end());
  return deputies;
}

std::optional<RelayStatus> Team::take_status(Cycle cycle) {
  const bool is_due = cycle - status_cycle_ >= status_interval_cycles;
  const bool is_short =
      status_.deputies.size() < static_cast<std::size_t>(context_.settings.deputies);
  const bool is_scattered =
      std::any_of(status_.deputies.begin(), status_.deputies.end(), [&](RadioId deputy) {
        return neighborhood_.get_neighbor(deputy).margin_db < min_team_margin_db ||
               (context_.is_large() && table_[deputy].track.motion != foot_motion);
      });
  const RelayStatus status{election_.is_retiring(), is_due || is_short || is_scattered
                                                        ? select_deputies()
                                                        : status_.deputies};
  if (status != status_ || cycle - status_cycle_ > appointment_cycles) {
    status_ = status;
    status_repeat_count_ = status_send_count;
  }
  if (status_repeat_count_ == 0 && !is_due) {
    return std::nullopt;
  }
  status_repeat_count_ = std::max(0, status_repeat_count_ - 1);
  status_cycle_ = cycle;
  return status_;
}

}  // namespace ridgeline::core
