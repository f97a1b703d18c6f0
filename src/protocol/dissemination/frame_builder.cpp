#include "protocol/dissemination/frame_builder.hpp"

#include <algorithm>

#include "protocol/wire/token_codec.hpp"

namespace ridgeline::core {
namespace {

std::size_t count_urgent_items(const Digest& digest) {
  return digest.notices.size() + static_cast<std::size_t>(std::ranges::count(digest.steps, 0, &StepEntry::cycle_age));
}

std::size_t count_all_items(const Digest& digest) {
  return digest.notices.size() + digest.steps.size() + digest.needs.size() + digest.anchors.size();
}

/// Visits the subjects by shard, from that of `cycle` backward, so that a full frame holds few
/// sections. Stops and returns false when `visit` does.
template <typename Visit>
bool visit_subjects(const Schedule& schedule, Cycle cycle, Visit visit) {
  const int shard_count = schedule.get_shard_count();
  for (int age = 0; age < shard_count; ++age) {
    for (int subject = (cycle + shard_count - age) % shard_count;
         subject < schedule.get_radio_count(); subject += shard_count) {
      if (!visit(static_cast<RadioId>(subject))) {
        return false;
      }
    }
  }
  return true;
}

}  // namespace

ItemMask FrameBuilder::select_items(const FrameHeader& header, const FramePlan& plan,
                                    RadioId subject) const {
  const LedgerEntry& entry = ledger_[subject];
  unsigned items = 0;
  const IncidentTimeS time_s = context_.schedule.get_report_time_s(plan.cycle);
  if (header.kind == FrameKind::reply) items = plan.is_solicited ? entry.reply : entry.requested | (entry.news & ~entry.carried);
  else if (plan.content == Content::forward) items = ledger_.get_overheard(subject);
  else if (plan.content == Content::upward) items = entry.requested | (entry.news & ~entry.carried);
  else if (plan.content == Content::block) items = entry.requested | entry.news | (table_[subject].log_time_s == time_s ? ledger_.get_bit(time_s) : 0);
  return static_cast<ItemMask>(items & ~unsigned{entry.in_flight});
}

BuildResult FrameBuilder::list_items(const FrameHeader& header, const FramePlan& plan,
                                     std::size_t item_limit, Digest& digest) const {
  const Schedule& schedule = context_.schedule;
  digest.clear();
  const auto append = [&](auto& list, const auto& entry) {
    return count_all_items(digest) < item_limit && list.append(entry);
  };
  const auto add_notice = [&](RadioId subject) {
    const NoticeState& state = table_.get_notice(subject);
    return state.queued_count == 0 || append(digest.notices, NoticeEntry{subject, state.notice});
  };
  bool is_late = false;
  const auto add_steps = [&](RadioId subject) {
    const ItemMask items = select_items(header, plan, subject);
    const Subject& state = table_[subject];
    for (int index = 0; (items & step_bits) != 0 && index < log_depth; ++index) {
      if (((state.logged >> index) & 1U) == 0 ||
          (items & ledger_.get_bit(state.log_time_s - index * schedule.get_round_s())) == 0) {
        continue;
      }
      const StepEntry entry = table_.make_step_entry(subject, index, plan.cycle);
      if ((entry.cycle_age > 0) == is_late && entry.cycle_age < log_depth * schedule.get_shard_count() && !append(digest.steps, entry)) {
        return false;
      }
    }
    return true;
  };
  const auto add_need = [&](RadioId subject) {
    const LedgerEntry& entry = ledger_[subject];
    if ((header.is_walk() && entry.is_need_listed) || entry.holdoff_cycles > 0) {
      return true;
    }
    const auto need = ledger_.find_need(subject, plan.cycle - (header.is_walk() ? 1 : 0));
    return !need || append(digest.needs, *need);
  };
  const auto add_anchor = [&](RadioId subject) {
    return (select_items(header, plan, subject) & anchor_bit) == 0 ||
           !table_.has_sendable_track(table_[subject], schedule.get_report_time_s(plan.cycle)) ||
           append(digest.anchors, AnchorEntry{subject, table_[subject].track});
  };
  BuildResult result;
  if (header.is_walk() && plan.content == Content::none) return {true, true, true};
  result.has_all_steps = (!table_.has_notices() || header.frame_index > 0 ||
                          visit_subjects(schedule, plan.cycle, add_notice)) &&
                         visit_subjects(schedule, plan.cycle, add_steps);
  is_late = true;
  result.has_all_items = result.has_all_steps && visit_subjects(schedule, plan.cycle, add_steps) &&
                         (!plan.has_needs || visit_subjects(schedule, plan.cycle, add_need)) &&
                         visit_subjects(schedule, plan.cycle, add_anchor);
  return result;
}

BuildResult FrameBuilder::build_frame(const FrameHeader& header, const FramePlan& plan,
                                      Digest& digest, Body& body) const {
  for (std::size_t item_limit = SIZE_MAX;;) {
    BuildResult result = list_items(header, plan, item_limit, digest);
    encode_token_frame(context_.schedule, plan.cycle, header, digest, body);
    const std::size_t item_count = count_all_items(digest);
    const std::size_t urgent_count = count_urgent_items(digest);
    const std::size_t limit_bytes = item_count > urgent_count
                                        ? std::min(plan.capacity_bytes, plan.quota_bytes)
                                        : plan.capacity_bytes;
    result.is_valid = body.size <= limit_bytes;
    if (result.is_valid || item_count == 0) {
      return result;
    }
    // Drops items of the last list, by its typical size of an item.
    const std::size_t excess_bytes = body.size - limit_bytes;
    const std::size_t drop_count =
        !digest.anchors.empty() ? std::min(digest.anchors.size(), excess_bytes / 4 + 1)
        : !digest.needs.empty() ? std::min(digest.needs.size(), excess_bytes + digest.needs.size() / 4)
                                : std::min(item_count > urgent_count ? item_count - urgent_count : item_count, item_count * excess_bytes / body.size + 1);
    item_limit = item_count - std::min(item_count, drop_count);
  }
}

}  // namespace ridgeline::core
