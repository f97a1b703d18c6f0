#include "protocol/flood_node.hpp"

#include <algorithm>
#include <cassert>
#include <utility>
#include <tuple>
#include <cstdio>
#include <cstdlib>

#include "protocol/wire/flood_codec.hpp"

namespace ridgeline::core {
namespace {
const int no_turn = 1 << 30;
constexpr int poll_turns = 4;
constexpr int request_turns = 30;
constexpr float hold_factor = 2;
constexpr int backlog_turns = 40;
constexpr float request_share = 0.5F;
constexpr int overhear = 1;
constexpr int trace_cycle = -1;
constexpr int trace_count = 1;
const char* names[] = {"gather", "spread", "merge", "side", "orphan", "uncov", "repeat", "bridge", "foreign", "bypass", "backlog", "reply", "req", "up"};
struct Stats { double n[14]{}, b[14]{}, late[14]{}, anchors[14]{}, backup = 0; int c0 = 36, c1 = 0; ~Stats() { if (!getenv("ST")) return;
 for (int i = 0; i < 13; ++i) { if (i < 2 || i == 10) fprintf(stderr, "%s %.1fx%.0f(l%.0f a%.1f) ", names[i], n[i] / (c1 - c0), b[i] / (n[i] + 1e-9), late[i] / (n[i] + 1e-9), anchors[i] / (n[i] + 1e-9)); else fprintf(stderr, "%s %.2f ", names[i], n[i] / (c1 - c0)); } fprintf(stderr, "x%.0f bk %.1f up %.2f\n", b[11]/n[11], backup / (c1 - c0), b[13]/n[13]); } } stats;
}

FloodNode::FloodNode(const Provisioning& provisioning, const Settings& settings, Platform& platform)
    : RadioNode(provisioning, settings, platform),
      radio_(get_radio()),
      context_(radio_.context),
      neighbors_(context_),
      selection_(context_, neighbors_, relays_),
      queue_(context_, radio_.table),
      needs_(context_, radio_.table),
      uplink_builder_(context_, radio_.table, neighbors_, queue_, needs_),
      frame_builder_(context_, radio_.table, queue_, needs_),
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
  const int turn = std::min({request_turn_, poll_turn_, schedule.get_slot_count(SlotKind::relay)});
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
  if (const RelayEntry* best = relays_.find_best_spread(); best != nullptr && std::exchange(tree_number_, best->header.tree.number) != tree_number_) needs_.forget_spreads();
  cycle_ = action_slot_.cycle;
  neighbors_.start_cycle(cycle_);
  relays_.start_cycle(cycle_);
  selection_.start_cycle(cycle_, {radio_.budget.get_energy().get_slack(), radio_.table[context_.get_own_id()].track.motion != foot_motion});
  queue_.start_cycle(cycle_, is_relay());
  needs_.start_cycle(cycle_);
}

void FloodNode::start_phase() {
  const int count = context_.schedule.get_slot_count(SlotKind::relay);
  request_turn_ = count * (request_share + (is_relay() ? 0 : 0.15)) + context_.draw_index(count * (is_relay() ? 0.1 : 0.8 - request_share));
  hold_turn_ = cycle_request_count_ = 0;
  is_request_ = is_reply_ = false;
  contend(0);
}

void FloodNode::contend(int turn) {
  intent_ = selection_.find_intent();
  const auto offer = [&](Intent intent) { if (!intent_ || std::max(turn, intent.turn) + intent.backoff_turns + 60 < std::max(turn, intent_->turn) + intent_->backoff_turns) intent_ = intent; };
  if (is_reply_) offer({FrameKind::direct, turn, 0, false, 11});
  if (is_request_) offer({FrameKind::direct, turn, (is_relay() ? 2 : request_turns) + context_.draw_index(request_turns), !is_relay(), 12});
  if (is_relay() && !intent_ && frame_builder_.has_backlog()) offer({FrameKind::backlog, std::max(hold_turn_, selection_.get_free_turn()), 2 + context_.draw_index(backlog_turns), false, 10});
  has_carrier_ = false;
  send_turn_ = intent_ ? std::max(turn, intent_->turn) + intent_->backoff_turns : no_turn;
  poll_turn_ = intent_ ? std::min(send_turn_, (intent_->reason >= 6 && intent_->reason <= 7 ? turn : std::max(turn, intent_->turn)) + poll_turns) : no_turn;
}

void FloodNode::cancel_intent(int turn) {
  if (intent_->kind <= FrameKind::spread) selection_.cancel_intent(*intent_);
  if (intent_->reason == 10) hold_turn_ = no_turn - 999;
  if (intent_->reason == 11) is_reply_ = false;
  if (intent_->reason == 12) is_request_ = false;
  contend(turn + 1);
}

