#include "protocol/dissemination/report_queue.hpp"

#include <algorithm>

namespace ridgeline::core {

namespace {
constexpr float late_share = 0.25F;
constexpr float late_section_share = 0.2F;
}

ReportQueue::ReportQueue(const Context& context, SubjectTable& table, const NeighborTable& neighbors)
    : context_(context), table_(table), neighbors_(neighbors), entries_(table.get_size()) {
  subjects_.reserve(table.get_size());
}

ItemSet ReportQueue::get_sendable_items(RadioId subject) const {
  const Subject& state = table_[subject];
  const IncidentTimeS now_s = context_.schedule.get_report_time_s(cycle_);
  const int round_s = context_.schedule.get_round_s();
  ItemSet items = get_item_bit(notice_item);
  if (!table_.has_sendable_track(state, now_s)) {
    return items;
  }
  items |= get_item_bit(anchor_item);
  IncidentTimeS time_s = state.log_time_s;
  int item = get_item(std::max(0, time_s)) + log_depth;
  for (unsigned logged = state.logged; logged != 0 && time_s > now_s - log_depth * round_s; logged >>= 1U, time_s -= round_s, --item) {
    items |= (logged & 1U) != 0 && time_s <= state.track.confirmed_time_s ? get_item_bit(item % log_depth) : 0;
  }
  return items;
}

void ReportQueue::queue_item(RadioId subject, int item, SiteSet sites, bool is_fresh) {
  if (sites == 0) return;
  QueueEntry& entry = entries_[subject];
  const ItemSet bit = get_item_bit(item);
  entry.lacking_sites[item] = sites | ((entry.sent & bit) != 0 ? 0 : entry.lacking_sites[item]);
  entry.queued |= bit;
  entry.sent &= ~bit;
  entry.fresh |= is_fresh ? bit : 0;
  if (!entry.is_listed) {
    entry.is_listed = true;
    subjects_.push_back(subject);
  }
}

void ReportQueue::dequeue_item(RadioId subject, int item, SiteSet sites) {
  QueueEntry& entry = entries_[subject];
  if ((entry.lacking_sites[item] &= ~sites) == 0) {
    entry.queued &= ~get_item_bit(item);
    entry.sent &= entry.queued;
    entry.fresh &= entry.queued;
  }
}

void ReportQueue::record_block(const Digest& digest, bool is_spreading) {
  for (auto first = digest.steps.begin(); first != digest.steps.end();) {
    const auto last = std::find_if(first, digest.steps.end(), [&](const StepEntry& e) { return e.cycle_age != first->cycle_age; });
    const int item = get_item(context_.schedule.get_report_time_s(cycle_ - first->cycle_age));
    const int carrier = first->cycle_age == 0 && is_spreading && block_counts_.append(last - first) ? 1 << (block_counts_.size() - 1) : 0;
    const ItemSet late = first->cycle_age > 0 && last - first <= late_section_share * context_.schedule.get_shard_size(0) ? get_item_bit(item) : 0;
    for (; first != last; ++first) {
      entries_[first->subject].carrier_mask |= carrier;
      entries_[first->subject].late |= late;
    }
  }
}

void ReportQueue::start_cycle(Cycle cycle) {
  const IncidentTimeS time_s = context_.schedule.get_report_time_s(cycle_);
  int held_count = 0, full_mask = 0;
  for (RadioId subject = 0; subject < table_.get_size(); ++subject) held_count += table_[subject].track.confirmed_time_s == time_s;
  for (std::size_t index = 0; index < block_counts_.size(); ++index) full_mask |= block_counts_[index] >= (1 - late_share) * held_count ? 1 << index : 0;
  block_counts_ = {};
  for (RadioId subject = 0; subject < table_.get_size(); ++subject) {
    QueueEntry& entry = entries_[subject];
    entry.late = table_[subject].log_time_s == time_s && (entry.carrier_mask & full_mask) != full_mask ? get_item_bit(get_item(time_s)) : 0;
    entry.carrier_mask = 0;
  }
  cycle_ = cycle;
  requesting_sites_ = 0;
  std::erase_if(subjects_, [&](RadioId subject) {
    QueueEntry& entry = entries_[subject];
    visit_sites(entry.queued, [&](int item) {
      dequeue_item(subject, item, (entry.sent & get_item_bit(item)) != 0 ? ~0U : ~neighbors_.get_adjacent_sites());
    });
    if (neighbors_.get_rank() > 0 && entry.queued != 0) {
      visit_sites(entry.queued & get_sendable_items(subject), [&](int item) { dequeue_item(subject, item, ~0U); });
    }
    entry.is_listed = entry.queued != 0;
    return !entry.is_listed;
  });
}

void ReportQueue::clear_fresh() {
  for (const RadioId subject : subjects_) entries_[subject].fresh = 0;
}

SiteSet ReportQueue::find_lacking_sites(RadioId subject, IncidentTimeS time_s) const {
  const IncidentTimeS log_time_s = table_[subject].log_time_s;
  return log_time_s >= time_s ? entries_[subject].lacking_sites[get_item(log_time_s)] : neighbors_.get_adjacent_sites();
}

bool ReportQueue::merge_step(RadioId subject, IncidentTimeS time_s, const Step& step, SiteSet sites, bool is_fresh) {
  const bool is_newer = table_[subject].track.confirmed_time_s < time_s;
  sites &= is_newer ? find_lacking_sites(subject, time_s) : 0;
  if (!table_.merge_step(subject, time_s, step)) return false;
  dequeue_item(subject, get_item(time_s), ~0U);
  queue_item(subject, get_item(time_s), sites, is_fresh);
  entries_[subject].fresh |= is_fresh && is_newer && time_s < table_[subject].log_time_s ? entries_[subject].queued : 0;
  return is_newer;
}

bool ReportQueue::merge_anchor(RadioId subject, const Track& track, bool is_fresh) {
  const SiteSet sites = find_lacking_sites(subject, track.confirmed_time_s);
  if (!table_.merge_anchor(subject, track)) return false;
  queue_item(subject, anchor_item, sites, is_fresh);
  return true;
}

void ReportQueue::merge_uplink(RadioId sender, const FloodUplink& uplink) {
  const IncidentTimeS time_s = context_.schedule.get_report_time_s(cycle_);
  const int round_s = context_.schedule.get_round_s();
  for (auto age = static_cast<int>(uplink.previous_steps.size()); age > 0; --age) {
    if (time_s >= age * round_s) {
      if (merge_step(sender, time_s - age * round_s, uplink.previous_steps[age - 1], ~0U, neighbors_.get_rank() == 0)) entries_[sender].late |= get_item_bit(get_item(time_s - age * round_s));
    }
  }
  // Where its base is held, an anchor travels on as a step.
  const std::optional<Step> step =
      uplink.anchor ? context_.model.find_delta(table_[sender].track, *uplink.anchor) : uplink.step;
  if (step) {
    merge_step(sender, time_s, *step, ~0U, neighbors_.get_rank() == 0);
  } else if (uplink.anchor) {
    merge_anchor(sender, *uplink.anchor, neighbors_.get_rank() == 0);
  }
}

int ReportQueue::merge_frame(const Digest& digest, SiteSet covered_sites, std::uint64_t needed_ages) {
  const RadioId own_id = context_.get_own_id();
  int new_count = 0;
  int age = -1;
  SiteSet sites = 0;
  // Steps come first, oldest first, so that an anchor is news only where they do not suffice.
  for (std::size_t index = digest.steps.size(); index-- > 0;) {
    const StepEntry& entry = digest.steps[index];
    const IncidentTimeS time_s = context_.schedule.get_report_time_s(cycle_ - entry.cycle_age);
    if (entry.cycle_age != age) {
      age = entry.cycle_age;
      sites = ~covered_sites & (age < 64 && (needed_ages >> age & 1) ? ~neighbors_.find_complete_sites(cycle_ - age) : ~0U);
    }
    if (entry.subject != own_id) {
      new_count += merge_step(entry.subject, time_s, entry.step, sites, true) ? 1 : 0;
    } else {
      own_carried_time_s_ = std::max(own_carried_time_s_, time_s);
    }
    dequeue_item(entry.subject, get_item(time_s), covered_sites);
  }
  for (const AnchorEntry& entry : digest.anchors) {
    const IncidentTimeS time_s = entry.track.confirmed_time_s;
    if (entry.subject != own_id) {
      new_count += merge_anchor(entry.subject, entry.track, true) ? 1 : 0;
    } else {
      own_carried_time_s_ = std::max(own_carried_time_s_, time_s);
    }
    const Subject& state = table_[entry.subject];
    if (time_s >= state.track.confirmed_time_s || (state.logged & table_.get_step_bit(state, time_s + context_.schedule.get_round_s())) != 0) {
      dequeue_item(entry.subject, anchor_item, covered_sites);
    }
    for (int index = 0; index < log_depth; ++index) {
      const IncidentTimeS step_s = state.log_time_s - index * context_.schedule.get_round_s();
      if (step_s >= 0 && step_s <= time_s) dequeue_item(entry.subject, get_item(step_s), covered_sites);
    }
  }
  return new_count;
}

void ReportQueue::queue_block(int cycle_age, SiteSet sites, bool is_fresh) {
  const int shard_count = context_.schedule.get_shard_count();
  const IncidentTimeS time_s = context_.schedule.get_report_time_s(cycle_ - cycle_age);
  requesting_sites_ |= cycle_age > 0 ? sites : 0;
  for (auto subject = static_cast<RadioId>((cycle_ - cycle_age) % shard_count); subject < table_.get_size(); subject += shard_count) {
    const Subject& state = table_[subject];
    if ((state.logged & table_.get_step_bit(state, time_s)) != 0) {
      queue_item(subject, get_item(time_s), sites, is_fresh);
    }
  }
}

void ReportQueue::queue_answer(const NeedEntry& need, SiteSet sites, bool is_fresh) {
  const Schedule& schedule = context_.schedule;
  const ItemMask answer = table_.find_answer(need, schedule.get_due_time_s(need.subject, cycle_));
  requesting_sites_ |= sites;
  if ((answer & anchor_bit) != 0) queue_item(need.subject, anchor_item, sites, is_fresh);
  IncidentTimeS time_s = table_[need.subject].log_time_s;
  for (unsigned steps = answer & step_bits; steps != 0; steps >>= 1U, time_s -= schedule.get_round_s()) {
    if ((steps & 1U) != 0) queue_item(need.subject, get_item(time_s), sites, is_fresh);
  }
}

void ReportQueue::record_sent(const Digest& digest, SiteSet covered_sites, SiteSet unreliable_sites) {
  const auto record_item = [&](RadioId subject, int item) {
    QueueEntry& entry = entries_[subject];
    dequeue_item(subject, item, covered_sites & ((entry.sent & get_item_bit(item)) != 0 ? ~0U : ~unreliable_sites));
    entry.sent |= covered_sites == ~0U ? entry.queued & get_item_bit(item) : 0;
    entry.fresh |= entry.sent;
  };
  for (const StepEntry& step : digest.steps) {
    const IncidentTimeS time_s = context_.schedule.get_report_time_s(cycle_ - step.cycle_age);
    record_item(step.subject, get_item(time_s));
    if (step.subject == context_.get_own_id()) own_carried_time_s_ = std::max(own_carried_time_s_, time_s);
  }
  for (const AnchorEntry& anchor : digest.anchors) {
    visit_sites(get_sendable_items(anchor.subject) & step_bits, [&](int item) { dequeue_item(anchor.subject, item, covered_sites); });
    record_item(anchor.subject, anchor_item);
  }
  for (const NoticeEntry& notice : digest.notices) record_item(notice.subject, notice_item);
}

void ReportQueue::record_acknowledgment(SiteSet sites) {
  for (const RadioId subject : subjects_) {
    visit_sites(entries_[subject].sent, [&](int item) { dequeue_item(subject, item, sites); });
  }
}

}  // namespace ridgeline::core
