#include "protocol/flood_node.hpp"

#include <algorithm>
#include <cassert>
#include <cstdio>
#include <cstdlib>

#include "protocol/wire/flood_codec.hpp"

namespace ridgeline::core {
namespace {
const int no_turn = 1 << 30;
constexpr float pass_share = 0.33F;
constexpr int progress_turns = 44;
constexpr int jitter_turns = 10;
constexpr int backup_turns = 6;
constexpr int rank_turns = 3;
constexpr int poll_turns = 5;
constexpr int request_turns = 40;
constexpr float hold_factor = 2;
constexpr int repeat_turns = 30;
constexpr int reliable_member_count = 3;
constexpr int reliable_margin_db = 8;
constexpr int strong_repair = 1;
constexpr int use_passed = 0;
constexpr int weak_db = -9;
constexpr int weak_spread_db = -9;
constexpr float member_power = 1;
constexpr float full_share = 0.5F;
constexpr float spread_share = 0.25F;
constexpr int use_source = 1;
constexpr int max_rank = 99;
constexpr int trace_cycle = -1;
struct Stats { double n[12]{}, b[12]{}, late[12]{}, anchors[12]{}; int c0 = 40, c1 = 0; ~Stats() { if (!getenv("ST")) return; const char* names[] = {"gather", "spread", "frag", "repeat", "other", "local", "req", "lreq", "up"};
 for (int i = 0; i < 9; ++i) fprintf(stderr, "%s %.1fx%.0f(l%.0f a%.0f) ", names[i], n[i] / (c1 - c0), b[i] / (n[i] + 1e-9), late[i] / (n[i] + 1e-9), anchors[i] / (n[i] + 1e-9)); fprintf(stderr, "%.2f\n", b[8]/n[8]); } } stats;
}

FloodNode::FloodNode(const Provisioning& provisioning, const Settings& settings, Platform& platform)
    : RadioNode(provisioning, settings, platform),
      radio_(get_radio()),
      context_(radio_.context),
      neighbors_(context_, radio_.table),
      queue_(context_, radio_.table, neighbors_),
      needs_(context_, radio_.table),
      uplink_builder_(context_, radio_.table, queue_, needs_),
      frame_builder_(context_, radio_.table, neighbors_, queue_, needs_),
      digest_(provisioning.radio_count) {}

void FloodNode::handle_clock_step(LocalTimeUs now_us) {
  const Cycle cycle = context_.schedule.get_cycle(radio_.clock.get_slot_time_us(now_us));
  plan_action(Action::start_cycle, context_.schedule.get_slot(cycle, SlotKind::uplink, 0));
}

void FloodNode::update_action_time(LocalTimeUs now_us, bool /*has_stepped*/) {
  action_us_ = std::max(now_us, radio_.link.get_submit_time_us(action_slot_));
}

void FloodNode::plan_action(Action action, const Slot& slot) {
  action_ = action;
  action_slot_ = slot;
}

void FloodNode::plan_next_action(LocalTimeUs now_us) {
  const Schedule& schedule = context_.schedule;
  const RadioId own_id = context_.get_own_id();
  const int turn = std::min({stage_turns_[stage_], request_turn_, poll_turn_, schedule.get_slot_count(SlotKind::relay)});
  if (action_ == Action::start_cycle &&
      schedule.get_shard(own_id) == cycle_ % schedule.get_shard_count()) {
    plan_action(Action::send_uplink, schedule.get_uplink_slot(cycle_, own_id));
  } else if (action_ < Action::start_phase) {
    plan_action(Action::start_phase, schedule.get_turn_slot(cycle_, 0));
  } else if (action_slot_.index < schedule.get_slot_count(SlotKind::relay)) {
    plan_action(Action::relay, schedule.get_turn_slot(cycle_, turn));
  } else {
    const Cycle cycle =
        std::max(cycle_ + 1, schedule.get_cycle(radio_.clock.get_slot_time_us(now_us)));
    plan_action(Action::start_cycle, schedule.get_slot(cycle, SlotKind::uplink, 0));
  }
  update_action_time(now_us, false);
}

void FloodNode::run_due_actions(LocalTimeUs now_us) {
  while (now_us >= action_us_) {
    switch (action_) {
      case Action::start_cycle:
        start_cycle();
        break;
      case Action::send_uplink:
        send_uplink(now_us);
        break;
      case Action::start_phase:
        start_phase();
        break;
      case Action::relay:
        run_turn(now_us);
        break;
    }
    plan_next_action(now_us);
  }
}

void FloodNode::start_cycle() {
  cycle_ = action_slot_.cycle;
  neighbors_.start_cycle(cycle_);
  queue_.start_cycle(cycle_);
  needs_.start_cycle(cycle_);
  frame_builder_.start_cycle(cycle_);
  asking_sites_ = 0;
}

void FloodNode::start_phase() {
  const int count = context_.schedule.get_slot_count(SlotKind::relay);
  sweep_ = find_sweep_position(neighbors_, radio_.table.get_size());
  stage_ = 0;
  stage_turns_ = {int(count * pass_share * sweep_.progress), int(count * (pass_share + spread_share * (1 - sweep_.progress))), no_turn};
  request_turn_ = count * (neighbors_.get_rank() == 0 ? 0.5 : 0.68) + context_.draw_index(count * 0.25);
  hold_turn_ = 0;
  last_covered_ = ~0U;
  heard_ = {};
  is_request_ = has_carrier_ = false;
  contend(0);
}

Demand FloodNode::find_demand() const {
  return frame_builder_.find_demand(stage_ == 0 ? 0 : stage_ == 1 ? sweep_.later_sites : ~0U, asking_sites_);
}

void FloodNode::contend(int turn) {
  const Demand demand = find_demand();
  has_carrier_ = false;
  send_turn_ = poll_turn_ = no_turn;
  if (demand.is_due) {
    float total = 0.01F, gain = 0;
    visit_sites(neighbors_.get_active_sites() & ~1U, [&](int index) {
      const Site& site = neighbors_.get_site(index);
      const float weight = std::pow(float(site.member_count), member_power) * std::clamp((site.margin_db + 2) / 10.0F, 0.05F, 1.0F);
      total += weight;
      gain += (get_site_bit(index) & ~last_covered_ & (stage_ == 1 ? sweep_.later_sites : ~0U)) != 0 ? weight : 0;
    });
    const float share = gain / total * 0.6F / full_share;
    const int rank = neighbors_.get_rank();
    if (rank > max_rank) return;
    const bool is_near = (demand.sites & asking_sites_ & 1) != 0;
    send_turn_ = std::max(turn, hold_turn_) + (is_near ? 0 : int(progress_turns * std::max(0.0F, 1 - share / 0.6F))) + context_.draw_index(jitter_turns) + (rank > 0 ? backup_turns + int(rank_turns * 3 * std::log2(1 + rank / 2.0)) : 0) + (demand.is_repeat ? repeat_turns : 0);
  } else if (is_request_) {
    send_turn_ = turn + request_turns + context_.draw_index(request_turns);
  } else {
    return;
  }
  poll_turn_ = std::min(send_turn_, turn + poll_turns);
}

void FloodNode::run_turn(LocalTimeUs now_us) {
  const int turn = action_slot_.index;
  if (turn >= context_.schedule.get_slot_count(SlotKind::relay)) return;
  if (turn >= poll_turn_) {
    if (radio_.link.is_channel_busy()) {
      has_carrier_ = true;
      poll_turn_ = turn + poll_turns;
    } else if (has_carrier_) {
      queue_.clear_fresh();
      is_request_ = false;
      last_covered_ = ~0U;
      contend(turn + progress_turns);
    } else if (turn >= send_turn_) {
      const int length = send_frame(now_us);
      is_request_ = false;
      if (length > 0) {
        hold_turn_ = turn + length + int(hold_factor * (length + 10));
        contend(turn + length + 2);
      } else {
        send_turn_ = poll_turn_ = no_turn;
      }
    } else {
      poll_turn_ = std::min(send_turn_, turn + poll_turns);
    }
  }
  bool is_changed = false;
  while (turn >= stage_turns_[stage_]) { ++stage_; is_changed = true; }
  if (turn >= request_turn_) {
    request_turn_ = no_turn;
    is_request_ = needs_.is_request_due();
    request_count_ = is_request_ ? request_count_ : 0;
    is_changed |= is_request_;
  }
  if (is_changed && poll_turn_ == no_turn) contend(turn + 1);
}

void FloodNode::send_uplink(LocalTimeUs now_us) {
  const std::optional<std::size_t> capacity = radio_.link.get_capacity(now_us, action_slot_, false);
  if (capacity >= salt_bytes && !radio_.clock.is_verified()) {
    radio_.link.send_beacon(action_slot_);
  }
  const Observation& observation = get_cycle_observation();
  if (!capacity || !radio_.clock.is_verified() ||
      observation.time_s != context_.schedule.get_report_time_s(cycle_)) {
    return;
  }
  FloodUplink uplink;
  Body body;
  if (!uplink_builder_.build_uplink(cycle_, observation, radio_.emergency.is_raised_since_boot(),
                                    *capacity, uplink, body)) {
    return;
  }
  queue_.merge_uplink(context_.get_own_id(), uplink);
  const Track& track = radio_.table[context_.get_own_id()].track;
  assert(track.confirmed_time_s == observation.time_s && "an own report applies to the own track");
  context_.platform.log_report(context_.model.get_fix(track), observation.time_s);
  radio_.link.send(action_slot_, body, 0);
  if (cycle_ >= stats.c0) { stats.n[8]++; stats.b[8] += body.size + 11; }
}

int FloodNode::send_frame(LocalTimeUs now_us) {
  const Demand demand = find_demand();
  const bool is_request = !demand.is_due;
  if (!radio_.clock.is_verified() || (is_request && !(is_request_ && needs_.is_request_due()))) {
    return 0;
  }
  FloodHeader header;
  header.is_spreading = stage_ == 2;
  const bool is_local = is_request ? neighbors_.get_site(own_site).member_count > 0 && neighbors_.get_rank() > 0 && request_count_++ % 2 == 0 : demand.is_local;
  if (!is_local) header.coverage = neighbors_.get_coverage();
  if (is_request) {
    int count = 0;
    for (RadioId subject = 0; subject < radio_.table.get_size(); ++subject) if (needs_.find_need(subject) && context_.draw_index(++count) == 0) header.peer = queue_[subject].source;
    if (is_local) header.peer = neighbors_.get_leader();
  }
  const std::optional<std::size_t> capacity = radio_.link.get_capacity(now_us, action_slot_, false);
  Body body;
  if (!capacity || !frame_builder_.build_frame(header, is_request, *capacity, digest_, body)) {
    return 0;
  }
  const int step_count = std::ranges::count(digest_.steps, 0, &StepEntry::cycle_age);
  if (use_source && header.has_whole_block && !is_local && stage_ == 2) {
    for (const Heard& heard : heard_) if (heard.step_count >= 0.9 * step_count && !header.source) header.source = heard.sender;
    if (header.source && !frame_builder_.build_frame(header, is_request, *capacity, digest_, body)) return 0;
  }
  radio_.link.send(action_slot_, body, is_local ? neighbors_.get_local_power_index() : 0);
  const int kind = is_request ? 6 + is_local : is_local ? 5 : demand.is_repeat ? 3 : header.has_whole_block ? stage_ == 2 : 2 * step_count > int(digest_.steps.size() + 4 * digest_.anchors.size()) ? 2 : 4;
  if (cycle_ >= stats.c0) { stats.c1 = cycle_ + 1; stats.n[kind]++; stats.b[kind] += body.size + 13; stats.late[kind] += digest_.steps.size() - step_count; stats.anchors[kind] += digest_.anchors.size(); }
  if (cycle_ >= trace_cycle && cycle_ < trace_cycle + 1 && trace_cycle > 0) {
    const Point p = neighbors_.get_site(0).center;
    fprintf(stderr, "c%d t%4d-%4d id%3d (%5.0f,%5.0f) rank%d/%d st%d kind%d cur%d late%d anc%zu need%zu B%zu r%.0f+%zu ->", cycle_, action_slot_.index, action_slot_.index + context_.schedule.count_frame_ticks(body.size + 6), context_.get_own_id(), p.east_m, p.north_m, neighbors_.get_rank(), neighbors_.get_site(0).member_count + 1, stage_, kind, step_count, int(digest_.steps.size()) - step_count, digest_.anchors.size(), digest_.needs.size(), body.size + 13, header.coverage ? 100 * std::exp2(header.coverage->radius_level / 7.0) : 0, header.coverage ? header.coverage->distant_radios.size() : 0);
    visit_sites(demand.sites, [&](int s) { int n = 0; for (RadioId r : queue_.get_subjects()) visit_sites(queue_.get_sendable_items(r), [&](int i) { n += queue_[r].lacking_sites[i] >> s & 1; }); const Site& x = neighbors_.get_site(s); if (n > 9) { if (s < 2) fprintf(stderr, " %s:%d", s ? "unloc" : "own", n); else fprintf(stderr, " (%.0f,%.0f x%d %ddB):%d", x.center.east_m, x.center.north_m, x.member_count, x.margin_db, n); } });
    fprintf(stderr, "\n");
  }
  if (header.has_whole_block) queue_.record_block(digest_, header.is_spreading);
  const SiteSet unreliable = neighbors_.select_sites([](const Site& site) { return site.member_count < reliable_member_count || site.margin_db < reliable_margin_db; });
  queue_.record_sent(digest_, is_local ? 1U : ~0U, unreliable & neighbors_.get_adjacent_sites());
  for (const NeedEntry& need : digest_.needs) needs_.record_need(need);
  frame_cycle_ = is_local ? frame_cycle_ : cycle_;
  last_covered_ = ~0U;
  return context_.schedule.count_frame_ticks(body.size + sender_bytes + tag_bytes);
}

bool FloodNode::receive_uplink(const OpenedFrame& frame, float margin_db) {
  const std::optional<FloodUplink> uplink =
      decode_flood_uplink(context_.schedule, cycle_, frame.body);
  if (!uplink) {
    return false;
  }
  queue_.merge_uplink(frame.sender, *uplink);
  queue_.record_source(frame.sender, frame.sender);
  neighbors_.record_sender(frame.sender, margin_db);
  const SiteSet site = neighbors_.get_site_of(frame.sender);
  const bool is_answerable = std::ranges::any_of(uplink->block_needs, [&](const BlockNeed& need) { return needs_.can_answer(need); });
  neighbors_.record_block_needs(frame.sender, uplink->block_needs.size() > 0, is_answerable);
  const bool is_fresh = (neighbors_.get_dependent_sites() & site) != 0;
  if ((site & (neighbors_.get_adjacent_sites() | (strong_repair ? neighbors_.get_strong_sites() : 0))) == 0) return true;
  for (const BlockNeed& need : uplink->block_needs) {
    if (needs_.can_answer(need)) queue_.queue_block(need.cycle_age, site, is_fresh);
  }
  for (const NeedEntry& need : uplink->needs) {
    queue_.queue_answer(need, site, is_fresh);
    if (site == 1) needs_.record_need(need);
  }
  return true;
}

bool FloodNode::receive_relay_frame(const OpenedFrame& frame, float margin_db) {
  const std::optional<FloodHeader> header =
      decode_flood_frame(context_.schedule, cycle_, frame.body, digest_);
  if (!header) {
    return false;
  }
  SiteSet covered = 1;
  if (header->coverage) {
    neighbors_.record_sender(frame.sender, margin_db);
    covered = neighbors_.find_covered_sites(frame.sender, *header->coverage);
    if (header->source && header->source != context_.get_own_id() && std::ranges::count(heard_, *header->source, &Heard::sender) == 0) {
      covered |= neighbors_.find_covered_sites(*header->source, {header->coverage->radius_level, {}});
    }
  }
  const SiteSet site = neighbors_.get_site_of(frame.sender);
  covered |= site;
  std::uint64_t needed_ages = 0;
  int age = 0, step_count = 0;
  for (const StepEntry& entry : digest_.steps) {
    step_count += entry.cycle_age == 0;
    queue_.record_source(entry.subject, frame.sender);
    neighbors_.record_carried(entry.subject, frame.sender);
    if (entry.cycle_age != age && (age = entry.cycle_age) < 64 && needs_.find_block_need(age)) needed_ages |= 1ULL << age;
  }
  if (header->has_whole_block) queue_.record_block(digest_, header->is_spreading);
  if (header->coverage) heard_.append({frame.sender, step_count});
  if (header->has_whole_block && site == 1) queue_.queue_block(0, site, true);
  if (queue_.merge_frame(digest_, covered, needed_ages) > 2) last_covered_ = margin_db < (stage_ == 2 || header->is_spreading ? weak_spread_db : weak_db) ? ~0U : covered; else last_covered_ |= covered;
  if (const std::optional<Point> point = neighbors_.find_point(frame.sender); point && frame_cycle_ == cycle_ && digest_.needs.empty()) {
    const float d = get_squared_distance(*point, neighbors_.get_site(0).center);
    const SiteSet toward = neighbors_.select_sites([&](const Site& s) { return get_squared_distance(s.center, *point) < d; });
    for (const StepEntry& e : digest_.steps) { const int item = queue_.get_item(context_.schedule.get_report_time_s(cycle_ - e.cycle_age)); if (queue_[e.subject].sent >> item & 1) queue_.dequeue_item(e.subject, item, toward); }
    for (const AnchorEntry& e : digest_.anchors) if (queue_[e.subject].sent >> anchor_item & 1) queue_.dequeue_item(e.subject, anchor_item, toward);
  }
  for (const NeedEntry& need : digest_.needs) {
    if (header->peer == context_.get_own_id()) {
      queue_.queue_answer(need, site, true);
      asking_sites_ |= site;
    }
    if (site == 1 && header->peer != context_.get_own_id()) needs_.record_need(need);
  }
  if (use_passed && header->has_whole_block && (site & (sweep_.later_sites | 1)) != 0) sweep_.later_sites &= ~covered;
  stage_ = std::max(stage_, header->is_spreading || frame_builder_.is_block_complete() ? 2 : 1);
  return true;
}

void FloodNode::receive_frame(LocalTimeUs now_us, const OpenedFrame& frame, float rssi_dbm) {
  // Messages count times from their cycle, so one that a host delivers after it is dropped.
  if (frame.is_beacon || frame.slot.cycle != cycle_) {
    return;
  }
  const float margin_db =
      rssi_dbm - static_cast<float>(context_.provisioning.radio.sensitivity_dbm);
  if (frame.slot.kind == SlotKind::uplink ? !receive_uplink(frame, margin_db)
                                          : !receive_relay_frame(frame, margin_db)) {
    context_.platform.count_refusal(Refusal::malformed, 1);
  } else if (frame.slot.kind == SlotKind::relay && action_ == Action::relay) {
    const Slot first = context_.schedule.get_turn_slot(cycle_, 0);
    const int turn = context_.schedule.count_ticks(now_us + 1500 - radio_.link.get_submit_time_us(first));
    if (turn < context_.schedule.get_slot_count(SlotKind::relay)) {
      is_request_ = false;
      contend(turn);
      action_slot_.index = 0;
      plan_next_action(now_us);
    }
  }
}

}  // namespace ridgeline::core
