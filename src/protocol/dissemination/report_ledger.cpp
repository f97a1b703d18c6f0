#include "protocol/dissemination/report_ledger.hpp"

#include <algorithm>

namespace ridgeline::core {
namespace {

void clear_bits(ItemMask& mask, unsigned bits) { mask &= static_cast<ItemMask>(~bits); }

IncidentTimeS get_newest_time_s(const Subject& subject) {
  return std::max(subject.log_time_s, subject.track.confirmed_time_s);
}

}  // namespace

ReportLedger::ReportLedger(const Context& context, SubjectTable& table)
    : context_(context), table_(table), entries_(table.get_size()) {}

ItemMask ReportLedger::get_bit(IncidentTimeS time_s) const {
  return static_cast<ItemMask>(
      1U << (static_cast<unsigned>(time_s / context_.schedule.get_round_s()) % log_depth));
}

IncidentTimeS ReportLedger::get_due_time_s(RadioId subject) const {
  const Schedule& schedule = context_.schedule;
  return schedule.get_report_time_s(schedule.get_last_cycle(schedule.get_shard(subject), cycle_));
}

ItemMask ReportLedger::get_sendable(RadioId subject) const {
  const Subject& state = table_[subject];
  const IncidentTimeS now_s = context_.schedule.get_report_time_s(cycle_);
  const int round_s = context_.schedule.get_round_s();
  if (!table_.has_sendable_track(state, now_s)) return 0;
  ItemMask items = anchor_bit;
  for (int index = 0; index < log_depth; ++index) {
    const IncidentTimeS time_s = state.log_time_s - index * round_s;
    if (((state.logged >> index) & 1U) != 0 && time_s <= state.track.confirmed_time_s && time_s > now_s - log_depth * round_s) items |= get_bit(time_s);
  }
  return items;
}

void ReportLedger::start_cycle(Cycle cycle, bool is_relay) {
  for (RadioId subject = 0; subject < table_.get_size(); ++subject) {
    LedgerEntry& entry = entries_[subject];
    if (!is_relay) {
      if (entry.carried_time_s >= table_[subject].track.confirmed_time_s && (!O(keepn, 0) || (peer_bits & ~entry.receivers) == 0 || (entry.news & anchor_bit))) entry.news = 0;
      entry.repeats = entry.requested = 0;
    }
    entry.holdoff_cycles -= entry.holdoff_cycles > 0 ? 1 : 0;
  }
  const int count = std::clamp<int>(cycle - cycle_, 1, least_missing_.size());
  std::shift_right(least_missing_.begin(), least_missing_.end(), count);
  std::fill_n(least_missing_.begin(), count, INT16_MAX);
  cycle_ = cycle;
}

void ReportLedger::merge_step(RadioId subject, IncidentTimeS time_s, const Step& step) {
  const bool is_newer = table_[subject].track.confirmed_time_s < time_s;
  if (table_.merge_step(subject, time_s, step)) {
    LedgerEntry& entry = entries_[subject];
    const ItemMask bit = get_bit(time_s);
    for (ItemMask* mask : {&entry.news, &entry.repeats, &entry.requested}) clear_bits(*mask, bit);
    if (is_newer) entry.news |= bit, entry.copy_count = entry.senders = entry.receivers = 0, entry.is_forwarded = false;
  }
}

void ReportLedger::merge_anchor(RadioId subject, const Track& track) {
  if (table_.merge_anchor(subject, track)) {
    entries_[subject].news = anchor_bit;
    entries_[subject].repeats = entries_[subject].copy_count = entries_[subject].senders = entries_[subject].receivers = 0;
  }
}

void ReportLedger::queue_answer(const NeedEntry& need) {
  const Subject& state = table_[need.subject];
  const ItemMask answer = table_.find_answer(need, get_due_time_s(need.subject));
  LedgerEntry& entry = entries_[need.subject];
  entry.requested |= answer & anchor_bit;
  for (int index = 0; index < log_depth; ++index) {
    if (((answer >> index) & 1U) != 0) entry.requested |= get_bit(state.log_time_s - index * context_.schedule.get_round_s());
  }
}

void ReportLedger::merge_uplink(RadioId sender, const TokenUplink& uplink, bool is_addressed) {
  const Schedule& schedule = context_.schedule;
  const IncidentTimeS time_s = schedule.get_report_time_s(cycle_);
  const IncidentTimeS previous_time_s = time_s - schedule.get_round_s();
  LedgerEntry& entry = entries_[sender];
  // A sender that repeats nothing has heard its last report from a relay, which this radio has not.
  entry.absence_count = entry.carried_time_s >= previous_time_s ? 0 : std::min(entry.absence_count + (uplink.anchor || uplink.previous_steps.size() > 0 ? 0 : 1), 9);
  if (uplink.notice) table_.merge_notice(sender, *uplink.notice);
  for (int index = uplink.previous_steps.size(); index-- > 0;) if (previous_time_s >= index * schedule.get_round_s()) merge_step(sender, previous_time_s - index * schedule.get_round_s(), uplink.previous_steps.begin()[index]);
  if (uplink.anchor && table_[sender].track.confirmed_time_s == previous_time_s && previous_time_s >= 0) {
    const Track& base = table_[sender].track;
    Step step{.residual = uplink.anchor->cell - context_.model.get_expected_cell(base), .motion = uplink.anchor->motion, .is_delta = true};
    if (base.attributes != uplink.anchor->attributes) step.has_attributes = true, step.attributes = uplink.anchor->attributes;
    for (int turn = 0; turn < (has_known_speed(step.motion) ? turn_count : 1); ++turn) {
      step.turn = turn;
      Track track = context_.model.apply_step(base, step);
      track.is_chain_start = true;
      if (track == *uplink.anchor) { merge_step(sender, time_s, step); break; }
    }
  }
  if (uplink.anchor) merge_anchor(sender, *uplink.anchor);
  else merge_step(sender, time_s, uplink.step);
  if (uplink.forwarded && uplink.forwarded->subject != context_.get_own_id()) {
    merge_step(uplink.forwarded->subject, time_s - schedule.get_cycle_s(), uplink.forwarded->step);
    entries_[uplink.forwarded->subject].is_forwarded = true;
  }
  for (const RangeNeed& range : uplink.needs) {
    for (int subject = range.first, count = 1 << range.size_class; is_addressed && count > 0; --count) {
      queue_answer({RadioId(subject), range.step_mask == 0 ? NeedKind::anchor : NeedKind::steps, range.step_mask});
      subject += schedule.get_shard_count();
      if (subject >= table_.get_size()) subject = subject % schedule.get_shard_count() + 1, count = subject == schedule.get_shard_count() || subject >= table_.get_size() ? 0 : count;
    }
  }
}

int ReportLedger::merge_frame(const FrameHeader& header, const Digest& digest, float margin_db, std::uint32_t sender_bit, std::uint32_t receiver_bits) {
  const RadioId own_id = context_.get_own_id();
  const auto record_carried = [&](RadioId subject, IncidentTimeS time_s, ItemMask bits) {
    LedgerEntry& entry = entries_[subject];
    entry.carried_time_s = std::max(entry.carried_time_s, time_s);
    if (margin_db >= O(cancel, -9)) clear_bits(entry.requested, bits);
    if (time_s >= table_[subject].track.confirmed_time_s) {
      entry.absence_count = 0;
      entry.senders |= sender_bit, entry.receivers |= sender_bit | receiver_bits;
      if (++entry.copy_count >= O(copies, 3) || ((peer_bits & ~(O(rrecv, 1) ? entry.receivers : entry.senders)) == 0 && dependents < O(dep, 30))) clear_bits(entry.repeats, bits);
      if (entry.copy_count >= (bits == anchor_bit ? O(acopies, 3) : O(copies1, 99)) && (peer_bits & ~entry.receivers) == 0 && dependents < O(dep1, 6)) clear_bits(entry.news, bits);
    }
  };
  // Steps come first, oldest first, so that an anchor is news only where they do not suffice.
  for (std::size_t index = digest.steps.size(); index-- > 0;) {
    const StepEntry& entry = digest.steps[index];
    const IncidentTimeS time_s = context_.schedule.get_report_time_s(cycle_ - entry.cycle_age);
    if (entry.subject != own_id) merge_step(entry.subject, time_s, entry.step);
    record_carried(entry.subject, time_s, get_bit(time_s));
  }
  for (const AnchorEntry& entry : digest.anchors) {
    if (entry.subject != own_id) merge_anchor(entry.subject, entry.track);
    record_carried(entry.subject, entry.track.confirmed_time_s, anchor_bit);
  }
  for (const NeedEntry& need : digest.needs) {
    queue_answer(need);
    if (need.kind != NeedKind::steps || need.step_mask > 1) entries_[need.subject].need_cycle = cycle_;
    entries_[need.subject].holdoff_cycles = O(hold, 1);
  }
  int age = 0;
  for (const int count : header.missing_counts) ++age, least_missing_[age] = std::min(least_missing_[age], count);
  return age == 0 ? 0 : *(header.missing_counts.end() - 1) - count_missing(age, false);
}

void ReportLedger::record_sent(const Digest& digest) {
  const auto record = [&](RadioId subject, ItemMask bit, bool may_repeat) {
    LedgerEntry& entry = entries_[subject];
    STAT(bit == anchor_bit ? (entry.news & bit ? "Anew" : entry.requested & bit ? "Areq" : "Arep") : (entry.news & bit ? "Snew" : entry.repeats & bit ? "Srep" : "Sreq"));
    const bool is_repeated = may_repeat && (entry.news & bit) != 0 && entry.copy_count < O(copies, 3) && !((peer_bits & ~(O(rrecv, 1) ? entry.receivers : entry.senders)) == 0 && dependents < O(dep, 30));
    for (ItemMask* mask : {&entry.news, &entry.repeats, &entry.requested}) clear_bits(*mask, bit == anchor_bit ? get_sendable(subject) : bit);
    entry.repeats |= is_repeated ? bit : 0;
    entry.carried_time_s = std::max(entry.carried_time_s, table_[subject].track.confirmed_time_s);
  };
  for (const StepEntry& entry : digest.steps) record(entry.subject, get_bit(context_.schedule.get_report_time_s(cycle_ - entry.cycle_age)), true);
  for (const AnchorEntry& entry : digest.anchors) record(entry.subject, anchor_bit, O(arep, 0) || digest.anchors.size() <= O(afew, 0));
  for (const NeedEntry& need : digest.needs) entries_[need.subject].holdoff_cycles = 1;
}

int ReportLedger::count_absent_reports() const {
  const IncidentTimeS oldest_s = context_.schedule.get_report_time_s(cycle_) - context_.schedule.get_round_s();
  const IncidentTimeS late_s = context_.schedule.get_report_time_s(cycle_ - O(aage, 2));
  int count = 0, singles = 0;
  for (RadioId subject = 0; subject < table_.get_size(); ++subject) {
    const LedgerEntry& entry = entries_[subject];
    const IncidentTimeS time_s = get_newest_time_s(table_[subject]);
    if (time_s < oldest_s || entry.carried_time_s >= time_s || subject == context_.get_own_id()) continue;
    const int n = entry.absence_count + (time_s <= late_s);
    singles += n == 1; count += n <= 1 ? 0 : n == 2 ? O(a2, 4) : 16;
  }
  return count + std::min<int>(singles, O(smax, 4));
}

int ReportLedger::count_missing(int age, bool counts_unsent) const {
  const Schedule& schedule = context_.schedule;
  const IncidentTimeS time_s = schedule.get_report_time_s(cycle_ - age);
  if (time_s < 0) return 0;
  const unsigned unsent_bits = counts_unsent ? anchor_bit | get_bit(time_s) : 0;
  int count = 0;
  for (int subject = (cycle_ - age) % schedule.get_shard_count(); subject < table_.get_size(); subject += schedule.get_shard_count())
    count += table_[subject].track.confirmed_time_s < time_s || ((entries_[subject].news | (O(crep, 1) ? entries_[subject].repeats : 0)) & unsent_bits) != 0;
  return count;
}

void ReportLedger::update_incomplete() {
  for (int age = 1; age <= context_.schedule.get_shard_count(); ++age) {
    const int count = count_missing(age, false);
    is_incomplete_[age] = count - least_missing_[age] >= O(mind, 6);
  }
}

std::optional<NeedEntry> ReportLedger::find_need(RadioId subject) const {
  const Schedule& schedule = context_.schedule;
  const Subject& state = table_[subject];
  const IncidentTimeS now_s = schedule.get_report_time_s(cycle_);
  if (state.track.confirmed_time_s >= now_s - schedule.get_round_s() || subject == context_.get_own_id() || entries_[subject].holdoff_cycles > 0) return std::nullopt;
  const IncidentTimeS due_s = get_due_time_s(subject);
  const int age = due_s == now_s ? schedule.get_shard_count() : (now_s - due_s) / schedule.get_cycle_s();
  if (!is_incomplete_[age] && !(state.has_gap() && state.log_time_s >= due_s - schedule.get_round_s())) return std::nullopt;
  std::optional<NeedEntry> need = table_.find_need(subject, due_s);
  if (need && need->kind == NeedKind::silent) need->kind = NeedKind::anchor;
  if (need && due_s == now_s && need->step_mask > 1) clear_bits(need->step_mask, 1);
  return need;
}

}  // namespace ridgeline::core
