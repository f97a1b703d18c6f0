#include "protocol/node/flood_node.hpp"

#include <algorithm>
#include <cassert>

#include "protocol/wire/flood_codec.hpp"

namespace ridgeline::core {

FloodNode::FloodNode(const Provisioning& provisioning, const Settings& settings, Platform& platform)
    : RadioNode(provisioning, settings, platform, static_cast<IncidentTimeS>(settings.cycle_s)),
      radio_(get_radio()),
      context_(radio_.context),
      neighbors_(context_.schedule),
      queue_(context_, radio_.table),
      selection_(context_, radio_.table, neighbors_, queue_),
      access_(context_, radio_.table, neighbors_),
      needs_(context_, radio_.table, queue_),
      notices_(context_, radio_.table, radio_.emergency),
      uplink_builder_(context_, radio_.table, neighbors_, queue_, needs_),
      frame_builder_(context_, radio_.table, queue_, needs_),
      digest_(provisioning.radio_count),
      witnesses_(context_.schedule, neighbors_),
      recovery_(context_, radio_.table, neighbors_, radio_.view, witnesses_),
      requester_(context_, radio_.table, radio_.view, neighbors_, queue_, needs_, witnesses_,
                 notices_),
      responder_(context_, radio_.table),
      peers_(context_, radio_.link, access_, requester_, responder_, notices_, digest_) {
  set_exchange(exchange_);
}

void FloodNode::handle_clock_step(LocalTimeUs now_us) {
  const Cycle cycle = context_.schedule.get_cycle(radio_.clock.get_slot_time_us(now_us));
  plan_action(Action::start_cycle, context_.schedule.get_slot(cycle, SlotKind::uplink, 0));
  peers_.cancel_frames();
  recovery_.restart_timers(now_us);
}

void FloodNode::handle_tick(LocalTimeUs now_us, bool was_paused) {
  if (was_paused) {
    recovery_.restart_timers(now_us);
  }
  recovery_.update_view(now_us);
}

void FloodNode::handle_conditional_result(const ConditionalFrame& frame, bool is_sent) {
  if (frame.slot.cycle != cycle_) {
    return;
  }
  if (frame.slot.turn >= relay_turn_count) {
    peers_.handle_result(frame.start_us, is_sent);
  } else if (const auto header =
                 decode_flood_frame(context_.schedule, cycle_, frame.body.get_bytes(), digest_);
             header && is_sent) {
    record_sent(*header);
  }
}

void FloodNode::update_action_time(LocalTimeUs now_us, bool /*has_stepped*/) {
  action_us_ = std::max(now_us, radio_.link.get_submit_time_us(action_slot_));
  peers_.update_timeout();
}

void FloodNode::plan_action(Action action, const Slot& slot) {
  action_ = action;
  action_slot_ = slot;
}

void FloodNode::plan_next_action(LocalTimeUs now_us) {
  const Schedule& schedule = context_.schedule;
  const RadioId own_id = context_.get_own_id();
  const std::optional<Slot> slot =
      action_ >= Action::plan_slots ? access_.find_slot() : std::nullopt;
  if (action_ == Action::start_cycle &&
      schedule.get_shard(own_id) == cycle_ % schedule.get_shard_count()) {
    plan_action(Action::send_uplink, schedule.get_uplink_slot(cycle_, own_id));
  } else if (action_ < Action::plan_slots && selection_.needs_slots()) {
    plan_action(Action::plan_slots, schedule.get_slot(cycle_, SlotKind::relay, 0));
  } else if (slot) {
    plan_action(Action::send_frame, *slot);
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
        start_cycle(now_us);
        break;
      case Action::send_uplink:
        send_uplink(now_us);
        break;
      case Action::plan_slots:
        access_.plan_cycle(cycle_);
        break;
      case Action::send_frame:
        access_.advance_slot();
        send_frame(now_us);
        break;
    }
    plan_next_action(now_us);
  }
  while (now_us >= peers_.get_next_timeout()) {
    peers_.handle_timeout(now_us);
  }
}

void FloodNode::start_cycle(LocalTimeUs now_us) {
  cycle_ = action_slot_.cycle;
  neighbors_.start_cycle(cycle_);
  selection_.start_cycle(cycle_, radio_.budget.get_energy().get_slack());
  queue_.start_cycle(cycle_, is_relay(), neighbors_.get_audience());
  needs_.start_cycle(cycle_);
  notices_.start_cycle(cycle_, is_relay());
  recovery_.start_cycle(cycle_, now_us);
  peers_.start_cycle(cycle_);
}

void FloodNode::send_uplink(LocalTimeUs now_us) {
  const std::optional<std::size_t> capacity = radio_.link.get_capacity(now_us, action_slot_, false);
  if (capacity >= salt_bytes && !radio_.clock.is_verified()) {
    radio_.link.send_beacon(action_slot_);
  }
  const Observation observation = find_observation(context_.schedule.get_report_time_s(cycle_));
  if (observation.time_s == no_time) {
    return;
  }
  // A report that cannot be sent still updates the radio's own entry.
  const bool can_send = capacity && radio_.clock.is_verified();
  FloodUplink uplink;
  if (can_send) {
    selection_.fill_uplink(uplink);
  }
  uplink.is_recovering = radio_.view.may_have_lost_positions();
  uplink.has_last_known_news = queue_.has_last_known_news();
  uplink.notice = notices_.find_uplink_notice();
  needs_.update_evidence();
  Body body;
  const bool has_emergency = radio_.emergency.is_first_raise();
  const std::size_t capacity_bytes = capacity.value_or(body.buffer.size());
  const FloodUplink status = uplink;
  const bool fits_slot = uplink_builder_.build_uplink(cycle_, observation, has_emergency,
                                                      capacity_bytes, uplink, body);
  if (!fits_slot) {
    uplink = status;
    if (!uplink_builder_.build_unanchored_uplink(cycle_, observation, has_emergency, capacity_bytes,
                                                 uplink, body)) {
      return;
    }
  }
  queue_.merge_uplink(context_.get_own_id(), uplink);
  const Track& track = radio_.table[context_.get_own_id()].track;
  assert(track.confirmed_time_s == observation.time_s && "an own report applies to the own track");
  context_.platform.log_report(context_.model.get_fix(track), observation.get_sample_time_s());
  if (!can_send) {
    return;
  }
  if (!fits_slot) {
    requester_.queue_own_anchor();
  }
  if (body.size <= capacity_bytes) {
    radio_.link.send(action_slot_, body, 0);
  }
  if (uplink.notice) {
    notices_.record_sent(*uplink.notice);
  }
  if (notices_.find_uplink_notice()) {
    requester_.queue_handover();
  }
}

