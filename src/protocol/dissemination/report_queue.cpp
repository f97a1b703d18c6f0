#include "protocol/dissemination/report_queue.hpp"

#include <algorithm>

namespace ridgeline::core {
namespace {

constexpr int max_gather_count = 2;

void clear_items(ItemMask& mask, unsigned items) { mask &= static_cast<ItemMask>(~items); }

}  // namespace

ReportQueue::ReportQueue(const Context& context, SubjectTable& table)
    : context_(context), table_(table), entries_(table.get_size()) {}

ItemMask ReportQueue::get_bit(IncidentTimeS time_s) const {
  const auto round = static_cast<unsigned>(time_s / context_.schedule.get_round_s());
  return static_cast<ItemMask>(1U << (round % log_depth));
}

ItemMask ReportQueue::get_sendable_items(RadioId subject) const {
  const Subject& state = table_[subject];
  const IncidentTimeS now_s = context_.schedule.get_report_time_s(cycle_);
  const int round_s = context_.schedule.get_round_s();
  if (!table_.has_sendable_track(state, now_s)) {
    return 0;
  }
  ItemMask items = anchor_bit;
  IncidentTimeS time_s = state.log_time_s;
  for (unsigned logged = state.logged; logged != 0 && time_s > now_s - log_depth * round_s;
       logged >>= 1U, time_s -= round_s) {
    items |= (logged & 1U) != 0 && time_s <= state.track.confirmed_time_s ? get_bit(time_s) : 0;
  }
  return items;
}

void ReportQueue::start_cycle(Cycle cycle, bool is_relay) {
  cycle_ = cycle;
  for (RadioId subject = 0; subject < table_.get_size(); ++subject) {
    QueueEntry& entry = entries_[subject];
    entry.replies = 0;
    entry.upward = entry.gather_count >= max_gather_count ? 0 : entry.upward;
    if (!is_relay) {
      entry.upward = entry.downward = 0;
    }
  }
}

void ReportQueue::merge_step(RadioId subject, IncidentTimeS time_s, ItemMask bit, const Step& step) {
  const bool is_newer = table_[subject].track.confirmed_time_s < time_s;
  if (table_.merge_step(subject, time_s, step)) {
    QueueEntry& entry = entries_[subject];
    for (ItemMask* mask : {&entry.upward, &entry.downward}) {
      clear_items(*mask, bit);
      *mask |= is_newer ? bit : 0;
    }
    entry.gather_count = 0;
  }
}

void ReportQueue::merge_anchor(RadioId subject, const Track& track) {
  // If the team has forwarded a step that follows the anchor, only this radio has lacked it.
  QueueEntry& entry = entries_[subject];
  const IncidentTimeS log_time_s = table_[subject].log_time_s;
  const bool is_news = log_time_s < track.confirmed_time_s || (entry.downward & get_bit(log_time_s)) != 0;
  if (table_.merge_anchor(subject, track) && is_news) {
    entry.downward |= anchor_bit;
  }
}

void ReportQueue::merge_uplink(RadioId sender, const FloodUplink& uplink) {
  const IncidentTimeS time_s = context_.schedule.get_report_time_s(cycle_);
  for (auto age = static_cast<int>(uplink.previous_steps.size()); age > 0; --age) {
    if (const IncidentTimeS step_s = time_s - age * context_.schedule.get_round_s(); step_s >= 0) {
      merge_step(sender, step_s, get_bit(step_s), uplink.previous_steps[age - 1]);
    }
  }
  // Where its base is held, an anchor travels on as a step.
  const std::optional<Step> step =
      uplink.anchor ? context_.model.find_delta(table_[sender].track, *uplink.anchor) : uplink.step;
  if (step) {
    merge_step(sender, time_s, get_bit(time_s), *step);
  } else if (uplink.anchor) {
    merge_anchor(sender, *uplink.anchor);
  }
  entries_[sender].source = sender;
  if (uplink.forwarded_step && uplink.forwarded_step->subject != context_.get_own_id()) {
    const IncidentTimeS step_s = time_s - context_.schedule.get_cycle_s();
    merge_step(uplink.forwarded_step->subject, step_s, get_bit(step_s), uplink.forwarded_step->step);
    entries_[uplink.forwarded_step->subject].source = sender;
  }
}

void ReportQueue::merge_frame(RadioId sender, FrameKind kind, const Digest& digest, const Route& route) {
  const RadioId own_id = context_.get_own_id();
  IncidentTimeS time_s = no_time;
  ItemMask bit = 0;
  // Steps come first, oldest first, so that an anchor is news only where they do not suffice.
  for (std::size_t index = digest.steps.size(); index-- > 0;) {
    const StepEntry& step = digest.steps[index];
    if (const IncidentTimeS step_s = context_.schedule.get_report_time_s(cycle_ - step.cycle_age); step_s != time_s) {
      time_s = step_s;
      bit = get_bit(time_s);
    }
    if (step.subject != own_id) {
      merge_step(step.subject, time_s, bit, step.step);
    }
    QueueEntry& entry = entries_[step.subject];
    entry.source = sender;
    entry.carried_time_s = std::max(entry.carried_time_s, time_s);
    entry.gather_count += route.is_own && kind == FrameKind::gather ? 1 : 0;
    clear_items(entry.upward, route.is_upward_done ? bit : 0);
    clear_items(entry.downward, route.is_downward_done ? bit : 0);
    clear_items(entry.replies, bit);
  }
  for (const AnchorEntry& anchor : digest.anchors) {
    if (anchor.subject != own_id) {
      merge_anchor(anchor.subject, anchor.track);
    }
    QueueEntry& entry = entries_[anchor.subject];
    entry.carried_time_s = std::max(entry.carried_time_s, anchor.track.confirmed_time_s);
    if (anchor.track.confirmed_time_s >= table_[anchor.subject].track.confirmed_time_s) {
      const ItemMask items = get_sendable_items(anchor.subject);
      clear_items(entry.replies, items);
      clear_items(entry.downward, route.is_own ? items : 0);
      clear_items(entry.upward, route.is_own ? items : 0);
    }
  }
}

void ReportQueue::queue_block(int cycle_age) {
  const int shard_count = context_.schedule.get_shard_count();
  const IncidentTimeS time_s = context_.schedule.get_report_time_s(cycle_ - cycle_age);
  const ItemMask bit = get_bit(time_s);
  for (auto subject = static_cast<RadioId>((cycle_ - cycle_age) % shard_count); subject < table_.get_size(); subject += shard_count) {
    const Subject& state = table_[subject];
    entries_[subject].downward |= (state.logged & table_.get_step_bit(state, time_s)) != 0 ? bit : 0;
  }
}

void ReportQueue::queue_answer(const NeedEntry& need, ItemMask QueueEntry::*queue) {
  const Schedule& schedule = context_.schedule;
  const ItemMask answer = table_.find_answer(need, schedule.get_due_time_s(need.subject, cycle_));
  ItemMask& items = entries_[need.subject].*queue;
  items |= answer & anchor_bit;
  IncidentTimeS time_s = table_[need.subject].log_time_s;
  for (unsigned steps = answer & step_bits; steps != 0;
       steps >>= 1U, time_s -= schedule.get_round_s()) {
    items |= (steps & 1U) != 0 ? get_bit(time_s) : 0;
  }
}

}  // namespace ridgeline::core