void FloodNode::run_turn(LocalTimeUs now_us) {
  const int turn = action_slot_.index;
  if (turn >= context_.schedule.get_slot_count(SlotKind::relay)) return;
  if (turn >= poll_turn_) {
    if (radio_.link.is_channel_busy()) {
      has_carrier_ = true;
      poll_turn_ = turn + (intent_->is_substitute ? poll_turns : 2);
    } else if (has_carrier_) {
      if (intent_->is_substitute) cancel_intent(turn); else contend(turn + 1);
    } else if (turn >= send_turn_) {
      if (const int length = send_frame(now_us); length > 0) {
        hold_turn_ = turn + length + int(hold_factor * (length + 10));
        if (intent_->reason == 12) {
          is_request_ = false;
          if (is_relay() && ++cycle_request_count_ < 3) request_turn_ = turn + 150 + context_.draw_index(100);
        }
        contend(turn + length + 1);
      } else {
        cancel_intent(turn);
      }
    } else {
      poll_turn_ = std::min(send_turn_, turn + poll_turns);
    }
  }
  if (turn >= request_turn_) {
    request_turn_ = no_turn;
    is_request_ = needs_.is_request_due();
    request_count_ = is_request_ ? request_count_ : 0;
    if (is_request_ && !has_carrier_ && turn > hold_turn_ - 20) contend(turn + 1);
  }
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
  const auto relays = relays_.get_entries();
  uplink.is_dependent = relays.size() <= 1;
  if (!relays.empty()) uplink.relay_label = get_label(std::ranges::min_element(relays, {}, [&](const RelayEntry& e) { return std::tuple(e.radio == context_.get_own_id(), e.margin_db < 3, e.radio); })->radio);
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
  if (cycle_ >= stats.c0) { stats.n[13]++; stats.b[13] += body.size + 11; }
}

int FloodNode::send_frame(LocalTimeUs now_us) {
  const int reason = intent_->reason;
  if (!radio_.clock.is_verified() || (reason == 12 && !needs_.is_request_due())) {
    return 0;
  }
  FloodHeader header = intent_->kind <= FrameKind::spread ? selection_.make_header(*intent_) : FloodHeader{intent_->kind};
  header.is_local = reason == 11 && is_reply_local_;
  if (reason == 12) {
    header.peer = !is_relay() && request_count_++ % 2 == 0 ? neighbors_.draw_near_neighbor() : std::nullopt;
    header.is_local = header.peer.has_value();
    int count = 0;
    for (RadioId subject = 0; !header.is_local && subject < radio_.table.get_size(); ++subject) if (needs_.find_need(subject) && context_.draw_index(++count) == 0) header.peer = queue_[subject].source;
  }
  const std::optional<std::size_t> capacity = radio_.link.get_capacity(now_us, action_slot_, false);
  Body body;
  if (!capacity || !frame_builder_.build_frame(cycle_, header, *capacity, digest_, body)) {
    return 0;
  }
  radio_.link.send(action_slot_, body, header.is_local ? neighbors_.get_local_power_index() : 0);
  const int length = context_.schedule.count_frame_ticks(body.size + sender_bytes + tag_bytes);
  const int step_count = std::ranges::count(digest_.steps, 0, &StepEntry::cycle_age);
  if (cycle_ >= stats.c0) { stats.c1 = cycle_ + 1; stats.n[reason]++; stats.backup += header.principal.has_value(); stats.b[reason] += body.size + 13; stats.late[reason] += digest_.steps.size() - step_count; stats.anchors[reason] += digest_.anchors.size(); }
  if (cycle_ >= trace_cycle && cycle_ < trace_cycle + trace_count && trace_cycle > 0 && !header.is_local) {
    const Position p = get_cell_center(radio_.table[context_.get_own_id()].track.cell);
    fprintf(stderr, "c%d %d-%d %s %d%s>%d (%d,%d) n%d", cycle_, action_slot_.index, action_slot_.index + length, names[reason], header.principal.value_or(context_.get_own_id()), header.principal ? "b" : "", header.parent ? *header.parent : header.peer ? *header.peer : -1, p.east_cm / 10000, p.north_cm / 10000, header.subtree_size);
    if (header.kind == FrameKind::spread) fprintf(stderr, " T%d.%d d%d i%d %.0fdB%s%s", header.tree.seniority, header.tree.number, header.depth, header.first_index, relays_.find_entry(header.parent) ? relays_.find_entry(header.parent)->margin_db : 0, header.is_resigning ? " RESIGN" : "", neighbors_.has_dependents() ? " dep" : "");
    fprintf(stderr, " s%d+%d a%zu n%zu B%zu\n", step_count, int(digest_.steps.size()) - step_count, digest_.anchors.size(), digest_.needs.size(), body.size + 13);
  }
  if (header.kind <= FrameKind::spread) selection_.record_sent(header);
  process_frame(context_.get_own_id(), std::nullopt, header, action_slot_.index, action_slot_.index + length);
  return length;
}

