#include "protocol/dissemination/need_tracker.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace ridgeline::core {
namespace {

/// These are shares of a shard. A smaller difference of counts is repaired when the subjects' next steps reveal the gaps.
constexpr float min_difference_share = 0.06F;
/// Without such a gap, a listener's relay must lack this much less, for steps and anchors.
constexpr float step_surplus_share = 0.025F;
constexpr float anchor_surplus_share = 0.07F;
/// A range continues over this many subjects without a need.
constexpr int max_step_range_gap = 20;
constexpr int max_anchor_range_gap = 4;
/// A subject with a gap is a round closer to turning stale than one without.
constexpr int gap_urgency = 4;

struct Range {
  RangeNeed need;
  int first_index = 0;
  int last_index = 0;
  int urgency = 0;
};

int scale_shard(const Schedule& schedule, float share) {
  return 1 + static_cast<int>(share * static_cast<float>(schedule.get_shard_size(0)));
}

}  // namespace

NeedTracker::NeedTracker(const Context& context, const SubjectTable& table,
                         const ReportQueue& queue)
    : context_(context), table_(table), queue_(queue), is_listed_(table.get_size()) {
  least_counts_.fill(max_radio_count);
}

void NeedTracker::start_cycle(Cycle cycle) {
  const int elapsed_count = std::clamp<int>(cycle - cycle_, 1, max_shard_count + 1);
  std::shift_right(least_counts_.begin(), least_counts_.end(), elapsed_count);
  std::fill_n(least_counts_.begin(), elapsed_count, max_radio_count);
  std::fill(is_listed_.begin(), is_listed_.end(), false);
  cycle_ = cycle;
}

int NeedTracker::count_missing(int age, bool includes_queued) const {
  if (age > cycle_) {
    return 0;
  }
  const int shard_count = context_.schedule.get_shard_count();
  const IncidentTimeS time_s = context_.schedule.get_report_time_s(cycle_ - age);
  const unsigned items = anchor_bit | queue_.get_bit(time_s);
  int count = 0;
  for (auto subject = static_cast<RadioId>((cycle_ - age) % shard_count);
       subject < table_.get_size(); subject += shard_count) {
    const bool is_queued =
        includes_queued && ((queue_[subject].news | queue_[subject].repeats) & items) != 0;
    count += is_queued || table_[subject].track.confirmed_time_s < time_s ? 1 : 0;
  }
  return count;
}

MissingCounts NeedTracker::get_counts() const {
  return {static_cast<std::uint16_t>(count_missing(1, true)),
          static_cast<std::uint16_t>(count_missing(2, false))};
}

int NeedTracker::record_counts(const MissingCounts& counts) {
  for (std::size_t age = 1; age <= counts.size(); ++age) {
    least_counts_[age] = std::min<int>(least_counts_[age], counts[age - 1]);
  }
  return counts.back() - count_missing(static_cast<int>(counts.size()), false);
}

void NeedTracker::record_needs(const Digest& digest) {
  for (const NeedEntry& need : digest.needs) {
    is_listed_[need.subject] = true;
    if (need.subject == context_.get_own_id() && need.step_mask != 1) {
      own_need_cycle_ = cycle_;
    }
  }
}

bool NeedTracker::is_own_base_missing() const {
  return own_need_cycle_ > cycle_ - context_.schedule.get_shard_count();
}

void NeedTracker::update_evidence() {
  for (int age = 1; age <= context_.schedule.get_shard_count(); ++age) {
    is_behind_[age] = count_missing(age, false) - least_counts_[age] >= scale_shard(context_.schedule, min_difference_share);
  }
}

std::optional<NeedEntry> NeedTracker::describe_need(RadioId subject) const {
  const Schedule& schedule = context_.schedule;
  const Subject& state = table_[subject];
  const IncidentTimeS now_s = schedule.get_report_time_s(cycle_);
  if (state.track.confirmed_time_s >= now_s - schedule.get_round_s() ||
      subject == context_.get_own_id()) {
    return std::nullopt;
  }
  // The reports of this cycle are still on their way, so those of a round earlier count instead.
  const IncidentTimeS due_s = schedule.get_due_time_s(subject, cycle_);
  const int age =
      due_s == now_s ? schedule.get_shard_count() : (now_s - due_s) / schedule.get_cycle_s();
  if (!is_behind_[age] && (!state.has_gap() || state.log_time_s < due_s - schedule.get_round_s())) {
    return std::nullopt;
  }
  std::optional<NeedEntry> need = table_.find_need(subject, due_s);
  if (need) {
    need->kind = need->kind == NeedKind::steps ? need->kind : NeedKind::anchor;
    need->step_mask -= due_s == now_s && need->step_mask > 1 ? need->step_mask % 2 : 0;
  }
  return need;
}

std::optional<NeedEntry> NeedTracker::find_listener_need(RadioId subject, int relay_deficit) const {
  const std::optional<NeedEntry> need = find_need(subject);
  if (!need) {
    return std::nullopt;
  }
  const Subject& state = table_[subject];
  const bool is_held_by_relay =
      state.has_gap()
          ? relay_deficit < 0 || queue_[subject].carried_time_s > state.track.confirmed_time_s
          : -relay_deficit >=
                scale_shard(context_.schedule, need->kind == NeedKind::steps ? step_surplus_share : anchor_surplus_share);
  return is_held_by_relay ? need : std::nullopt;
}

RangeNeedList NeedTracker::list_ranges(int relay_deficit) const {
  const Schedule& schedule = context_.schedule;
  std::array<Range, RangeNeedList::capacity + 1> best{};
  const auto close_range = [&](Range& range) {
    best.back() = std::exchange(range, {});
    std::ranges::sort(best, std::greater{}, &Range::urgency);
  };
  Range steps;
  Range anchors;
  int index = 0;
  for (std::optional<RadioId> subject = 0; subject;
       subject = schedule.find_next_radio(*subject), ++index) {
    const std::optional<NeedEntry> need = find_listener_need(*subject, relay_deficit);
    if (!need) {
      continue;
    }
    const bool is_step = need->kind == NeedKind::steps;
    Range& range = is_step ? steps : anchors;
    if (index - range.last_index > (is_step ? max_step_range_gap : max_anchor_range_gap) ||
        (is_step && schedule.get_shard(*subject) != schedule.get_shard(range.need.first))) {
      close_range(range);
    }
    if (range.urgency == 0) {
      range = {{*subject}, index};
    }
    range.last_index = index;
    range.urgency += table_[*subject].has_gap() ? gap_urgency : 1;
    range.need.step_mask |= need->step_mask;
    range.need.size_class = std::bit_width(static_cast<unsigned>(index - range.first_index));
  }
  close_range(steps);
  close_range(anchors);
  RangeNeedList needs;
  while (needs.size() < RangeNeedList::capacity && best[needs.size()].urgency > 0) {
    needs.append(best[needs.size()].need);
  }
  return needs;
}

}  // namespace ridgeline::core
