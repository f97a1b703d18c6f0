#include "protocol/state/subject_table.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "protocol/platform/hash.hpp"

namespace ridgeline::core {
namespace {

void advance_log(Subject& subject, StepLog& log, IncidentTimeS time_s, IncidentTimeS round_s) {
  const IncidentTimeS elapsed_s = time_s - subject.log_time_s;
  if (elapsed_s <= 0) {
    return;
  }
  subject.log_time_s = time_s;
  const int round_count = elapsed_s == round_s ? 1 : elapsed_s / round_s;
  const auto shift = static_cast<unsigned>(std::min(round_count, log_depth));
  const auto shift_mask = [&](ItemMask& mask) {
    mask = static_cast<ItemMask>((mask & anchor_bit) | ((unsigned{mask} << shift) & step_bits));
  };
  shift_mask(subject.logged);
  shift_mask(subject.late);
  std::for_each(subject.queued.begin(), subject.queued.end(), shift_mask);
  for (unsigned index = log_depth; index-- > shift;) {
    log[index] = log[index - shift];
  }
}

}  // namespace

SubjectTable::SubjectTable(const Context& context)
    : context_(context),
      round_s_(context.schedule.get_round_s()),
      subjects_(context.provisioning.radio_count),
      logs_(context.layout ? 0 : subjects_.size()),
      notices_(context.provisioning.radio_count),
      is_reply_subject_(context.provisioning.radio_count),
      is_corrected_base_(context.provisioning.radio_count) {
  changed_.reserve(subjects_.size());
  reply_subjects_.reserve(subjects_.size());
}

bool SubjectTable::merge_step(RadioId subject, IncidentTimeS time_s, const Step& step) {
  Subject& state = subjects_[subject];
  advance_log(state, logs_[subject], time_s, round_s_);
  const ItemMask bit = get_step_bit(state, time_s);
  if (bit == 0 || (state.logged & bit) != 0) {
    return false;
  }
  state.logged |= bit;
  state.is_lacked_by_relay = false;
  logs_[subject][static_cast<std::size_t>(std::countr_zero(bit))] = step;
  apply_logged_steps(subject);
  if (state.track.confirmed_time_s < time_s) {
    context_.platform.count_refusal(Refusal::anchor_missing, 1);
  }
  return true;
}

bool SubjectTable::merge_anchor(RadioId subject, const Track& track) {
  Subject& state = subjects_[subject];
  const IncidentTimeS held_s = state.track.confirmed_time_s;
  const bool is_newer = track.confirmed_time_s > held_s;
  const bool restores_base = track.confirmed_time_s == held_s && held_s != no_time &&
                             !has_current_time(subject) && track.attributes.time_error_level == 0;
  // A time that may be too late does not prove that `track` is newer than one with a true time.
  const bool may_be_older = has_current_time(subject) && get_earliest_time_s(track) < held_s;
  // A sample lag must not move the fix before the incident's start, or before the held fix.
  const bool has_older_sample =
      subject != context_.get_own_id() &&
      track.fix_time_s - track.sample_lag_s <
          std::max<IncidentTimeS>(0, state.track.fix_time_s - state.track.sample_lag_s);
  if ((!is_newer && !restores_base) || may_be_older || has_older_sample ||
      track.fix_time_s < state.track.fix_time_s) {
    return false;
  }
  set_track(subject, track, track.is_chain_start ? ReportEvent::applied : ReportEvent::repaired);
  raise_time_error(subject, track.attributes.time_error_level > 0 ? known_error_level_ : 0);
  state.is_lacked_by_relay = false;
  apply_logged_steps(subject);
  return is_newer;
}

bool SubjectTable::merge_renewal(RadioId subject, const Renewal& renewal) {
  Subject& state = subjects_[subject];
  Track track = state.track;
  if (track.confirmed_time_s >= renewal.confirmed_time_s) {
    return false;
  }
  if (track.confirmed_time_s < renewal.base_time_s || !has_base(subject)) {
    // This leaves a gap, so the radio will list a need for the fix.
    advance_log(state, logs_[subject], renewal.confirmed_time_s, round_s_);
    context_.platform.count_refusal(Refusal::anchor_missing, 1);
    return false;
  }
  track.confirmed_time_s = renewal.confirmed_time_s;
  track.motion = renewal.motion;
  track.is_chain_start = false;
  track.attributes = renewal.attributes;
  set_track(subject, track, ReportEvent::applied);
  state.is_lacked_by_relay = false;
  apply_logged_steps(subject);
  return true;
}

bool SubjectTable::merge_notice(RadioId subject, const Notice& notice) {
  NoticeState& state = notices_[subject];
  const Notice joined = merge_notices(state.notice, notice);
  if (joined != notice) {
    state.queued_count = std::max<std::uint8_t>(state.queued_count, 1);
  }
  has_unbounded_raise_ |= joined.is_provisional_raise && joined.latest_time_s == 0;
  if (joined == state.notice || joined.time_s == 0) {
    if (joined.latest_time_s != state.notice.latest_time_s ||
        joined.is_first_raise != state.notice.is_first_raise) {
      state.notice = joined;
      mark_changed(subject);
    }
    return false;
  }
  state.queued_count = joined.is_raised && state.notice.is_raised
                           ? std::max<std::uint8_t>(state.queued_count, 1)
                           : 2;
  notice_count_ += state.notice.time_s == 0 ? 1 : 0;
  notices_hash_ ^= hash_notice(subject);
  flags_hash_ ^= hash_flag(subject);
  state.notice = joined;
  notices_hash_ ^= hash_notice(subject);
  flags_hash_ ^= hash_flag(subject);
  mark_changed(subject);
  return true;
}

void SubjectTable::bound_provisional_raises(IncidentTimeS now_s) {
  if (now_s <= 0 || now_s > max_verified_time_s || !std::exchange(has_unbounded_raise_, false)) {
    return;
  }
  for (RadioId subject = 0; subject < get_size(); ++subject) {
    Notice& notice = notices_[subject].notice;
    if (notice.is_provisional_raise && notice.latest_time_s == 0) {
      notice.latest_time_s = now_s;
      mark_changed(subject);
    }
  }
}

std::uint64_t SubjectTable::hash_flag(RadioId subject) const {
  return notices_[subject].notice.is_raised ? mix_bits(subject) : 0;
}

std::uint64_t SubjectTable::hash_notice(RadioId subject) const {
  const Notice& notice = notices_[subject].notice;
  const std::uint64_t lineage_bits = std::uint64_t{notice.lineage} << 17U |
                                     std::uint64_t{notice.lineage_root} << 1U |
                                     (notice.is_provisional_raise ? 1U : 0U);
  return notice.time_s == 0
             ? 0
             : mix_bits(mix_bits(notice.get_version() * max_radio_count + subject) ^ lineage_bits);
}

void SubjectTable::apply_logged_steps(RadioId subject) {
  const Subject& state = subjects_[subject];
  while (state.has_gap() && has_base(subject)) {
    const ItemMask bit = get_step_bit(state, state.track.confirmed_time_s + round_s_);
    if ((state.logged & bit) == 0) {
      return;
    }
    apply_step(subject, logs_[subject][static_cast<std::size_t>(std::countr_zero(bit))]);
  }
}

void SubjectTable::apply_step(RadioId subject, const Step& step) {
  Track track = context_.model.apply_step(subjects_[subject].track, step);
  track.attributes.time_error_level = 0;
  set_track(subject, track, ReportEvent::applied);
}

void SubjectTable::set_track(RadioId subject, const Track& track, ReportEvent event) {
  context_.platform.record_report_event(subject, track.confirmed_time_s, event);
  subjects_[subject].track = track;
  is_corrected_base_[subject] = false;
  mark_changed(subject);
  if (track.attributes.has_emergency && notices_[subject].notice.time_s == 0 &&
      subject != context_.get_own_id()) {
    merge_notice(subject, first_raise_notice);
    notices_[subject].queued_count = 0;
  }
}

void SubjectTable::mark_changed(RadioId subject) {
  if (!subjects_[subject].is_changed) {
    subjects_[subject].is_changed = true;
    changed_.push_back(subject);
  }
}

void SubjectTable::raise_time_error(RadioId subject, std::uint8_t level) {
  Attributes& attributes = subjects_[subject].track.attributes;
  if (level > attributes.time_error_level) {
    attributes.time_error_level = level;
    mark_changed(subject);
  }
}

void SubjectTable::record_clock_step(IncidentTimeS time_s, std::uint8_t error_level,
                                     bool is_leap_correction) {
  for (RadioId radio = 0; radio < get_size(); ++radio) {
    Subject& subject = subjects_[radio];
    is_corrected_base_[radio] = is_leap_correction && has_current_time(radio);
    if (subject.track.confirmed_time_s != no_time) {
      raise_time_error(radio, unchecked_time_level);
      raise_time_error(radio, subject.track.confirmed_time_s < time_s ? error_level : 0);
    }
    if (subject.log_time_s != no_time) {
      subject.log_time_s = no_time;
      subject.logged = subject.late = 0;
      subject.queued = {};
    }
  }
}

StepEntry SubjectTable::make_step_entry(RadioId subject, int index, Cycle cycle) const {
  const Schedule& schedule = context_.schedule;
  const Subject& state = subjects_[subject];
  const int age =
      cycle - state.log_time_s / schedule.get_cycle_s() + index * schedule.get_shard_count();
  return {subject, static_cast<std::uint16_t>(age), logs_[subject].at(index)};
}

std::optional<NeedEntry> SubjectTable::find_need(RadioId subject, IncidentTimeS time_s) const {
  const Subject& state = subjects_[subject];
  const IncidentTimeS held_s = state.track.confirmed_time_s;
  if (held_s >= time_s || time_s < 0) {
    return std::nullopt;
  }
  NeedEntry need{subject, NeedKind::steps};
  const IncidentTimeS oldest_base_s = time_s - request_depth * round_s_;
  if (!has_base(subject) || held_s < oldest_base_s || (time_s - held_s) % round_s_ != 0) {
    const bool has_recent_step = state.log_time_s > std::max(no_time, oldest_base_s);
    need.kind = has_recent_step ? NeedKind::anchor : NeedKind::silent;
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

void SubjectTable::queue_reply(RadioId subject, Queue queue, ItemMask items) {
  subjects_[subject].get_queued(queue) |= items;
  if (items != 0 && !is_reply_subject_[subject]) {
    is_reply_subject_[subject] = true;
    reply_subjects_.push_back(subject);
  }
}

std::span<const RadioId> SubjectTable::list_reply_subjects() {
  std::erase_if(reply_subjects_, [this](RadioId subject) {
    const Subject& state = subjects_[subject];
    const bool is_empty =
        (state.get_queued(Queue::near_reply) | state.get_queued(Queue::far_reply)) == 0;
    is_reply_subject_[subject] = !is_empty;
    return is_empty;
  });
  return reply_subjects_;
}

void SubjectTable::clear_team_queues() {
  for (Subject& subject : subjects_) {
    std::fill_n(subject.queued.begin(), static_cast<std::size_t>(Queue::near_reply), 0);
  }
}

}  // namespace ridgeline::core
