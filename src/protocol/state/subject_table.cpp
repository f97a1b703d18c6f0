#include "protocol/state/subject_table.hpp"

#include <algorithm>
#include <bit>

namespace ridgeline::core {
namespace {

void advance_log(Subject& subject, IncidentTimeS time_s, IncidentTimeS round_s) {
  const IncidentTimeS elapsed_s = time_s - subject.log_time_s;
  if (elapsed_s <= 0) {
    return;
  }
  subject.log_time_s = time_s;
  const int round_count = elapsed_s == round_s ? 1 : elapsed_s / round_s;
  const auto shift = static_cast<unsigned>(std::min(round_count, log_depth));
  subject.logged = static_cast<ItemMask>((unsigned{subject.logged} << shift) & step_bits);
  for (unsigned index = log_depth; index-- > shift;) {
    subject.log[index] = subject.log[index - shift];
  }
}

}  // namespace

SubjectTable::SubjectTable(const Context& context)
    : context_(context),
      round_s_(context.schedule.get_round_s()),
      subjects_(context.provisioning.radio_count),
      notices_(context.provisioning.radio_count) {
  changed_.reserve(subjects_.size());
}

bool SubjectTable::merge_step(RadioId subject, IncidentTimeS time_s, const Step& step) {
  Subject& state = subjects_[subject];
  advance_log(state, time_s, round_s_);
  const ItemMask bit = get_step_bit(state, time_s);
  if (bit == 0 || (state.logged & bit) != 0) {
    return false;
  }
  state.logged |= bit;
  state.log[static_cast<std::size_t>(std::countr_zero(bit))] = step;
  apply_logged_steps(subject);
  if (state.track.confirmed_time_s < time_s) {
    context_.platform.count_refusal(Refusal::anchor_missing, 1);
  }
  return true;
}

bool SubjectTable::merge_anchor(RadioId subject, const Track& track) {
  Subject& state = subjects_[subject];
  if (track.confirmed_time_s <= state.track.confirmed_time_s ||
      track.fix_time_s < state.track.fix_time_s) {
    return false;
  }
  set_track(subject, track);
  apply_logged_steps(subject);
  return true;
}

bool SubjectTable::merge_notice(RadioId subject, const Notice& notice) {
  NoticeState& state = notices_[subject];
  if (state.notice.is_newer_than(notice)) {
    state.queued_count = std::max<std::uint8_t>(state.queued_count, 1);
  }
  if (!notice.is_newer_than(state.notice)) {
    return false;
  }
  state.queued_count = 2;
  state.notice = notice;
  has_notices_ = true;
  mark_changed(subject);
  return true;
}

void SubjectTable::apply_logged_steps(RadioId subject) {
  const Subject& state = subjects_[subject];
  while (state.has_gap() && state.track.confirmed_time_s != no_time) {
    const ItemMask bit = get_step_bit(state, state.track.confirmed_time_s + round_s_);
    if ((state.logged & bit) == 0) {
      return;
    }
    const Step& step = state.log[static_cast<std::size_t>(std::countr_zero(bit))];
    continue_track(subject, context_.model.apply_step(state.track, step));
  }
}

void SubjectTable::set_track(RadioId subject, const Track& track) {
  subjects_[subject].track = track;
  mark_changed(subject);
  if (track.attributes.has_emergency) {
    adopt_flag(subject);
  }
}

void SubjectTable::continue_track(RadioId subject, const Track& track) {
  const bool had_emergency = subjects_[subject].track.attributes.has_emergency;
  set_track(subject, track);
  if (had_emergency) {
    adopt_flag(subject);
  }
}

/// Stands in for a missed notice. The least clock value that wins cannot override a later change.
void SubjectTable::adopt_flag(RadioId subject) {
  const Track& track = subjects_[subject].track;
  Notice& notice = notices_[subject].notice;
  if (notice.is_raised != track.attributes.has_emergency &&
      notice.time_s < track.confirmed_time_s && subject != context_.get_own_id()) {
    notice = notice.make_successor(track.attributes.has_emergency);
    has_notices_ = true;
  }
}

void SubjectTable::mark_changed(RadioId subject) {
  if (!subjects_[subject].is_changed) {
    subjects_[subject].is_changed = true;
    changed_.push_back(subject);
  }
}

StepEntry SubjectTable::make_step_entry(RadioId subject, int index, Cycle cycle) const {
  const Schedule& schedule = context_.schedule;
  const Subject& state = subjects_[subject];
  const int age =
      cycle - state.log_time_s / schedule.get_cycle_s() + index * schedule.get_shard_count();
  return {subject, static_cast<std::uint16_t>(age), state.log.at(index)};
}

std::optional<NeedEntry> SubjectTable::find_need(RadioId subject, IncidentTimeS time_s) const {
  const Subject& state = subjects_[subject];
  const IncidentTimeS held_s = state.track.confirmed_time_s;
  if (held_s >= time_s || time_s < 0) {
    return std::nullopt;
  }
  NeedEntry need{subject, NeedKind::steps};
  const IncidentTimeS oldest_base_s = time_s - request_depth * round_s_;
  if (held_s == no_time || held_s < oldest_base_s || (time_s - held_s) % round_s_ != 0) {
    need.kind = NeedKind::anchor;
    return need;
  }
  for (std::uint8_t bit = 1; time_s > held_s; bit <<= 1U, time_s -= round_s_) {
    need.step_mask |= (state.logged & get_step_bit(state, time_s)) == 0 ? bit : 0;
  }
  return need;
}

ItemMask SubjectTable::find_answer(const NeedEntry& need, IncidentTimeS time_s) const {
  const Subject& state = subjects_[need.subject];
  const IncidentTimeS held_s = state.track.confirmed_time_s;
  if (need.kind != NeedKind::steps) {
    const IncidentTimeS threshold_s = need.kind == NeedKind::last_known
                                          ? need.held_time_s
                                          : std::max(no_time, time_s - request_depth * round_s_);
    return held_s > threshold_s ? anchor_bit : 0;
  }
  ItemMask answer = 0;
  for (unsigned mask = need.step_mask; mask != 0; mask >>= 1U, time_s -= round_s_) {
    const ItemMask bit = state.logged & get_step_bit(state, time_s);
    if ((mask & 1U) != 0 && bit == 0 && held_s >= time_s && held_s != no_time) {
      return anchor_bit;
    }
    answer |= (mask & 1U) != 0 ? bit : 0;
  }
  return answer;
}

}  // namespace ridgeline::core
