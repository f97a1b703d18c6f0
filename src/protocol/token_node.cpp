#include "protocol/token_node.hpp"

#include <algorithm>
#include <utility>

#include "protocol/hash.hpp"
#include "protocol/reporter.hpp"
#include "protocol/wire/token_codec.hpp"

namespace ridgeline::core {

TokenNode::TokenNode(const Provisioning& provisioning, const Settings& settings, Platform& platform)
    : RadioNode(provisioning, settings, platform),
      radio_(get_radio()),
      context_(radio_.context),
      neighbors_(provisioning.radio_count, context_.schedule.get_shard_count()),
      lease_(context_, radio_.table, neighbors_),
      ledger_(context_, radio_.table),
      builder_(context_, radio_.table, ledger_),
      digest_(provisioning.radio_count) {}

void TokenNode::handle_clock_step(LocalTimeUs now_us) {
  uplink_us_ = plan_us_ = slot_us_ = no_timeout;
  cycle_us_ = now_us;
}

void TokenNode::handle_tick(LocalTimeUs, bool) {}

LocalTimeUs TokenNode::get_action_time_us() const { return std::min({cycle_us_, uplink_us_, plan_us_, slot_us_}); }

LocalTimeUs TokenNode::get_earliest_slot_access(LocalTimeUs) const { return get_action_time_us(); }

void TokenNode::start_cycle(LocalTimeUs now_us) {
  const Schedule& schedule = context_.schedule;
  const RadioId own_id = context_.get_own_id();
  cycle_ = schedule.get_cycle(radio_.clock.get_slot_time_us(now_us) + 1000);
  g_stats.now = cycle_ * schedule.get_cycle_s(); g_stats.n = schedule.get_radio_count(); g_stats.cs = schedule.get_cycle_s();
  neighbors_.start_cycle(cycle_);
  ledger_.start_cycle(cycle_, is_relay());
  lease_.start_cycle(cycle_, radio_.budget.get_energy().get_slack());
  if (is_relay()) STAT("R");
  cycle_us_ = radio_.link.get_submit_time_us(schedule.get_slot(cycle_ + 1, SlotKind::uplink, 0)) - 500;
  plan_us_ = radio_.link.get_submit_time_us(schedule.get_slot(cycle_, SlotKind::relay, 0)) - 300;
  uplink_us_ = slot_us_ = no_timeout;
  has_offered_ = false;
  if (schedule.get_shard(own_id) == cycle_ % schedule.get_shard_count()) {
    uplink_us_ = radio_.link.get_submit_time_us(schedule.get_uplink_slot(cycle_, own_id)) - 300;
  }
}

void TokenNode::add_needs(TokenUplink& uplink) {
  const Schedule& schedule = context_.schedule;
  const Peer* best = nullptr;
  const auto get_rank = [&](const Peer& peer) { return std::tuple(peer.count_cycle < cycle_ - 1, std::max(peer.deficit, -3), neighbors_[peer.radio].margin_db < 3, O(nstrong, 0) ? -neighbors_[peer.radio].margin_db : peer.radio); };
  for (const Peer& peer : neighbors_.get_peers()) if (!best || get_rank(peer) < get_rank(*best)) best = &peer;
  if (!best) return;
  uplink.relay_label = best->radio % relay_label_count;
  ledger_.update_incomplete();
  struct Range { RangeNeed need; int first = 0, last = 0; IncidentTimeS held_s = 0; int count = 0; };
  std::vector<Range> ranges;
  std::array<int, 2> open{-1, -1};
  int position = 0;
  for (int shard = 0; shard < schedule.get_shard_count(); ++shard) {
    open[0] = -1;
    for (int subject = shard; subject < schedule.get_radio_count(); subject += schedule.get_shard_count(), ++position) {
      const auto need = ledger_.find_need(subject);
      const Subject& state = radio_.table[subject];
      if (!need) continue;
      if (state.has_gap() ? ledger_[subject].carried_time_s <= state.track.confirmed_time_s && best->deficit >= 0 : need->kind != NeedKind::steps && best->deficit > -O(sil, 10)) continue;
      if (!state.has_gap() && best->deficit > -O(ldef, 4)) continue;
      const bool is_anchor = need->kind != NeedKind::steps;
      int& index = open[is_anchor];
      if (index < 0 || position - ranges[index].last > (is_anchor ? O(agap, 4) : O(sgap, 20))) index = ranges.size(), ranges.push_back({{RadioId(subject)}, position, position, INT32_MAX});
      Range& range = ranges[index];
      range.last = position;
      range.need.step_mask |= need->step_mask;
      range.count += state.has_gap() ? 4 : 1;
      range.need.size_class = std::bit_width(unsigned(range.last - range.first));
    }
  }
  std::ranges::stable_sort(ranges, std::greater{}, &Range::count);
  for (const Range& range : ranges) if (range.count * O(dens, 99) >= 1 << range.need.size_class) uplink.needs.append(range.need);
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
  const int uncarried = is_relay() ? 0 : (own.track.confirmed_time_s - entry.carried_time_s + schedule.get_round_s() - 1) / schedule.get_round_s();
  input.is_anchor_required = uncarried >= O(uanch, 4) || (uncarried > 0 && (own.log_time_s != own.track.confirmed_time_s || ((1 << uncarried) - 1) & ~own.logged)) || (uncarried > 0 && entry.need_cycle >= cycle_ - 2);
  TokenUplink uplink;
  uplink.offer = lease_.make_offer(ledger_.count_absent_reports());
  uplink.is_relay = is_relay();
  if (!is_relay()) uplink.coverage = neighbors_.count_coverage(), add_needs(uplink);
  if (!radio_.emergency.is_notice_echoed() && radio_.emergency.get_notice().time_s > 0) uplink.notice = radio_.emergency.get_notice();
  if (!is_relay() && uplink.coverage > 0 && O(fwd, 1)) {
    for (int s = (cycle_ - 1) % schedule.get_shard_count(); s < schedule.get_radio_count(); s += schedule.get_shard_count()) {
      const IncidentTimeS t = time_s - schedule.get_cycle_s();
      if (radio_.table[s].log_time_s == t && ledger_[s].carried_time_s < t && !ledger_[s].is_forwarded && neighbors_[s].coverage <= O(fwdk, 3) && !neighbors_[s].is_relay && (!uplink.forwarded || neighbors_[s].margin_db > neighbors_[uplink.forwarded->subject].margin_db)) uplink.forwarded = radio_.table.make_step_entry(s, 0, cycle_);
    }
  }
  input.attributes.sparseness = is_relay();
  for (bool is_restart = false;;) {
    const auto report = make_report(context_, is_restart ? Track{} : own.track, input);
    if (!report) return;
    uplink.anchor = report->anchor;
    uplink.step = report->step;
    uplink.previous_steps = {};
    for (int index = 0; !uplink.anchor && index < uncarried; ++index) uplink.previous_steps.append(own.log[index]);
    encode_token_uplink(schedule, cycle_, uplink, body_);
    if (body_.size <= *capacity) break;
    if (uplink.forwarded) uplink.forwarded.reset();
    else if (uplink.needs.size() > 0) uplink.needs.resize(uplink.needs.size() - 1);
    else if (uplink.notice) uplink.notice.reset();
    else if (!input.is_anchor_required) input.is_anchor_required = true;
    else if (!is_restart) STAT("ufull"), is_restart = true;
    else return;
  }
  ledger_.merge_uplink(own_id, uplink, false);
  context_.platform.log_report(context_.model.get_fix(own.track), time_s);
  radio_.link.send(slot, body_, 0);
  has_offered_ = uplink.offer > 0;
  STAT("up", body_.size + 11);
  if (uplink.anchor) STAT("ua");
  if (uplink.offer) STAT("offer");
  if (uplink.forwarded) STAT("fwd");
  for (auto& need : uplink.needs) STAT(need.step_mask ? "nstep" : "nanch");
  if (uplink.coverage < 3) STAT(uplink.coverage == 2 ? "k2" : uplink.coverage ? "k1" : "k0");
}

bool TokenNode::is_won(int index) const {
  const auto get_priority = [&](RadioId radio) { const int M = O(col, 1); return std::pair(mix_bits(radio + 8192ULL * cycle_) % M == index % M, mix_bits(radio + 8192ULL * (cycle_ * 4096ULL + index))); };
  const auto own = get_priority(context_.get_own_id());
  return index < slot_count_ && std::ranges::none_of(rivals_, [&](RadioId radio) { return get_priority(radio) > own; });
}

void TokenNode::plan_next() {
  while (slot_index_ < slot_count_ && !is_won(slot_index_)) ++slot_index_;
  if (slot_index_ < slot_count_) slot_us_ = radio_.link.get_submit_time_us(context_.schedule.get_relay_slot(cycle_, slot_index_ * slot_ticks_, 1, 0)) - 200;
}

void TokenNode::plan_slots() {
  if (!is_relay() && !has_offered_) return;
  const Schedule& schedule = context_.schedule;
  const Position position = get_cell_center(radio_.table[context_.get_own_id()].track.cell);
  const auto get_distance = [&](RadioId radio) { return get_distance_cm(position, get_cell_center(radio_.table[radio].track.cell)); };
  std::vector<std::uint32_t> distances{0};
  int heard = 0;
  for (RadioId r = 0; r < neighbors_.get_size(); ++r) if (radio_.table[r].track.confirmed_time_s != no_time) distances.push_back(get_distance(r)), heard += neighbors_[r].heard_cycle >= cycle_ - 2 * schedule.get_shard_count();
  std::ranges::sort(distances);
  const double reach = distances[heard * O(pct, 1)] * O(reuse, 1.1);
  rivals_.clear();
  ledger_.dependents = 6 * neighbors_.count_neighbors(1, cycle_ - schedule.get_shard_count()) + neighbors_.count_neighbors(2, cycle_ - schedule.get_shard_count());
  const auto add = [&](RadioId r) { if (std::ranges::find(rivals_, r) == rivals_.end()) rivals_.push_back(r); };
  for (const Peer& peer : neighbors_.get_peers()) { add(peer.radio); if (peer.links) for (const Link& link : *peer.links) add(link.radio); }
  for (RadioId r = 0; r < neighbors_.get_size(); ++r) {
    const Track& track = radio_.table[r].track;
    if (track.attributes.sparseness && track.confirmed_time_s >= schedule.get_report_time_s(cycle_) - 60 && get_distance(r) < reach) add(r);
  }
  if (is_relay()) STAT("riv", 0, rivals_.size());
  slot_ticks_ = schedule.count_frame_ticks(std::min<int>(O(slotb, 1.3) * (25 + 0.56 * schedule.get_shard_size(0)), context_.provisioning.radio.max_payload_bytes - 8));
  slot_count_ = schedule.get_slot_count(SlotKind::relay) / slot_ticks_;
  slot_index_ = 0;
  plan_next();
}

void TokenNode::send_frame(LocalTimeUs now_us) {
  const Schedule& schedule = context_.schedule;
  const int index = slot_index_++;
  plan_next();
  const Slot slot = schedule.get_relay_slot(cycle_, index * slot_ticks_, slot_ticks_ * (is_won(index + 1) ? 2 : 1), 0);
  const auto capacity = radio_.link.get_capacity(now_us, slot, false);
  if (!capacity || !is_relay() || !radio_.clock.is_verified()) return;
  ledger_.update_incomplete();
  const bool is_last = slot_us_ == no_timeout;
  const int held = schedule.get_shard_size(0) - ledger_.count_missing(2, false);
  if (builder_.estimate_value() < (O(C0, 4) + O(C, 0.15) * held) * (is_last ? O(lastf, 0.8) : 1) && !(frame_cycle_ < cycle_ && (is_last || index > slot_count_ * O(force, 0.8)))) return;
  FrameHeader header;
  lease_.fill_header(header, rivals_.size() * O(crowd, 1.5) > slot_count_);
  for (int age = 1; age <= O(ages, 2); ++age) header.missing_counts.append(ledger_.count_missing(age, age < O(sentage, 2)));
  if (!builder_.build_frame(cycle_, header, *capacity, digest_, body_)) return;
  radio_.link.send(slot, body_, 0);
  ledger_.record_sent(digest_);
  lease_.record_sent(header);
  for (const NoticeEntry& entry : digest_.notices) --radio_.table.get_notice(entry.subject).queued_count;
  frame_cycle_ = cycle_;
  STAT("frame", body_.size + 13); STAT("_an", body_.purpose_bytes[4], 0); STAT("_ctl", body_.purpose_bytes[6], 0); STAT("_st", 0, digest_.steps.size() / 133.0); STAT("_nd", 0, digest_.needs.size());
  int cur = 0; for (auto& e : digest_.steps) cur += !e.cycle_age;
  const auto pos = get_cycle_observation().position;
  TRACE("%.2f %3d%c(%5d,%5d) riv%zu peers%zu inv%d miss%d,%d st%d+%zu an%zu nd%zu B%zu\n", slot.start_us / 1e6, context_.get_own_id(), "xR"[header.is_relay], pos.east_cm / 100, pos.north_cm / 100, rivals_.size(), neighbors_.get_peers().size(), header.invitee ? *header.invitee : -1, header.missing_counts.begin()[0], header.missing_counts.begin()[1], cur, digest_.steps.size() - cur, digest_.anchors.size(), digest_.needs.size(), body_.size + 13);
}

void TokenNode::run_due_actions(LocalTimeUs now_us) {
  const auto take = [&](LocalTimeUs& timer_us) { return now_us >= timer_us && (timer_us = no_timeout); };
  if (take(cycle_us_)) start_cycle(now_us);
  if (take(uplink_us_)) send_uplink(now_us);
  if (take(plan_us_)) plan_slots();
  while (take(slot_us_)) send_frame(now_us);
}

void TokenNode::receive_frame(LocalTimeUs, const OpenedFrame& frame, float rssi_dbm) {
  const Schedule& schedule = context_.schedule;
  if (frame.is_beacon || frame.slot.cycle != cycle_) return;
  const float margin_db = rssi_dbm - context_.provisioning.radio.sensitivity_dbm;
  if (frame.slot.kind == SlotKind::uplink) {
    if (const auto uplink = decode_token_uplink(schedule, cycle_, frame.body)) {
      neighbors_.record_uplink(frame.sender, margin_db, *uplink);
      ledger_.merge_uplink(frame.sender, *uplink, is_relay() && uplink->relay_label == context_.get_own_id() % relay_label_count);
    }
    return;
  }
  const auto header = decode_token_frame(schedule, cycle_, frame.body, digest_);
  if (!header) { STAT("MALFORMED"); return; }
  for (const NoticeEntry& entry : digest_.notices) {
    if (entry.subject == context_.get_own_id()) radio_.emergency.receive_notice(entry.notice, true);
    else radio_.table.merge_notice(entry.subject, entry.notice);
  }
  std::uint32_t receivers = 0;
  ledger_.peer_bits = 0;
  for (const Peer& peer : neighbors_.get_peers()) {
    if (neighbors_.is_current(peer.radio)) ledger_.peer_bits |= 1U << peer.radio % 32;
    if (peer.radio == frame.sender && peer.links) for (const Link& link : *peer.links) receivers |= link.is_weak && O(rweak, 0) ? 0 : 1U << link.radio % 32;
  }
  neighbors_.record_frame(frame.sender, margin_db, *header, ledger_.merge_frame(*header, digest_, margin_db, 1U << frame.sender % 32, receivers));
  if (header->invitee == context_.get_own_id()) lease_.accept_invitation();
}

}  // namespace ridgeline::core
