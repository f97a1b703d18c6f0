#include "protocol/state/subject_table.hpp"

#include <algorithm>
#include <utility>

#include "protocol/platform/hash.hpp"

namespace ridgeline::core {

SubjectTable::SubjectTable(const Context& context)
    : context_(context),
      round_s_(context.schedule.get_round_s()),
      subjects_(context.provisioning.radio_count),
      notices_(context.provisioning.radio_count),
      is_corrected_base_(context.provisioning.radio_count) {
  changed_.reserve(subjects_.size());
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
  return is_newer;
}

bool SubjectTable::merge_notice(RadioId subject, const Notice& notice) {
  NoticeState& state = notices_[subject];
  const Notice joined =
      cleared_lineages_.resolve_merge(subject, state.notice, merge_notices(state.notice, notice));
  has_unbounded_raise_ |=
      joined.is_provisional_raise && joined.latest_time_s == 0 && joined != state.notice;
  if (joined == state.notice || joined.time_s == 0) {
    if (joined.latest_time_s != state.notice.latest_time_s ||
        joined.is_first_raise != state.notice.is_first_raise) {
      state.notice = joined;
      mark_changed(subject);
    }
    return false;
  }
  notice_count_ += state.notice.time_s == 0 ? 1 : 0;
  notices_hash_ ^= hash_notice(subject);
  state.notice = joined;
  notices_hash_ ^= hash_notice(subject);
  mark_changed(subject);
  return true;
}

void SubjectTable::bound_provisional_raises(LocalTimeUs now_us,
                                            std::optional<IncidentTimeS> now_s) {
  if (std::exchange(has_unbounded_raise_, false)) {
    unbounded_raise_us_ = now_us;
  }
  if (!unbounded_raise_us_ || !now_s || *now_s <= 0 || *now_s > max_verified_time_s) {
    return;
  }
  // This understates the age at any drift of the local clock.
  constexpr LocalTimeUs max_local_second_us = microseconds_per_second + 1000;
  const auto bound_s =
      *now_s - static_cast<IncidentTimeS>((now_us - *unbounded_raise_us_) / max_local_second_us);
  unbounded_raise_us_.reset();
  for (RadioId subject = 0; subject < get_size(); ++subject) {
    Notice& notice = notices_[subject].notice;
    if (notice.is_provisional_raise && notice.latest_time_s == 0) {
      notice.latest_time_s = std::clamp(notice.time_s, bound_s, *now_s);
      mark_changed(subject);
    }
  }
}

bool SubjectTable::has_many_deferrable_notices() const {
  constexpr int min_count = 32;
  // Tracks that state a raise are probably outdated if many others have been cleared.
  constexpr int min_count_per_clear = 16;
  // The notices of a smaller roster do not fill the channel.
  constexpr RadioId min_radio_count = 100;
  if (get_size() < min_radio_count) {
    return false;
  }
  int count = 0;
  int clear_count = 0;
  for (RadioId subject = 0; has_notices() && subject < get_size(); ++subject) {
    count += is_notice_deferrable(subject) ? 1 : 0;
    clear_count +=
        notices_[subject].notice.time_s != 0 && !notices_[subject].notice.is_raised ? 1 : 0;
  }
  return count >= std::max(min_count, min_count_per_clear * clear_count);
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
  }
}

}  // namespace ridgeline::core
