#include "protocol/dissemination/frame_builder.hpp"

#include <algorithm>

#include "protocol/dissemination/digest_fitting.hpp"
#include "protocol/wire/flood_codec.hpp"

namespace ridgeline::core {
namespace {

/// The value of sending an item now, if a new report that an adjacent relay may lack has 1. A frame
/// is due at the base value plus a share of the reports of a cycle.
constexpr float base_frame_value = 1;
constexpr float frame_value_share = 0.22F;
constexpr float listener_item_value = 0.05F;
constexpr float request_value = 2.5F;
constexpr float repeat_value = 0.1F;
constexpr float need_value = 0.1F;
constexpr float driving_factor = 2;

/// Visits the subjects by shard, the one that has waited longest first, so that a full frame holds
/// few sections. Stops and returns false when `visit` does.
template <typename Visit>
bool visit_subjects(const Schedule& schedule, Cycle cycle, Visit visit) {
  const int shard_count = schedule.get_shard_count();
  for (int offset = 1; offset <= shard_count; ++offset) {
    for (int subject = (cycle + offset) % shard_count; subject < schedule.get_radio_count();
         subject += shard_count) {
      if (!visit(static_cast<RadioId>(subject))) {
        return false;
      }
    }
  }
  return true;
}

float get_value(const QueueEntry& entry, ItemMask sendable_items, LabelSet relay_labels) {
  if ((entry.news & sendable_items) != 0) {
    const bool is_for_relay = entry.copy_count == 0 || (relay_labels & ~entry.reached_labels) != 0;
    return is_for_relay ? 1 : listener_item_value;
  }
  if ((entry.requests & sendable_items) != 0) {
    return request_value;
  }
  return (entry.repeats & sendable_items) != 0 ? repeat_value : 0;
}

}  // namespace

bool FrameBuilder::is_frame_due(Cycle cycle, LabelSet relay_labels) const {
  const Schedule& schedule = context_.schedule;
  const IncidentTimeS recent_s = schedule.get_report_time_s(cycle) - 2 * schedule.get_round_s();
  float value = 0;
  int recent_count = 0;
  for (RadioId subject = 0; subject < table_.get_size(); ++subject) {
    if (table_.has_notices() && table_.get_notice(subject).queued_count > 0) {
      return true;
    }
    const Track& track = table_[subject].track;
    if (queue_[subject].get_items() != 0) {
      value += get_value(queue_[subject], queue_.get_sendable_items(subject), relay_labels) *
               (is_driving(track.motion) ? driving_factor : 1);
    }
    value += needs_.find_need(subject) ? need_value : 0;
    recent_count += track.confirmed_time_s > std::max(recent_s, no_time) ? 1 : 0;
  }
  return value >= base_frame_value + frame_value_share * static_cast<float>(recent_count) /
                                         static_cast<float>(schedule.get_shard_count());
}

bool FrameBuilder::add_items(Cycle cycle, RadioId subject, Priority priority,
                             std::size_t weight_limit, Digest& digest) const {
  const QueueEntry& entry = queue_[subject];
  const ItemMask items =
      entry.get_items() == 0 ? 0 : entry.get_items() & queue_.get_sendable_items(subject);
  const bool is_anchor = (items & anchor_bit) != 0;
  const ItemMask sent_items = is_anchor ? anchor_bit : items;
  Priority own_priority = Priority::repeats;
  if ((items & entry.news) != 0) {
    own_priority = (entry.news & anchor_bit) != 0 ? Priority::new_anchors : Priority::new_steps;
  } else if ((sent_items & entry.requests) != 0) {
    own_priority = is_anchor ? Priority::requested_anchors : Priority::requested_steps;
  }
  if (items == 0 || priority != own_priority) {
    return true;
  }
  if (is_anchor && priority != Priority::new_steps) {
    return get_weight(digest) < weight_limit &&
           digest.anchors.append({subject, table_[subject].track});
  }
  for (int index = log_depth - 1; index >= 0; --index) {
    const IncidentTimeS time_s =
        table_[subject].log_time_s - index * context_.schedule.get_round_s();
    if (time_s >= 0 && (items & queue_.get_bit(time_s)) != 0 &&
        (get_weight(digest) >= weight_limit ||
         !digest.steps.append(table_.make_step_entry(subject, index, cycle)))) {
      return false;
    }
  }
  return true;
}

bool FrameBuilder::list_items(Cycle cycle, std::size_t weight_limit, Digest& digest) const {
  const Schedule& schedule = context_.schedule;
  digest.clear();
  // New notices come first. Repeated ones and needs leave half of the frame to the reports.
  for (const bool is_new : {true, false}) {
    visit_subjects(schedule, cycle, [&](RadioId subject) {
      const NoticeState& state = table_.get_notice(subject);
      return table_.has_notices() && get_weight(digest) < weight_limit / (is_new ? 1 : 4) &&
             (state.queued_count == 0 || (state.queued_count > 1) != is_new ||
              digest.notices.append({subject, state.notice}));
    });
  }
  visit_subjects(schedule, cycle, [&](RadioId subject) {
    const std::optional<NeedEntry> need = needs_.find_need(subject);
    return !need || (get_weight(digest) < weight_limit / 2 && digest.needs.append(*need));
  });
  for (const Priority priority : {Priority::new_steps, Priority::new_anchors, Priority::requested_steps,
                 Priority::requested_anchors, Priority::repeats}) {
    if (!visit_subjects(schedule, cycle, [&](RadioId subject) {
          return add_items(cycle, subject, priority, weight_limit, digest);
        })) {
      return priority > Priority::new_anchors;
    }
  }
  return true;
}

bool FrameBuilder::build_frame(Cycle cycle, FloodHeader& header, std::size_t capacity_bytes,
                               Digest& digest, Body& body) const {
  return fit_digest(capacity_bytes, digest, body, [&](std::size_t weight_limit) {
    header.has_backlog = !list_items(cycle, weight_limit, digest);
    encode_flood_frame(context_.schedule, cycle, header, digest, body);
  });
}

}  // namespace ridgeline::core