bool FloodNode::receive_uplink(const OpenedFrame& frame, float margin_db) {
  const std::optional<FloodUplink> uplink =
      decode_flood_uplink(context_.schedule, cycle_, frame.body);
  if (!uplink) {
    return false;
  }
  const int shard_count = context_.schedule.get_shard_count();
  bool has_all = true;
  for (int age = 1; age <= shard_count; ++age) has_all &= needs_.has_heard_spread(age);
  if (has_all && !uplink->anchor && uplink->previous_steps.size() == 0 && queue_[frame.sender].carried_time_s < context_.schedule.get_report_time_s(cycle_ - shard_count)) selection_.record_foreign_neighbor();
  queue_.merge_uplink(frame.sender, *uplink);
  neighbors_.record_sender(frame.sender, margin_db);
  neighbors_.record_dependence(frame.sender, uplink->is_dependent);
  for (const NeedEntry& need : uplink->needs) if (neighbors_.is_near(frame.sender) && !is_relay()) needs_.record_need(need);
  if (!selection_.get_team() || get_label(*selection_.get_team()) != uplink->relay_label) return true;
  for (const BlockNeed& need : uplink->block_needs) {
    if (needs_.can_answer(need)) queue_.queue_block(need.cycle_age);
  }
  for (const NeedEntry& need : uplink->needs) queue_.queue_answer(need, &QueueEntry::downward);
  return true;
}

void FloodNode::process_frame(RadioId sender, std::optional<float> margin_db, const FloodHeader& header, int start_turn, int end_turn) {
  const std::optional<RadioId> team = selection_.get_team();
  const bool is_child = team && header.parent == team;
  if (header.kind <= FrameKind::spread) relays_.record_frame(sender, margin_db, header, start_turn, end_turn + 1);
  const RelayEntry* own = relays_.find_entry(team);
  const RelayEntry* other = relays_.find_entry(header.principal.value_or(sender));
  const bool is_parent = own != nullptr && own->header.parent == header.principal.value_or(sender);
  const bool is_same_tree = own != nullptr && other != nullptr && own->header.tree.number == other->header.tree.number;
  Route route;
  route.is_own = header.principal.value_or(sender) == team && !header.is_local;
  route.is_downward_done = route.is_own && header.kind != FrameKind::gather;
  route.is_upward_done = route.is_own ? header.kind == FrameKind::backlog || (header.kind == FrameKind::spread && !header.parent && header.tree.seniority == max_seniority) : is_parent || (!is_child && is_same_tree && (header.kind != FrameKind::gather || overhear));
  queue_.merge_frame(sender, header.kind, digest_, route);
  if (header.kind == FrameKind::spread) needs_.record_spread();
  if (sender == context_.get_own_id()) return;
  for (const BlockNeed& need : header.block_needs) {
    if (is_child && needs_.can_answer(need)) queue_.queue_block(need.cycle_age);
  }
  for (const NeedEntry& need : digest_.needs) {
    if (header.peer == context_.get_own_id()) {
      queue_.queue_answer(need, &QueueEntry::replies);
      is_reply_ = true;
      is_reply_local_ = header.is_local;
    } else if (header.kind <= FrameKind::spread && (is_child || is_parent)) {
      queue_.queue_answer(need, is_child ? &QueueEntry::downward : &QueueEntry::upward);
    }
    if ((neighbors_.is_near(sender) && !is_relay() && header.peer != context_.get_own_id()) || (need.subject == context_.get_own_id() && !header.peer)) needs_.record_need(need);
  }
}

bool FloodNode::receive_relay_frame(const OpenedFrame& frame, float margin_db) {
  const std::optional<FloodHeader> header =
      decode_flood_frame(context_.schedule, cycle_, frame.body, digest_);
  if (!header) {
    return false;
  }
  if (!header->is_local) neighbors_.record_sender(frame.sender, margin_db);
  selection_.record_received(frame.sender, *header);
  process_frame(frame.sender, margin_db, *header, frame.slot.index, frame.slot.index + context_.schedule.count_frame_ticks(frame.body.size() + sender_bytes + tag_bytes));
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
      is_request_ &= is_relay();
      contend(turn);
      action_slot_.index = 0;
      plan_next_action(now_us);
    }
  }
}

}  // namespace ridgeline::core
