#include "protocol/token_node.hpp"

#include <algorithm>
#include <utility>

#include "protocol/reporter.hpp"
#include "protocol/wire/token_codec.hpp"

namespace ridgeline::core {

TokenNode::TokenNode(const Provisioning& provisioning, const Settings& settings, Platform& platform)
    : RadioNode(provisioning, settings, platform),
      radio_(get_radio()),
      context_(radio_.context),
      neighbors_(provisioning.radio_count, context_.schedule.get_shard_count()),
      lease_(context_, neighbors_),
      ledger_(context_, radio_.table),
      builder_(context_, radio_.table, ledger_),
      walk_(context_, radio_.table, neighbors_, lease_),
      digest_(provisioning.radio_count) {}

void TokenNode::handle_clock_step(LocalTimeUs now_us) {
  const Schedule& schedule = context_.schedule;
  uplink_us_ = lead_us_ = turn_us_ = check_us_ = request_us_ = reply_us_ = no_timeout;
  heard_cycle_ = schedule.get_cycle(radio_.clock.get_slot_time_us(now_us));
  cycle_us_ = now_us;
}

void TokenNode::handle_tick(LocalTimeUs, bool) {}

LocalTimeUs TokenNode::get_action_time_us() const {
  return std::min({cycle_us_, uplink_us_, lead_us_, turn_us_, check_us_, request_us_, reply_us_});
}

LocalTimeUs TokenNode::get_earliest_slot_access(LocalTimeUs now_us) const {
  return std::min(get_action_time_us(), std::max(now_us, walk_begin_us_));
}

void TokenNode::start_cycle(LocalTimeUs now_us) {
  const Schedule& schedule = context_.schedule;
  const RadioId own_id = context_.get_own_id();
  const auto radio_count = schedule.get_radio_count();
  cycle_ = schedule.get_cycle(radio_.clock.get_slot_time_us(now_us) + 1000);
  g_stats.now = cycle_ * schedule.get_cycle_s(); g_stats.n = radio_count; g_stats.cs = schedule.get_cycle_s();
  const bool was_visited = walk_.was_visited();
  tenure_ = !walk_.get_leader() || *walk_.get_leader() % radio_count != own_id || (walk_.has_heard_better() && O(yield, 1)) ? 0 : *walk_.get_leader() < radio_count ? 99 : tenure_ + 1;
  ledger_.update_missed_cycles();
  neighbors_.start_cycle(cycle_);
  ledger_.start_cycle(cycle_, is_relay());
  lease_.start_cycle(cycle_, {ledger_.count_absent_reports(), walk_.has_heard_separate_walks(),
                              radio_.table[own_id].track.motion != foot_motion,
                              radio_.budget.get_energy().get_slack(), walk_.could_bridge()});
  walk_.start_cycle(cycle_);
  if (is_relay()) STAT(lease_.get_role() == Role::relay ? "R" : "S");
  for (RadioId s = 0; radio_.table.has_notices() && s < radio_count; ++s) {
    auto& count = radio_.table.get_notice(s).queued_count;
    count -= count > 0;
  }

  cycle_us_ = radio_.link.get_submit_time_us(schedule.get_slot(cycle_ + 1, SlotKind::uplink, 0)) - 500;
  walk_begin_us_ = radio_.clock.get_local_time_us(schedule.get_slot(cycle_, SlotKind::relay, 0).start_us);
  const LocalTimeUs walk_us = (cycle_us_ - walk_begin_us_) * O(wshare, 0.8);
  walk_end_us_ = walk_begin_us_ + walk_us;
  uplink_us_ = lead_us_ = turn_us_ = check_us_ = reply_us_ = no_timeout;
  if (schedule.get_shard(own_id) == cycle_ % schedule.get_shard_count()) {
    uplink_us_ = radio_.link.get_submit_time_us(schedule.get_uplink_slot(cycle_, own_id)) - 300;
  }
  is_late_ = tenure_ < O(ten, 2);
  if (!is_late_) {
    lead_us_ = walk_begin_us_ + walk_us * O(jit, 0.02) * context_.draw_share();
  } else if (tenure_ > 0 || (is_relay() ? !was_visited : heard_cycle_ < cycle_ - O(orph, 2))) {
    lead_us_ = walk_begin_us_ + walk_us * (O(late0, 0.35) + O(late1, 0.35) * context_.draw_share());
  }
  attempts_ = 0;
  plan_request(walk_end_us_);
}

void TokenNode::send_uplink(LocalTimeUs now_us) {
  const Schedule& schedule = context_.schedule;
  const RadioId own_id = context_.get_own_id();
  const Slot slot = schedule.get_uplink_slot(cycle_, own_id);
  const auto capacity = radio_.link.get_capacity(now_us, slot, false);
  if (!capacity) return;
  if (!radio_.clock.is_verified()) {
    if (*capacity >= salt_bytes) radio_.link.send_beacon(slot);
    return;
  }
  ReportInput input{get_cycle_observation()};
  const IncidentTimeS time_s = schedule.get_report_time_s(cycle_);
  if (input.observation.time_s != time_s) return;
  const Subject& own = radio_.table[own_id];
  if (input.observation.motion != foot_motion) {
    int live = 0, aboard = 0;
    for (RadioId s = 0; s < radio_.table.get_size(); ++s) {
      const Track& track = radio_.table[s].track;
      if (track.confirmed_time_s > std::max(0, time_s - 60)) ++live, aboard += track.motion != foot_motion;
    }
    input.load_level = get_load_level(context_, aboard, live);
  }
  input.attributes.has_emergency = radio_.emergency.is_raised_since_boot();
  const LedgerEntry& entry = ledger_[own_id];
  const auto is_carried = [&](int age) { return (entry.carried & ledger_.get_bit(std::max(0, time_s - age * schedule.get_round_s()))) != 0; };
  input.is_anchor_required = !is_carried(1) && (own.track.is_chain_start || entry.absence_count >= O(uanch, 2));
  TokenUplink uplink;
  for (int attempt = 0;; ++attempt) {
    const auto report = make_report(context_, attempt < 2 ? own.track : Track{}, input);
    if (!report || attempt == 3) return;
    uplink = {};
    uplink.anchor = report->anchor;
    uplink.step = report->step;
    if (attempt == 0) {
      if (!uplink.anchor && !is_carried(1) && own.log_time_s == own.track.confirmed_time_s) uplink.previous_step = own.log[0];
      if (!radio_.emergency.is_notice_echoed() && radio_.emergency.get_notice().time_s > 0) uplink.notice = radio_.emergency.get_notice();
      uplink.coverage = lease_.get_role() == Role::relay ? max_coverage : neighbors_.count_coverage();
      uplink.offer = lease_.get_offer();
    }
    encode_token_uplink(schedule, cycle_, uplink, body_);
    if (body_.size <= *capacity) break;
    STAT("ufull");
  }
  ledger_.merge_uplink(own_id, uplink);
  context_.platform.log_report(context_.model.get_fix(own.track), time_s);
  radio_.link.send(slot, body_, 0);
  STAT("up", body_.size + 11);
  if (uplink.anchor) STAT("ua");
  if (uplink.offer) STAT("offer"), lease_.record_offer();
  if (uplink.coverage < 2) STAT(uplink.coverage ? "k1" : "k0");
}

Slot TokenNode::find_slot(LocalTimeUs now_us, LocalTimeUs end_us) const {
  const Schedule& schedule = context_.schedule;
  const Slot first = schedule.get_slot(cycle_, SlotKind::relay, 0);
  const IncidentTimeUs earliest_us = radio_.clock.get_slot_time_us(now_us) + schedule.get_turnaround_us() + 2 * context_.provisioning.transmit_lead_us;
  const int tick = std::max<int>(0, (earliest_us - first.start_us) / first.length_us);
  Slot slot = schedule.get_relay_slot(cycle_, tick + 1, 1, 0);
  for (int turn = 7; turn >= 0; --turn) {
    const Slot other = schedule.get_relay_slot(cycle_, tick, 1, turn);
    if (other.start_us >= earliest_us && other.start_us < slot.start_us) slot = other;
  }
  slot.length_us = slot.index < schedule.get_slot_count(SlotKind::relay) ? radio_.clock.get_slot_time_us(end_us) - slot.start_us : 0;
  return slot;
}

LocalTimeUs TokenNode::send_frame(const Slot& slot, const FrameHeader& header, const char* name) {
  radio_.link.send(slot, body_, header.power_index);
  ledger_.record_sent(header, digest_);
  STAT(name, body_.size + 13);
  if (header.is_walk()) { STAT("_an", body_.purpose_bytes[4], 0); STAT("_old", body_.purpose_bytes[5], 0); STAT("_ctl", body_.purpose_bytes[6], 0); STAT("_idx", body_.purpose_bytes[1], 0);}
  int cur = 0; for (auto& e : digest_.steps) cur += !e.cycle_age;
  const auto pos = get_cycle_observation().position;
  TRACE("%.3f %3d%c(%5d,%5d) %-6s L%d ->%d via%d v%d f%d m%d st%d+%zu an%zu nd%zu B%zu p%d\n", slot.start_us / 1e6, context_.get_own_id(), " sR"[int(header.role)], pos.east_cm / 100, pos.north_cm / 100, name, header.leader,
        header.handoff ? header.handoff->target : header.kind == FrameKind::request ? header.peer : -1, header.handoff && header.handoff->proxy ? *header.handoff->proxy : -1, header.handoff ? int(header.handoff->path.size()) : 0, header.handoff ? int(header.handoff->frontier.size()) : 0,
        header.handoff ? neighbors_[header.handoff->target].margin_db : 0, cur, digest_.steps.size() - cur, digest_.anchors.size(), digest_.needs.size(), body_.size + 13, header.power_index);
  return radio_.clock.get_local_time_us(slot.start_us) + context_.schedule.get_guard_us() +
         get_airtime_us(context_.provisioning.radio, sender_bytes + body_.size + tag_bytes);
}

void TokenNode::start_walk(LocalTimeUs now_us) {
  if (!radio_.clock.is_verified() || (is_late_ && walk_.was_visited()) || (walk_.get_leader() && (is_late_ || *walk_.get_leader() < context_.get_own_id())) ||
      (is_late_ && !is_relay() && heard_cycle_ == cycle_)) return;
  if (is_late_ && heard_cycle_ == cycle_ && O(lateq, 0)) return;
  if (context_.platform.is_channel_busy()) { lead_us_ = now_us + 50000; return; }
  if (is_late_ && !is_relay()) lease_.renew_lease();
  STAT(is_late_ ? "late" : "lead");
  walk_.start_walk(context_.get_own_id() + (is_late_ ? context_.schedule.get_radio_count() : 0));
  start_turn(now_us);
}

void TokenNode::start_turn(LocalTimeUs now_us, bool is_retry) {
  const Move last = move_;
  const auto move = walk_.plan_move(double(now_us - walk_begin_us_) / (walk_end_us_ - walk_begin_us_) - (walk_.get_leader() >= context_.schedule.get_radio_count() ? 0.3 : 0));
  check_us_ = turn_us_ = no_timeout;
  if (!move || !move->handoff) STAT("end"), STAT("endt", 0, (now_us - walk_begin_us_) / 1e6);
  if (!move) return;
  move_ = *move;
  // A proxy has probably heard the turn, so the next frame only names it.
  is_short_ = is_retry && move_.handoff && move_.retry_count == 0 && last.pass == move_.pass && frame_index_ < 15;
  if (!is_short_) frame_index_ = 0, ledger_.finish_turn(move_.pass, false);
  turn_us_ = now_us + (is_retry ? std::clamp(move_.retry_count - O(wfree, 0), 0.0, 2.0) * O(wait, 40) * 1000 : 0);
  int remaining = 2;
  if (move_.handoff) {
    const int members = move_.handoff->member_count;
    remaining += std::max<int>(members - move_.handoff->path.size(), move_.handoff->frontier.size()) + (move_.pass == FrameKind::gather ? std::max<int>(members, move_.handoff->path.size()) : 0);
  }
  quota_ = std::max(0.0, (walk_end_us_ - now_us) * context_.provisioning.radio.bitrate_bps / 8e6 / (O(qf, 1.3) * remaining) - 13);
}

void TokenNode::send_turn_frame(LocalTimeUs now_us) {
  const Slot slot = find_slot(now_us, cycle_us_);
  const auto capacity = radio_.link.get_capacity(now_us, slot, false);
  FrameHeader header{move_.pass, lease_.get_role(), move_.leader, static_cast<std::uint8_t>(frame_index_++), move_.content == Content::block || (move_.content == Content::forward && forward_block_), move_.handoff};
  const FramePlan plan{cycle_, capacity.value_or(0), static_cast<std::size_t>(std::max(quota_, 0)), is_short_ ? Content::none : move_.content, false, is_relay() && move_.content != Content::forward};
  const BuildResult result = builder_.build_frame(header, plan, digest_, body_);
  if (!capacity || !result.is_valid) { STAT(slot.length_us < 30000 ? "dead" : "nobudget"); ledger_.finish_turn(move_.pass, false); return; }
  quota_ -= body_.size + 13;
  const bool is_last = result.has_all_items || (result.has_all_steps && quota_ < 40) || frame_index_ == max_turn_frame_count;
  if (!is_last) {
    header.handoff.reset();
    header.is_block_complete &= result.has_all_steps;
    encode_token_frame(context_.schedule, cycle_, header, digest_, body_);
    if (body_.size > *capacity) return;
  }
  const LocalTimeUs end_us = send_frame(slot, header, is_short_ ? "name" : move_.content == Content::forward ? "fwd" : move_.content == Content::none ? move_.pass == FrameKind::gather ? "poll" : "back" : move_.pass == FrameKind::gather ? "gather" : "spread");
  if (!is_last) {
    turn_us_ = end_us;
  } else if (move_.handoff) {
    check_us_ = end_us + 2000 * context_.settings.turn_ms + 2 * context_.provisioning.transmit_lead_us;
  } else {
    ledger_.finish_turn(move_.pass, true);
  }
}

void TokenNode::check_handoff(LocalTimeUs now_us) {
  const bool is_delivered = context_.platform.is_channel_busy();
  if (is_delivered) ledger_.finish_turn(move_.pass, true);
  walk_.record_result(move_, is_delivered);
  if (!is_delivered) { STAT("fail"); start_turn(now_us, true); }
}

void TokenNode::plan_request(LocalTimeUs after_us) {
  request_us_ = attempts_ < O(att, 3) ? after_us + LocalTimeUs((cycle_us_ - walk_end_us_) * O(rwin, 0.5) * context_.draw_share()) : no_timeout;
}

void TokenNode::send_request(LocalTimeUs now_us) {
  const RadioId own_id = context_.get_own_id();
  if (!radio_.clock.is_verified()) return;
  ledger_.update_missed_cycles();
  const LedgerEntry& own = ledger_[own_id];
  const Track& track = radio_.table[own_id].track;
  const bool is_absent = track.confirmed_time_s == context_.schedule.get_report_time_s(cycle_) && !ledger_.has_missed_cycle(0) &&
      (own.carried & ledger_.get_bit(track.confirmed_time_s)) == 0 && (own.absence_count > 0 || track.motion != foot_motion || O(pushall, 0));
  const bool is_push = !is_relay() && heard_cycle_ == cycle_ && (own.requested != 0 || is_absent) && O(push, 1);
  FrameHeader header{is_push ? FrameKind::reply : FrameKind::request, lease_.get_role()};
  if (!is_push && cycle_ < request_cycle_) return;
  bool has_need = is_push;
  for (RadioId s = 0; !has_need && s < radio_.table.get_size(); ++s) has_need = ledger_[s].holdoff_cycles == 0 && ledger_.find_need(s, cycle_);
  if (!has_need) { backoff_ = 0; return; }
  if (context_.platform.is_channel_busy() || turn_us_ != no_timeout || check_us_ != no_timeout) {
    request_us_ = now_us + 5000 + O(rb, 80) * 1000 * context_.draw_share();
    return;
  }
  float best = -100;
  for (RadioId r = 0; r < neighbors_.get_size(); ++r) {
    if (is_push ? !neighbors_.is_member(r) : !neighbors_.is_neighbor(r)) continue;
    const float score = std::min<float>(neighbors_[r].margin_db, backoff_ % 3 == 2 ? 8 : 45) + 8 * context_.draw_share() + (neighbors_.is_member(r) ? 8 : 0) - (r == failed_peer_ ? 20 : 0);
    if (score > best) best = score, header.peer = r;
  }
  if (best == -100) return;
  const auto& radio = context_.provisioning.radio;
  while (header.power_index + 1U < radio.power_level_count && neighbors_[header.peer].margin_db - (radio.tx_power_dbm[0] - radio.tx_power_dbm[header.power_index + 1]) >= O(pmar, 12)) ++header.power_index;
  const Slot slot = find_slot(now_us, cycle_us_);
  const auto capacity = radio_.link.get_capacity(now_us, slot, false);
  if (!capacity || !builder_.build_frame(header, {cycle_, *capacity, is_push ? 120U : 60U, Content::none, false, !is_push}, digest_, body_).is_valid) return;
  if (digest_.count_items() + digest_.needs.size() == 0) return;
  const LocalTimeUs end_us = send_frame(slot, header, is_push ? "push" : ledger_.has_missed_cycle(0) ? "rq" : "rqgap");
  ledger_.finish_turn(FrameKind::reply, true);
  ++attempts_;
  if (!is_push) {
    failed_peer_ = header.peer;
    if (++backoff_ >= 3) request_cycle_ = cycle_ + 1 + context_.draw_index(std::min(backoff_ - 2, 4));
  }
  plan_request(end_us + 20000);
}

void TokenNode::send_reply(LocalTimeUs now_us) {
  FrameHeader header{FrameKind::reply, lease_.get_role()};
  header.power_index = reply_power_;
  const Slot slot = find_slot(now_us, cycle_us_);
  const auto capacity = radio_.link.get_capacity(now_us, slot, false);
  if (capacity) {
    const auto result = builder_.build_frame(header, {cycle_, *capacity, *capacity, Content::none, false, false, true}, digest_, body_);
    if (result.is_valid && digest_.count_items() > 0) {
      const LocalTimeUs end_us = send_frame(slot, header, "rp");
      if (!result.has_all_items) { reply_us_ = end_us; return; }
    }
  }
  ledger_.finish_turn(FrameKind::reply, false);
}

void TokenNode::run_due_actions(LocalTimeUs now_us) {
  const auto take = [&](LocalTimeUs& timer_us) { return now_us >= timer_us && (timer_us = no_timeout); };
  if (take(cycle_us_)) start_cycle(now_us);
  if (take(uplink_us_)) send_uplink(now_us);
  if (take(check_us_)) check_handoff(now_us);
  if (take(lead_us_)) start_walk(now_us);
  if (take(turn_us_)) send_turn_frame(now_us);
  if (take(reply_us_)) send_reply(now_us);
  if (take(request_us_)) send_request(now_us);
}

void TokenNode::receive_frame(LocalTimeUs now_us, const OpenedFrame& frame, float rssi_dbm) {
  const Schedule& schedule = context_.schedule;
  if (frame.is_beacon || frame.slot.cycle != cycle_) return;
  const float margin_db = rssi_dbm - context_.provisioning.radio.sensitivity_dbm;
  if (frame.slot.kind == SlotKind::uplink) {
    if (const auto uplink = decode_token_uplink(schedule, cycle_, frame.body)) {
      neighbors_.record_uplink(frame.sender, margin_db, *uplink);
      ledger_.merge_uplink(frame.sender, *uplink);
    }
    return;
  }
  const auto header = decode_token_frame(schedule, cycle_, frame.body, digest_);
  if (!header) { STAT("MALFORMED"); return; }
  for (const NoticeEntry& entry : digest_.notices) {
    if (entry.subject == context_.get_own_id()) radio_.emergency.receive_notice(entry.notice, true);
    else radio_.table.merge_notice(entry.subject, entry.notice);
  }
  ledger_.merge_frame(frame.sender, *header, digest_);
  if (header->is_walk()) {
    heard_cycle_ = cycle_;
    neighbors_.record_walk_frame(frame.sender, margin_db, *header);
    const bool is_addressed = header->handoff && header->handoff->target == context_.get_own_id();
    if (walk_.receive_frame(frame.sender, *header, header->kind == FrameKind::gather ? ledger_.has_whole_turn() : !ledger_.has_missed_cycle(0), is_addressed ? ledger_.count_absent_reports() : 0)) ledger_.adopt_turn(false), start_turn(now_us);
    if (request_us_ != no_timeout && request_us_ < now_us + 200000) plan_request(now_us + 200000);
  } else if (header->kind == FrameKind::request) {
    if (header->peer == context_.get_own_id() && turn_us_ == no_timeout && check_us_ == no_timeout) reply_us_ = now_us, reply_power_ = header->power_index;
    if (neighbors_[frame.sender].margin_db >= O(near, 25)) ++attempts_;
    if (request_us_ != no_timeout && (attempts_ >= O(att, 3) || request_us_ < now_us + 10000)) plan_request(now_us + 10000);
  } else if (frame.sender == failed_peer_) {
    failed_peer_ = UINT16_MAX;
    backoff_ = 0;
    request_cycle_ = never;
  }
}

}  // namespace ridgeline::core
