#include "protocol/dissemination/need_tracker.hpp"

#include <algorithm>

namespace ridgeline::core {
namespace {

constexpr float block_need_share = 0.04F;
constexpr int request_need_count = 5;
constexpr int urgent_age_s = 45;

}  // namespace

void NeedTracker::start_cycle(Cycle cycle) {
  std::fill(is_listed_.begin(), is_listed_.end(), false);
  cycle_ = cycle;
}

NeedTracker::MissingCounts NeedTracker::count_missing(int cycle_age) const {
  const int shard_count = context_.schedule.get_shard_count();
  const int round_s = context_.schedule.get_round_s();
  const IncidentTimeS time_s = context_.schedule.get_report_time_s(cycle_ - cycle_age);
  const IncidentTimeS now_s = context_.schedule.get_report_time_s(cycle_);
  MissingCounts counts;
  if (cycle_age > cycle_) return counts;
  for (auto subject = static_cast<RadioId>((cycle_ - cycle_age) % shard_count); subject < table_.get_size(); subject += shard_count) {
    const Subject& state = table_[subject];
    const IncidentTimeS held_s = state.track.confirmed_time_s;
    if (held_s < time_s && (state.logged & table_.get_step_bit(state, time_s)) == 0) {
      ++counts.all;
      counts.expected += held_s >= std::max(0, now_s - log_depth * round_s) && (state.has_gap() || (cycle_age <= shard_count && held_s == time_s - round_s)) ? 1 : 0;
    }
  }
  return counts;
}

int NeedTracker::get_min_block_count() const {
  return 1 + static_cast<int>(block_need_share * context_.schedule.get_shard_size(0));
}

std::optional<BlockNeed> NeedTracker::find_block_need(int cycle_age) const {
  const MissingCounts counts = count_missing(cycle_age);
  if (counts.expected < get_min_block_count()) return std::nullopt;
  return BlockNeed{static_cast<std::uint8_t>(cycle_age), static_cast<std::uint16_t>(counts.all)};
}

bool NeedTracker::can_answer(const BlockNeed& need) const {
  return need.cycle_age <= cycle_ && need.missing_count - count_missing(need.cycle_age).all >= get_min_block_count();
}

void NeedTracker::record_need(const NeedEntry& need) {
  is_listed_[need.subject] = true;
  if (need.subject == context_.get_own_id() && need.step_mask != 1) {
    own_need_cycle_ = cycle_;
  }
}

bool NeedTracker::is_own_base_missing() const {
  return own_need_cycle_ > cycle_ - context_.schedule.get_shard_count();
}

std::optional<NeedEntry> NeedTracker::find_need(RadioId subject) const {
  const Schedule& schedule = context_.schedule;
  const Subject& state = table_[subject];
  const IncidentTimeS now_s = schedule.get_report_time_s(cycle_);
  if (!state.has_gap() || state.log_time_s < now_s - 2 * schedule.get_round_s() || is_listed_[subject]) {
    return std::nullopt;
  }
  const IncidentTimeS due_s = schedule.get_due_time_s(subject, cycle_);
  std::optional<NeedEntry> need = table_.find_need(subject, due_s);
  if (need) {
    need->kind = need->kind == NeedKind::steps ? need->kind : NeedKind::anchor;
    need->step_mask -= due_s == now_s && need->step_mask > 1 ? need->step_mask % 2 : 0;
  }
  return need;
}

bool NeedTracker::is_request_due() const {
  const IncidentTimeS urgent_s = context_.schedule.get_report_time_s(cycle_) - urgent_age_s;
  int count = 0;
  for (RadioId subject = 0; subject < table_.get_size(); ++subject) {
    if (find_need(subject) && (++count >= request_need_count || table_[subject].track.confirmed_time_s <= std::max(no_time, urgent_s))) {
      return true;
    }
  }
  return false;
}

}  // namespace ridgeline::core
