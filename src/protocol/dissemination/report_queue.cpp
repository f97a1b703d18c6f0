#include "protocol/dissemination/report_queue.hpp"

#include <algorithm>

namespace ridgeline::core {
namespace {

/// A relay omits a step's second copy after this many copies from others, or if the step has
/// reached all adjacent relays and the `Audience::listener_weight` is below the second value.
constexpr int sufficient_copy_count = 4;
constexpr int repeat_listener_weight = 18;
/// It omits an anchor only if all three conditions hold, with this weight.
constexpr int anchor_listener_weight = 6;
/// The relays that hear an uplink have carried it within this many cycles.
constexpr int overdue_cycles = 2;
constexpr int max_absence_count = 3;

void clear_items(ItemMask& mask, unsigned items) { mask &= static_cast<ItemMask>(~items); }

void dequeue_items(QueueEntry& entry, ItemMask items) {
  for (ItemMask* mask : {&entry.news, &entry.repeats, &entry.requests}) {
    clear_items(*mask, items);
  }
}

void queue_news(QueueEntry& entry, ItemMask item) {
  entry.news |= item;
  entry.reached_labels = 0;
  entry.copy_count = 0;
  entry.is_forwarded = false;
}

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
  if (!table_.has_sendable_track(state, context_.schedule.get_due_time_s(subject, cycle_))) {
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

void ReportQueue::start_cycle(Cycle cycle, bool is_relay, const Audience& audience) {
  cycle_ = cycle;
  audience_ = audience;
  for (RadioId subject = 0; !is_relay && subject < table_.get_size(); ++subject) {
    QueueEntry& entry = entries_[subject];
    entry.repeats = entry.requests = 0;
    if (entry.news != 0 && entry.carried_time_s >= table_[subject].track.confirmed_time_s) {
      entry.news = 0;
    }
  }
}

void ReportQueue::merge_step(RadioId subject, IncidentTimeS time_s, const Step& step) {
  const bool is_newer = table_[subject].track.confirmed_time_s < time_s;
  if (table_.merge_step(subject, time_s, step)) {
    dequeue_items(entries_[subject], get_bit(time_s));
    if (is_newer) {
      queue_news(entries_[subject], get_bit(time_s));
    }
  }
}

void ReportQueue::merge_anchor(RadioId subject, const Track& track) {
  if (table_.merge_anchor(subject, track)) {
    queue_news(entries_[subject], anchor_bit);
    last_known_cycle_ = is_silent(context_.schedule, cycle_, track) ? cycle_ : last_known_cycle_;
  }
}

void ReportQueue::merge_uplink(RadioId sender, const FloodUplink& uplink) {
  const IncidentTimeS time_s = context_.schedule.get_report_time_s(cycle_);
  const int round_s = context_.schedule.get_round_s();
  QueueEntry& entry = entries_[sender];
  entry.source = sender;
  if (entry.carried_time_s >= time_s - round_s && !entry.is_forwarded) {
    entry.absence_count = 0;
  } else if (!uplink.anchor && uplink.previous_steps.size() == 0) {
    // A sender that repeats nothing has heard its last report from some relay.
    entry.absence_count = std::min(entry.absence_count + 1, max_absence_count);
  }
  for (auto age = static_cast<int>(uplink.previous_steps.size()); age > 0; --age) {
    if (time_s >= age * round_s) {
      merge_step(sender, time_s - age * round_s, uplink.previous_steps[age - 1]);
    }
  }
  // Where its base is held, an anchor travels on as a step.
  const std::optional<Step> step =
      uplink.anchor ? context_.model.find_delta(
                          table_.has_base(sender) ? table_[sender].track : Track{}, *uplink.anchor)
                    : uplink.step;
  if (step) {
    merge_step(sender, time_s, *step);
  } else if (uplink.anchor) {
    merge_anchor(sender, *uplink.anchor);
  }
  if (uplink.forwarded_step && uplink.forwarded_step->subject != context_.get_own_id()) {
    const StepEntry& forwarded = *uplink.forwarded_step;
    merge_step(forwarded.subject, time_s - context_.schedule.get_cycle_s(), forwarded.step);
    entries_[forwarded.subject].is_forwarded = true;
    entries_[forwarded.subject].source = sender;
  }
}

bool ReportQueue::needs_repeat(const QueueEntry& entry) const {
  return entry.copy_count < sufficient_copy_count &&
         (!has_reached_relays(entry) || audience_.listener_weight >= repeat_listener_weight);
}

void ReportQueue::record_copy(RadioId subject, IncidentTimeS time_s, ItemMask item,
                              LabelSet reached_labels) {
  QueueEntry& entry = entries_[subject];
  entry.carried_time_s = std::max(entry.carried_time_s, time_s);
  clear_items(entry.requests, item);
  if (time_s < table_[subject].track.confirmed_time_s) {
    return;
  }
  entry.absence_count = entry.is_forwarded ? entry.absence_count : 0;
  entry.reached_labels |= reached_labels;
  entry.copy_count = std::min(entry.copy_count + 1, sufficient_copy_count);
  if (!needs_repeat(entry)) {
    clear_items(entry.repeats, item);
  }
  if (item == anchor_bit && entry.copy_count >= sufficient_copy_count &&
      has_reached_relays(entry) && audience_.listener_weight < anchor_listener_weight) {
    clear_items(entry.news, item);
  }
}

void ReportQueue::merge_frame(RadioId sender, const Digest& digest, LabelSet reached_labels) {
  const RadioId own_id = context_.get_own_id();
  // Steps come first, oldest first, so that an anchor is news only where they do not suffice.
  for (std::size_t index = digest.steps.size(); index-- > 0;) {
    const StepEntry& entry = digest.steps[index];
    const IncidentTimeS time_s = context_.schedule.get_report_time_s(cycle_ - entry.cycle_age);
    if (entry.subject != own_id) {
      merge_step(entry.subject, time_s, entry.step);
    }
    entries_[entry.subject].source = sender;
    record_copy(entry.subject, time_s, get_bit(time_s), reached_labels);
  }
  for (const AnchorEntry& entry : digest.anchors) {
    if (entry.subject != own_id) {
      merge_anchor(entry.subject, entry.track);
    }
    record_copy(entry.subject, entry.track.confirmed_time_s, anchor_bit, reached_labels);
  }
  for (const NeedEntry& need : digest.needs) {
    queue_answer(need);
  }
}

void ReportQueue::merge_reply(const Digest& digest) {
  for (const StepEntry& entry : digest.steps) {
    if (entry.subject != context_.get_own_id()) {
      merge_step(entry.subject, context_.schedule.get_report_time_s(cycle_ - entry.cycle_age),
                 entry.step);
    }
  }
  for (const AnchorEntry& entry : digest.anchors) {
    if (entry.subject != context_.get_own_id()) {
      merge_anchor(entry.subject, entry.track);
    }
  }
}

void ReportQueue::queue_answer(const NeedEntry& need) {
  const Schedule& schedule = context_.schedule;
  const ItemMask answer = table_.find_answer(need, schedule.get_due_time_s(need.subject, cycle_));
  QueueEntry& entry = entries_[need.subject];
  entry.requests |= answer & anchor_bit;
  IncidentTimeS time_s = table_[need.subject].log_time_s;
  for (unsigned steps = answer & step_bits; steps != 0;
       steps >>= 1U, time_s -= schedule.get_round_s()) {
    entry.requests |= (steps & 1U) != 0 ? get_bit(time_s) : 0;
  }
}

void ReportQueue::queue_answer(const RangeNeed& need) {
  std::optional<RadioId> subject = need.first;
  for (unsigned count = 1U << need.size_class; subject && count > 0; --count) {
    queue_answer(
        {*subject, need.step_mask == 0 ? NeedKind::anchor : NeedKind::steps, need.step_mask});
    subject = context_.schedule.find_next_radio(*subject);
  }
}

void ReportQueue::record_sent(const Digest& digest) {
  for (const StepEntry& step : digest.steps) {
    QueueEntry& entry = entries_[step.subject];
    const IncidentTimeS time_s = context_.schedule.get_report_time_s(cycle_ - step.cycle_age);
    const ItemMask repeat = needs_repeat(entry) ? entry.news & get_bit(time_s) : 0;
    dequeue_items(entry, get_bit(time_s));
    entry.repeats |= repeat;
    entry.carried_time_s = std::max(entry.carried_time_s, time_s);
  }
  for (const AnchorEntry& anchor : digest.anchors) {
    QueueEntry& entry = entries_[anchor.subject];
    // A lost anchor costs a round at each hop, and a small roster has room for a second copy.
    const ItemMask repeat =
        context_.is_small() && needs_repeat(entry) ? entry.news & anchor_bit : 0;
    dequeue_items(entry, get_sendable_items(anchor.subject));
    entry.repeats |= repeat;
    entry.carried_time_s = anchor.track.confirmed_time_s;
  }
}

int ReportQueue::get_absence_score(RadioId subject) const {
  constexpr std::array scores = {0, 1, 4, 16, 16};
  const QueueEntry& entry = entries_[subject];
  const IncidentTimeS time_s =
      std::max(table_[subject].log_time_s, table_[subject].track.confirmed_time_s);
  if (time_s <= entry.carried_time_s && !entry.is_forwarded) {
    return 0;
  }
  const bool is_overdue = time_s <= context_.schedule.get_report_time_s(cycle_ - overdue_cycles);
  return scores.at(entry.absence_count + (is_overdue ? 1 : 0));
}

}  // namespace ridgeline::core
