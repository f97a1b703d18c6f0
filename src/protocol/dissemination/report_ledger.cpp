#include "protocol/dissemination/report_ledger.hpp"

#include <algorithm>

namespace ridgeline::core {
namespace {

void clear_bits(ItemMask& mask, ItemMask bits) { mask &= static_cast<ItemMask>(~bits); }

IncidentTimeS get_newest_time_s(const Subject& subject) {
  return std::max(subject.log_time_s, subject.track.confirmed_time_s);
}

}  // namespace

ReportLedger::ReportLedger(const Context& context, SubjectTable& table)
    : context_(context), table_(table), entries_(table.get_size()), overheard_(table.get_size()) {}

ItemMask ReportLedger::get_bit(IncidentTimeS time_s) const {
  return static_cast<ItemMask>(
      1U << (static_cast<unsigned>(time_s / context_.schedule.get_round_s()) % log_depth));
}

IncidentTimeS ReportLedger::get_due_time_s(RadioId subject) const {
  const Schedule& schedule = context_.schedule;
  return schedule.get_report_time_s(schedule.get_last_cycle(schedule.get_shard(subject), cycle_));
}

void ReportLedger::start_cycle(Cycle cycle, bool keeps_news) {
  const IncidentTimeS time_s = context_.schedule.get_report_time_s(cycle_);
  const ItemMask bit = get_bit(time_s);
  for (RadioId subject = 0; subject < table_.get_size(); ++subject) {
    LedgerEntry& entry = entries_[subject];
    if (get_newest_time_s(table_[subject]) == time_s) {
      const int count = entry.absence_count + (has_missed_cycle(0) ? 0 : 1);
      entry.absence_count = (entry.carried & bit) != 0 ? 0 : std::min(count, log_depth);
    }
    if (!keeps_news) {
      clear_bits(entry.news, entry.absence_count > 0 ? entry.carried : entry.news);
    }
    entry.requested = keeps_news ? entry.requested : 0;
    entry.reply = entry.in_flight = 0;
    entry.holdoff_cycles -= entry.holdoff_cycles > 0 ? 1 : 0;
    entry.is_need_listed = false;
  }
  for (int count = std::clamp(cycle - cycle_, 1, 64); count > 0; --count) {
    missed_cycles_ = missed_cycles_ << 1U | 1U;
  }
  cycle_ = cycle;
}

void ReportLedger::merge_step(RadioId subject, IncidentTimeS time_s, const Step& step) {
  const bool is_newer = table_[subject].track.confirmed_time_s < time_s;
  if (table_.merge_step(subject, time_s, step)) {
    LedgerEntry& entry = entries_[subject];
    const ItemMask bit = get_bit(time_s);
    for (ItemMask* mask : {&entry.news, &entry.carried, &entry.requested}) {
      clear_bits(*mask, bit);
    }
    entry.news |= is_newer || time_s == context_.schedule.get_report_time_s(cycle_) ? bit : 0;
  }
}

void ReportLedger::merge_anchor(RadioId subject, const Track& track) {
  if (table_.merge_anchor(subject, track)) {
    entries_[subject].news |= anchor_bit;
    clear_bits(entries_[subject].carried, anchor_bit | get_bit(track.confirmed_time_s));
  }
}

void ReportLedger::merge_uplink(RadioId sender, const TokenUplink& uplink) {
  const IncidentTimeS time_s = context_.schedule.get_report_time_s(cycle_);
  const IncidentTimeS previous_time_s = time_s - context_.schedule.get_round_s();
  if (uplink.notice) {
    table_.merge_notice(sender, *uplink.notice);
  }
  if (uplink.anchor) {
    merge_anchor(sender, *uplink.anchor);
    return;
  }
  if (uplink.previous_step && previous_time_s >= 0) {
    merge_step(sender, previous_time_s, *uplink.previous_step);
  }
  merge_step(sender, time_s, uplink.step);
}

void ReportLedger::record_block(RadioId sender, const FrameHeader& header) {
  const bool is_contiguous = header.frame_index == 0 ||
                             (sender == turn_sender_ && header.frame_index == next_frame_index_);
  turn_sender_ = sender;
  next_frame_index_ = is_contiguous ? header.frame_index + 1 : 0;
  if (is_contiguous && header.kind == FrameKind::spread && header.is_block_complete) {
    missed_cycles_ &= ~std::uint64_t{1};
  }
}

void ReportLedger::merge_frame(RadioId sender, const FrameHeader& header, const Digest& digest) {
  const RadioId own_id = context_.get_own_id();
  if (header.frame_index == 0 || sender != turn_sender_) std::ranges::fill(overheard_, 0);
  const auto record_carried = [&](RadioId subject, ItemMask bits) {
    LedgerEntry& entry = entries_[subject];
    entry.carried |= bits;
    clear_bits(entry.reply, bits);
    overheard_[subject] |= bits;
    if (!header.is_walk() && digest.steps.size() > 16) clear_bits(entry.news, bits & step_bits);
    if (header.is_walk() || O(rcancel, 1)) {
      clear_bits(entry.requested, bits);
    }
  };
  // Steps come first, oldest first, so that an anchor is news only where they do not suffice.
  for (std::size_t index = digest.steps.size(); index-- > 0;) {
    const StepEntry& entry = digest.steps[index];
    const IncidentTimeS time_s = context_.schedule.get_report_time_s(cycle_ - entry.cycle_age);
    if (entry.subject != own_id) {
      merge_step(entry.subject, time_s, entry.step);
    }
    record_carried(entry.subject, get_bit(time_s));
  }
  for (const AnchorEntry& entry : digest.anchors) {
    if (entry.subject != own_id) {
      merge_anchor(entry.subject, entry.track);
    }
    record_carried(entry.subject, anchor_bit);
    if (entry.track.confirmed_time_s == get_newest_time_s(table_[entry.subject])) {
      entries_[entry.subject].carried |= step_bits;
    }
  }
  if (header.is_walk()) {
    record_block(sender, header);
  }
  for (const NeedEntry& need : digest.needs) {
    LedgerEntry& entry = entries_[need.subject];
    if (header.is_walk()) {
      entry.requested |= table_.find_answer(need, get_due_time_s(need.subject));
      entry.holdoff_cycles = O(hold, 1);
    } else if (header.kind == FrameKind::request && header.peer == own_id) {
      entry.reply |= table_.find_answer(need, get_due_time_s(need.subject));
    }
  }
}

void ReportLedger::restore_turn() { for (LedgerEntry& entry : entries_) entry.requested |= entry.last_turn; }

void ReportLedger::adopt_turn(bool) {
  int late_count = 0;
  const Schedule& schedule = context_.schedule;
  for (RadioId subject = 0; subject < table_.get_size(); ++subject) late_count += (overheard_[subject] & ~(schedule.get_shard(subject) == cycle_ % schedule.get_shard_count() ? get_bit(schedule.get_report_time_s(cycle_)) : 0)) != 0;
  for (RadioId subject = 0; late_count <= O(twice, 16) && subject < table_.get_size(); ++subject) entries_[subject].news |= overheard_[subject] & step_bits;
}

void ReportLedger::record_sent(const FrameHeader& header, const Digest& digest) {
  for (const StepEntry& entry : digest.steps) {
    entries_[entry.subject].in_flight |=
        get_bit(context_.schedule.get_report_time_s(cycle_ - entry.cycle_age));
  }
  for (const AnchorEntry& entry : digest.anchors) {
    entries_[entry.subject].in_flight |= anchor_bit;
  }
  if (header.is_walk()) {
    record_block(context_.get_own_id(), header);
    for (const NeedEntry& need : digest.needs) {
      entries_[need.subject].is_need_listed = true;
    }
  }
}

void ReportLedger::finish_turn(FrameKind kind, bool is_delivered) {
  const Schedule& schedule = context_.schedule;
  const auto get_current_bit = [&](RadioId subject) { return schedule.get_shard(subject) == cycle_ % schedule.get_shard_count() ? get_bit(schedule.get_report_time_s(cycle_)) : 0; };
  int late_count = 0;
  for (RadioId subject = 0; subject < table_.get_size(); ++subject) late_count += entries_[subject].in_flight && (entries_[subject].in_flight & ~get_current_bit(subject)) != 0;
  for (RadioId subject = 0; subject < table_.get_size(); ++subject) {
    LedgerEntry& entry = entries_[subject];
    if (is_delivered && entry.in_flight) {
      entry.carried |= (entry.in_flight & anchor_bit) != 0 ? anchor_bit | step_bits : entry.in_flight;
      clear_bits(entry.requested, kind == FrameKind::reply && entry.reply != 0 ? 0 : entry.in_flight);
      // The spread pass repeats the steps of the gather pass, but not its anchors.
      if (kind != FrameKind::reply)
        clear_bits(entry.news, kind == FrameKind::gather ? entry.in_flight & (late_count > O(twice, 16) ? ~get_current_bit(subject) : anchor_bit) : entry.in_flight);
    }
    entry.last_turn = entry.in_flight;
    entry.in_flight = entry.reply = 0;
  }
}

int ReportLedger::count_absent_reports() const {
  const IncidentTimeS oldest_s =
      context_.schedule.get_report_time_s(cycle_) - context_.schedule.get_round_s();
  int count = 0, single_count = 0;
  for (RadioId subject = 0; subject < table_.get_size(); ++subject) {
    const LedgerEntry& entry = entries_[subject];
    if (entry.absence_count > 0) {
      const IncidentTimeS time_s = get_newest_time_s(table_[subject]);
      (entry.absence_count > 1 ? count : single_count) += time_s >= oldest_s && (entry.carried & get_bit(time_s)) == 0 ? 1 : 0;
    }
  }
  return count + single_count / O(single, 8);
}

void ReportLedger::update_missed_cycles() {
  const Schedule& schedule = context_.schedule;
  for (int age = 0; age < schedule.get_shard_count() && age <= cycle_; ++age) {
    if (!has_missed_cycle(age)) {
      continue;
    }
    const IncidentTimeS time_s = schedule.get_report_time_s(cycle_ - age);
    int held_count = 0;
    int missing_count = 0;
    for (int subject = (cycle_ - age) % schedule.get_shard_count(); subject < table_.get_size();
         subject += schedule.get_shard_count()) {
      const IncidentTimeS newest_s = get_newest_time_s(table_[static_cast<RadioId>(subject)]);
      held_count += newest_s >= time_s ? 1 : 0;
      missing_count += newest_s == time_s - schedule.get_round_s() ? 1 : 0;
    }
    if (missing_count * O(miss, 12) <= held_count) {
      missed_cycles_ &= ~(std::uint64_t{1} << age);
    }
  }
}

std::optional<NeedEntry> ReportLedger::find_need(RadioId subject, Cycle last_cycle) const {
  const Schedule& schedule = context_.schedule;
  const Subject& state = table_[subject];
  const Cycle due_cycle = schedule.get_last_cycle(schedule.get_shard(subject), cycle_);
  const IncidentTimeS due_s = schedule.get_report_time_s(due_cycle);
  const bool is_missed = due_cycle <= last_cycle && has_missed_cycle(cycle_ - due_cycle);
  if (subject == context_.get_own_id() || (!is_missed && !state.has_gap()) ||
      get_newest_time_s(state) < std::max(0, due_s - schedule.get_round_s())) {
    return std::nullopt;
  }
  std::optional<NeedEntry> need = table_.find_need(subject, due_s);
  if (need && due_cycle > last_cycle && need->step_mask > 1) {
    clear_bits(need->step_mask, 1);
  }
  return need;
}

}  // namespace ridgeline::core
