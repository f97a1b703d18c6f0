#include "protocol/platform/gnss_clock.hpp"

#include <algorithm>
#include <cmath>
#include <cstdlib>

namespace ridgeline::core {
namespace {

constexpr int lasting_shift_sample_count = 5;
constexpr std::int64_t recent_frame_us = 20 * microseconds_per_second;
/// Without further samples, a pending leap-second correction stops blocking frames after this.
constexpr std::int64_t candidate_timeout_us = 5 * microseconds_per_second;
constexpr std::int64_t max_sample_delay_us = 2 * microseconds_per_second;
/// Slot time follows received frames once the clock's error bound exceeds its minimum by this.
constexpr std::int64_t holdover_threshold_us = 1000;
/// A clock step must end at least this far after every time that the clock has used.
constexpr std::int64_t step_margin_us = microseconds_per_second;
constexpr std::int64_t stale_age_us = std::int64_t{stale_age_ms} * 1000;
/// A sample that exceeds the provisioned limits by up to this corrects the mapping: the pulse has
/// jitter, or the crystal drifts more than provisioned. Frames cannot arbitrate such a difference,
/// because they are authenticated under either mapping.
constexpr std::int64_t max_correction_us = 5000;
/// A real-time clock has a resolution of 1 s, and drifts by half of that in seven hours.
constexpr std::int64_t wall_clock_error_us = 1'500'000;
/// A time after the incident's end may be wrong, so it gets as long as a catch-up to be corrected.
constexpr std::int64_t min_late_time_duration_us = 110 * microseconds_per_second;

constexpr std::int64_t source_timeout_us = 120 * microseconds_per_second;

/// Makes `step` include the reports up to `time_us`, and at least `size_us`.
void extend_step(BackwardStep& step, IncidentTimeUs time_us, std::int64_t size_us) {
  step = {std::max(step.time_s, round_up_to_seconds(time_us + 1)), std::max(step.size_us, size_us)};
}

}  // namespace

GnssClock::GnssClock(const Provisioning& provisioning)
    : incident_start_unix_s_(provisioning.incident_start_unix_s),
      incident_duration_s_(provisioning.incident_duration_s),
      time_error_us_(static_cast<std::int64_t>(std::ceil(provisioning.gnss.time_error_us))),
      drift_(provisioning.gnss.drift_ppm / (1e6 - provisioning.gnss.drift_ppm)),
      reservation_(provisioning.transmit_lead_us) {}

GnssClock::Update GnssClock::update(const GnssSample& sample,
                                    std::optional<std::int64_t> mesh_error_us) {
  if (!mesh_error_us) {
    last_input_us_ = sample.local_time_us;
  }
  lockout_remaining_s_ = 0;
  if (sample.unix_time_s < incident_start_unix_s_ ||
      sample.unix_time_s > incident_start_unix_s_ + max_incident_duration_s) {
    return Update::refused;
  }
  const IncidentTimeUs time_us =
      (sample.unix_time_s - incident_start_unix_s_) * microseconds_per_second;
  const Mapping mapping{time_us - sample.local_time_us, sample.local_time_us,
                        static_cast<std::int32_t>(mesh_error_us.value_or(0)),
                        mesh_error_us.has_value()};
  if (time_us > incident_duration_s_ * microseconds_per_second) {
    record_late_sample(mapping);
    return Update::refused;
  }
  if (!current_ && !check_step_time(mapping)) {
    record_candidate(mapping);
    return Update::refused;
  }
  Update result = Update::stepped;
  if (current_ && is_consistent(*current_, mapping)) {
    if (time_us <= current_->sampled_us + current_->offset_us) {
      return Update::refused;
    }
    result = Update::accepted;
    jitter_us_ = std::max(jitter_us_ * 15 / 16, get_excess_us(*current_, mapping));
  } else if (current_ && !accept_shift(mapping)) {
    return Update::refused;
  } else {
    // An earlier time than a verified one, and a later time than all used ones, repeats no nonce.
    is_verified_ = is_leap_correction(mapping) && is_contradicted();
    result = is_verified_ ? Update::corrected : Update::stepped;
    backward_step_ = find_step(mapping);
    max_unverified_offset_us_ = std::max(max_unverified_offset_us_, mapping.offset_us);
  }
  if (is_verified_) {
    // The sample may become a report, even one that is not transmitted.
    record_use(time_us);
  }
  current_ = mapping;
  may_repeat_time_ = time_us < reservation_.get_first_unused_us(mapping.offset_us);
  candidate_count_ = 0;
  slot_correction_us_ = 0;
  return result;
}

TimeSource GnssClock::get_source(LocalTimeUs now_us) const {
  if (!current_) {
    return TimeSource::none;
  }
  if (!has_update_since(now_us - source_timeout_us)) {
    return TimeSource::holdover;
  }
  return current_->is_from_mesh ? TimeSource::mesh : TimeSource::gnss;
}

void GnssClock::record_late_sample(const Mapping& sample) {
  if (!is_consistent(late_candidate_, sample)) {
    late_candidate_start_us_ = sample.sampled_us;
  }
  late_candidate_ = sample;
  if (sample.sampled_us - late_candidate_start_us_ >= min_late_time_duration_us) {
    late_mapping_ = sample;
  }
}

std::optional<GnssClock::AgeReference> GnssClock::find_age_reference(LocalTimeUs local_us) const {
  if (current_) {
    return AgeReference{get_time_us(local_us), get_age_margin_us(local_us), backward_step_};
  }
  if (!late_mapping_) {
    return std::nullopt;
  }
  return AgeReference{local_us + late_mapping_->offset_us, get_error_us(*late_mapping_, local_us),
                      find_step(*late_mapping_)};
}

bool GnssClock::check_step_time(const Mapping& sample) {
  IncidentTimeUs earliest_us = earliest_step_us_;
  if (contradicts_storage(sample)) {
    // Storage of version 1 has no bound, and its radio may have transmitted after the stored time.
    const IncidentTimeUs bound_us = reservation_.get_restored_us();
    earliest_us = std::max(
        {earliest_us, bound_us, stored_time_us_ + (bound_us > 0 ? step_margin_us : stale_age_us)});
  }
  const std::int64_t remaining_us =
      std::max<std::int64_t>(0, earliest_us - sample.sampled_us - sample.offset_us);
  lockout_remaining_s_ = round_up_to_seconds(remaining_us);
  return remaining_us == 0;
}

void GnssClock::advance_time(LocalTimeUs now_us) {
  may_repeat_time_ = may_repeat_time_ && get_time_us(now_us) - max_sample_delay_us <
                                             reservation_.get_first_unused_us(current_->offset_us);
}

void GnssClock::record_candidate(const Mapping& sample) {
  const bool is_next_sample =
      is_consistent(candidate_, sample) && sample.sampled_us > candidate_.sampled_us;
  candidate_count_ = is_next_sample ? candidate_count_ + 1 : 1;
  is_candidate_confirmed_ = is_candidate_confirmed_ && is_next_sample && candidate_count_ > 1;
  candidate_ = sample;
}

bool GnssClock::accept_shift(const Mapping& sample) {
  if (last_verified_ && is_consistent(*last_verified_, sample)) {
    candidate_count_ = 0;
    return true;
  }
  record_candidate(sample);
  // Where frames are frequent, a shorter silence shows that no neighbor uses the old time.
  const bool is_vetoed =
      has_recent_frame(sample.sampled_us) && has_frame_since(sample.sampled_us - 2 * frame_gap_us_);
  return is_contradicted() && check_step_time(sample) && !is_vetoed;
}

std::int64_t GnssClock::get_backward_shift_us(const Mapping& sample) const {
  return last_verified_ && !is_consistent(*last_verified_, sample)
             ? std::max<std::int64_t>(0, last_verified_->offset_us - sample.offset_us)
             : 0;
}

std::int64_t GnssClock::get_unverified_shift_us(const Mapping& sample) const {
  const std::int64_t shift_us = earlier_offset_us_ - sample.offset_us;
  return std::max(max_unverified_offset_us_ - sample.offset_us,
                  shift_us > wall_clock_error_us ? shift_us + wall_clock_error_us : 0);
}

bool GnssClock::contradicts_storage(const Mapping& sample) const {
  return !last_verified_ && sample.offset_us + get_error_us(sample, 0) < stored_time_us_ &&
         stored_time_us_ > 0;
}

BackwardStep GnssClock::find_step(const Mapping& sample) const {
  BackwardStep step = verified_backward_step_;
  if (const std::int64_t shift_us = get_backward_shift_us(sample); shift_us > 0) {
    step.size_us += shift_us;
    step.time_s =
        round_up_to_seconds(std::max(earliest_step_us_, sample.sampled_us + sample.offset_us));
  } else if (contradicts_storage(sample)) {
    // This boot began before a stored report's time, so an earlier boot's clock was ahead. The time
    // between the boots is unknown, so only the incident's start bounds the error.
    extend_step(step, stored_time_us_, stored_time_us_);
  } else if (const std::int64_t error_us = get_unverified_shift_us(sample);
             !last_verified_ && stored_time_us_ > 0 && error_us > 0) {
    // The receiver may have had its error since the earlier boot.
    extend_step(step, stored_time_us_, step.size_us + std::min(error_us, stored_time_us_));
  }
  return step;
}

bool GnssClock::is_abandoned(LocalTimeUs now_us) const {
  // The second sample rules out an isolated wrong time and a frozen one.
  const bool is_leap_pending = candidate_count_ > 1 && is_leap_correction(candidate_) &&
                               now_us - candidate_.sampled_us < candidate_timeout_us;
  return is_leap_pending || (is_contradicted() && is_candidate_confirmed_);
}

bool GnssClock::is_leap_correction(const Mapping& sample) const {
  return is_verified_ && sample.offset_us < current_->offset_us &&
         current_->offset_us - sample.offset_us <= max_leap_error_us;
}

bool GnssClock::is_contradicted() const { return candidate_count_ >= lasting_shift_sample_count; }

void GnssClock::record_use(IncidentTimeUs time_us) {
  earliest_step_us_ = std::max(earliest_step_us_, time_us + step_margin_us);
}

void GnssClock::record_stored_time(IncidentTimeS time_s) {
  stored_time_us_ = std::max(stored_time_us_, time_s * microseconds_per_second);
}

void GnssClock::restore_record(const ClockRecord& record) {
  backward_step_ =
      verified_backward_step_ = {record.step_time_s, record.step_size_s * microseconds_per_second};
  shared_error_us_ = record.shared_error_s * microseconds_per_second;
  reservation_.restore_times(record.reached_s, record.reserved_s);
  record_stored_time(record.reserved_s > 0 ? record.reached_s : record.step_time_s);
}

ClockRecord GnssClock::update_record(LocalTimeUs now_us) {
  if (is_verified_ && !is_contradicted() && !is_abandoned(now_us)) {
    reservation_.extend_bound(get_time_us(now_us), current_->offset_us);
  }
  // The radio may stop before it can make the step that its receiver states.
  const bool is_step_pending =
      is_contradicted() ||
      (candidate_count_ > 1 && now_us - candidate_.sampled_us < candidate_timeout_us);
  const BackwardStep pending_step = is_step_pending ? find_step(candidate_) : BackwardStep{};
  const BackwardStep step{std::max(backward_step_.time_s, pending_step.time_s),
                          std::max(backward_step_.size_us, pending_step.size_us)};
  const std::int64_t shift_us = std::max(current_ ? get_backward_shift_us(*current_) : 0,
                                         is_step_pending ? get_backward_shift_us(candidate_) : 0);
  return {reservation_.get_reached_s(), reservation_.get_reserved_s(), step.time_s,
          round_up_to_seconds(step.size_us), round_up_to_seconds(shared_error_us_ + shift_us)};
}

void GnssClock::verify(LocalTimeUs now_us, std::int64_t lateness_us) {
  const std::int64_t gap_us =
      is_verified_ ? std::min(now_us - last_frame_us_, recent_frame_us) : recent_frame_us;
  frame_gap_us_ = std::max(gap_us, frame_gap_us_ - gap_us / 8);
  is_verified_ = true;
  shared_error_us_ += get_backward_shift_us(*current_);
  last_verified_ = current_;
  verified_backward_step_ = backward_step_;
  last_frame_us_ = now_us;
  record_use(get_time_us(now_us));
  const std::int64_t error_us = get_error_us(now_us);
  if (error_us > time_error_us_ + holdover_threshold_us) {
    slot_correction_us_ = std::clamp(slot_correction_us_ - lateness_us / 4, -error_us, error_us);
  }
}

bool GnssClock::has_recent_frame(LocalTimeUs now_us) const {
  return has_frame_since(now_us - recent_frame_us) && !is_abandoned(now_us);
}

std::int64_t GnssClock::get_error_us(const Mapping& mapping, LocalTimeUs local_us) const {
  const auto elapsed_us = static_cast<double>(std::abs(local_us - mapping.sampled_us));
  // The constant covers the rounding of both clock readings and of the product.
  return time_error_us_ + mapping.mesh_error_us + static_cast<std::int64_t>(elapsed_us * drift_) +
         3;
}

bool GnssClock::is_consistent(const Mapping& mapping, const Mapping& sample) const {
  return get_excess_us(mapping, sample) <= max_correction_us;
}

std::int64_t GnssClock::get_excess_us(const Mapping& mapping, const Mapping& sample) const {
  return std::abs(sample.offset_us - mapping.offset_us) - get_error_us(mapping, sample.sampled_us) -
         time_error_us_ - sample.mesh_error_us;
}

}  // namespace ridgeline::core
