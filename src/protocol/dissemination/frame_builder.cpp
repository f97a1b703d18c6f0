#include "protocol/dissemination/frame_builder.hpp"

#include <algorithm>

#include "protocol/wire/flood_codec.hpp"

namespace ridgeline::core {
namespace {

constexpr float base_frame_value = 0.5F;
constexpr float frame_value_share = 0.13F;
constexpr int durable = 0;
constexpr float late_value = 1.5F;
constexpr float anchor_value = 4;
constexpr float asked_value = 100;
constexpr float repeat_factor = 0.4F;
constexpr float complete_share = 0.88F;
constexpr float whole_block_share = 0.2F;

constexpr std::size_t max_steps_per_byte = 4;

std::size_t get_weight(const Digest& digest) {
  return digest.steps.size() + digest.needs.size() +
         anchor_weight * (digest.notices.size() + digest.anchors.size());
}

template <typename Visit>
bool visit_shard(const Schedule& schedule, Cycle cycle, Visit visit) {
  const int shard_count = schedule.get_shard_count();
  for (int subject = cycle % shard_count; subject < schedule.get_radio_count(); subject += shard_count) {
    if (!visit(static_cast<RadioId>(subject))) return false;
  }
  return true;
}

template <typename Visit>
bool visit_subjects(const Schedule& schedule, Cycle cycle, Visit visit) {
  for (int offset = 1; offset <= schedule.get_shard_count(); ++offset) {
    if (!visit_shard(schedule, cycle + offset, visit)) return false;
  }
  return true;
}

}  // namespace

void FrameBuilder::start_cycle(Cycle cycle) {
  cycle_ = cycle;
  expected_count_ = 0;
  const IncidentTimeS recent_s = std::max(0, context_.schedule.get_report_time_s(cycle) - 2 * context_.schedule.get_round_s());
  visit_shard(context_.schedule, cycle, [&](RadioId subject) { expected_count_ += table_[subject].track.confirmed_time_s >= recent_s ? 1 : 0; return true; });
}

bool FrameBuilder::is_block_complete() const {
  int count = 0;
  const IncidentTimeS now_s = context_.schedule.get_report_time_s(cycle_);
  visit_shard(context_.schedule, cycle_, [&](RadioId subject) { count += table_[subject].track.confirmed_time_s >= now_s || table_[subject].log_time_s >= now_s ? 1 : 0; return true; });
  return count >= complete_share * expected_count_;
}

Demand FrameBuilder::find_demand(SiteSet open_sites, SiteSet asking_sites) const {
  const IncidentTimeS now_s = context_.schedule.get_report_time_s(cycle_);
  const SiteSet sites = neighbors_.get_adjacent_sites() | asking_sites;
  const bool is_leader = durable && neighbors_.get_rank() == 0;
  float open_value = 0, remote_value = 0, backlog_value = 0, first_value = 0;
  Demand demand;
  for (const RadioId subject : queue_.get_subjects()) {
    const QueueEntry& entry = queue_[subject];
    const ItemSet items = is_leader ? entry.queued : entry.fresh;
    if (items == 0) continue;
    const int current_item = table_[subject].log_time_s == now_s ? queue_.get_item(now_s) : -1;
    visit_sites(items & queue_.get_sendable_items(subject), [&](int item) {
      const SiteSet lacking = entry.lacking_sites[item] & sites;
      const bool is_sent = (entry.sent & get_item_bit(item)) != 0;
      float value = item == notice_item || (item != current_item && !is_sent && (lacking & asking_sites) != 0 && (entry.fresh & get_item_bit(item))) ? asked_value : item == anchor_item ? anchor_value : item == current_item ? 1 : late_value;
      value *= is_sent ? repeat_factor : 1;
      backlog_value += lacking != 0 && item >= anchor_item ? value : 0;
      open_value += (lacking & open_sites) != 0 ? value : 0;
      first_value += (lacking & open_sites) != 0 && !is_sent ? value : 0;
      remote_value += (lacking & ~1U) != 0 ? value : 0;
      demand.sites |= lacking;
    });
  }
  const float frame_value = std::min(asked_value, base_frame_value + frame_value_share * expected_count_);
  demand.is_due = open_value >= frame_value || backlog_value >= asked_value;
  demand.is_local = remote_value < frame_value;
  demand.is_repeat = first_value < frame_value && backlog_value < asked_value;
  return demand;
}

ItemSet FrameBuilder::select_items(RadioId subject, SiteSet sites) const {
  const QueueEntry& entry = queue_[subject];
  ItemSet items = 0;
  visit_sites(entry.queued, [&](int item) { items |= (entry.lacking_sites[item] & sites) != 0 ? get_item_bit(item) : 0; });
  return items == 0 ? 0 : items & queue_.get_sendable_items(subject);
}

bool FrameBuilder::add_items(RadioId subject, ItemSet items, std::size_t weight_limit, Digest& digest) const {
  if (items == 0) return true;
  if ((items & get_item_bit(notice_item)) != 0) {
    return get_weight(digest) < weight_limit && digest.notices.append({subject, table_.get_notice(subject).notice});
  }
  if ((items & get_item_bit(anchor_item)) != 0) {
    return get_weight(digest) < weight_limit && digest.anchors.append({subject, table_[subject].track});
  }
  for (int index = log_depth - 1; index >= 0; --index) {
    const IncidentTimeS time_s = table_[subject].log_time_s - index * context_.schedule.get_round_s();
    if (time_s >= 0 && (items & get_item_bit(queue_.get_item(time_s))) != 0 &&
        (get_weight(digest) >= weight_limit || !digest.steps.append(table_.make_step_entry(subject, index, cycle_)))) {
      return false;
    }
  }
  return true;
}

void FrameBuilder::list_items(FloodHeader& header, bool is_request, std::size_t weight_limit, Digest& digest) const {
  const Schedule& schedule = context_.schedule;
  const IncidentTimeS now_s = schedule.get_report_time_s(cycle_);
  const SiteSet sites = is_request ? 0 : header.coverage ? ~0U : get_site_bit(own_site);
  const auto get_current = [&](RadioId subject) -> ItemSet { return table_[subject].log_time_s == now_s ? get_item_bit(queue_.get_item(now_s)) : 0; };
  digest.clear();
  header.has_whole_block = false;
  visit_subjects(schedule, cycle_, [&](RadioId subject) {
    return table_.has_notices() && add_items(subject, select_items(subject, sites) & get_item_bit(notice_item), weight_limit, digest);
  });
  visit_subjects(schedule, cycle_, [&](RadioId subject) {
    const std::optional<NeedEntry> need = needs_.find_need(subject);
    return is_request && (!need || (get_weight(digest) < weight_limit && digest.needs.append(*need)));
  });
  int held_count = 0, queued_count = 0;
  visit_shard(schedule, cycle_, [&](RadioId subject) {
    held_count += (queue_.get_sendable_items(subject) & get_current(subject)) != 0 ? 1 : 0;
    queued_count += (select_items(subject, sites) & get_current(subject)) != 0 ? 1 : 0;
    return true;
  });
  const bool is_whole = queued_count > whole_block_share * held_count;
  const bool has_room = visit_shard(schedule, cycle_, [&](RadioId subject) {
    const ItemSet items = is_whole ? queue_.get_sendable_items(subject) : select_items(subject, sites);
    return add_items(subject, items & get_current(subject), weight_limit, digest);
  });
  header.has_whole_block = is_whole && has_room;
  visit_subjects(schedule, cycle_, [&](RadioId subject) {
    const ItemSet items = select_items(subject, sites) | (is_whole && queue_[subject].late != 0 ? queue_[subject].late & queue_.get_sendable_items(subject) : 0);
    return add_items(subject, (items & get_item_bit(anchor_item)) != 0 ? 0 : items & step_bits & ~get_current(subject), weight_limit, digest);
  });
  visit_subjects(schedule, cycle_, [&](RadioId subject) {
    return add_items(subject, select_items(subject, sites) & get_item_bit(anchor_item), weight_limit, digest);
  });
}

bool FrameBuilder::build_frame(FloodHeader& header, bool is_request, std::size_t capacity_bytes, Digest& digest, Body& body) const {
  for (std::size_t weight_limit = max_steps_per_byte * capacity_bytes;;) {
    list_items(header, is_request, weight_limit, digest);
    encode_flood_frame(context_.schedule, cycle_, header, digest, body);
    if (body.size <= capacity_bytes || weight_limit == 0) {
      return body.size <= capacity_bytes && get_weight(digest) > 0;
    }
    weight_limit = std::min(weight_limit, get_weight(digest)) * capacity_bytes / (body.size + 1);
  }
}

}  // namespace ridgeline::core