void FloodNode::send_frame(LocalTimeUs now_us) {
  if (!is_relay() || !radio_.clock.is_verified()) {
    return;
  }
  needs_.update_evidence();
  // A relay's neighbors rely on a frame in every cycle.
  const bool is_forced = !selection_.has_sent_in_cycle() && !access_.has_first_turn();
  if (!is_forced && !frame_builder_.is_frame_due(cycle_, neighbors_.get_relay_labels())) {
    return;
  }
  if (action_slot_.turn > 0 && radio_.link.is_channel_busy()) {
    return;
  }
  FloodHeader header;
  header.missing_counts = needs_.get_counts();
  selection_.fill_header(access_.is_crowded(), header);
  const std::optional<std::size_t> capacity = radio_.link.get_capacity(now_us, action_slot_, false);
  Body body;
  if (!capacity || !frame_builder_.build_frame(cycle_, header, *capacity, digest_, body)) {
    return;
  }
  assert(body.size <= *capacity && "a frame stays inside its slot");
  if (radio_.link.send_if_idle(now_us, action_slot_, body, 0)) {
    record_sent(header);
  }
}

void FloodNode::record_sent(const FloodHeader& header) {
  selection_.record_sent(header);
  queue_.record_sent(digest_);
  needs_.record_needs(digest_);
  for (const NoticeEntry& entry : digest_.notices) {
    notices_.record_sent(entry);
  }
}

bool FloodNode::receive_uplink(const OpenedFrame& frame, float margin_db) {
  const std::optional<FloodUplink> uplink =
      decode_flood_uplink(context_.schedule, cycle_, frame.body);
  if (!uplink) {
    return false;
  }
  witnesses_.record_uplink(frame.sender, cycle_);
  neighbors_.record_uplink(frame.sender, margin_db, *uplink);
  if (uplink->has_last_known_news) {
    recovery_.record_last_known_news(frame.sender);
  }
  if (uplink->notice) {
    notices_.merge_notice(*uplink->notice, false);
  }
  queue_.merge_uplink(frame.sender, *uplink);
  if (is_relay() && uplink->relay_label == get_label(context_.get_own_id())) {
    for (const RangeNeed& need : uplink->needs) {
      queue_.queue_answer(need);
    }
  }
  return true;
}

bool FloodNode::receive_relay_frame(const OpenedFrame& frame, float margin_db) {
  const std::optional<FloodHeader> header =
      decode_flood_frame(context_.schedule, cycle_, frame.body, digest_);
  if (!header) {
    return false;
  }
  for (const NoticeEntry& entry : digest_.notices) {
    notices_.merge_notice(entry, true);
  }
  queue_.merge_frame(frame.sender, digest_, neighbors_.get_reached_labels(frame.sender));
  responder_.record_anchors(digest_);
  needs_.record_needs(digest_);
  neighbors_.record_frame(frame.sender, margin_db, *header,
                          needs_.record_counts(header->missing_counts));
  selection_.record_received(*header);
  return true;
}

bool FloodNode::receive_peer_frame(LocalTimeUs now_us, const OpenedFrame& frame) {
  const std::optional<PeerHeader> header =
      decode_peer_frame(context_.schedule, cycle_, frame.body, digest_);
  if (!header || header->power_index >= context_.provisioning.radio.power_level_count) {
    return false;
  }
  for (const NoticeEntry& entry : digest_.notices) {
    notices_.merge_notice(entry, false);
  }
  queue_.merge_reply(digest_);
  responder_.record_anchors(digest_);
  peers_.record_received(now_us, frame.sender, *header);
  return true;
}

void FloodNode::receive_frame(LocalTimeUs now_us, const OpenedFrame& frame, float rssi_dbm) {
  // Messages count times from their cycle, so one that a host delivers after it is dropped.
  if (frame.is_beacon || frame.slot.cycle != cycle_) {
    return;
  }
  const float margin_db =
      rssi_dbm - static_cast<float>(context_.provisioning.radio.sensitivity_dbm);
  bool is_valid = false;
  if (frame.slot.kind == SlotKind::uplink) {
    is_valid = receive_uplink(frame, margin_db);
  } else {
    neighbors_.record_airtime(
        static_cast<float>(get_airtime_us(context_.provisioning.radio,
                                          frame.body.size() + sender_bytes + tag_bytes)) /
        1e6F / static_cast<float>(context_.schedule.get_cycle_s()));
    is_valid = frame.slot.turn < relay_turn_count ? receive_relay_frame(frame, margin_db)
                                                  : receive_peer_frame(now_us, frame);
  }
  if (!is_valid) {
    context_.platform.count_refusal(Refusal::malformed, 1);
  }
}

}  // namespace ridgeline::core
