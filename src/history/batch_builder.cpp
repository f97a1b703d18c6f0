#include "history/batch_builder.hpp"

#include <fmt/format.h>

#include <chrono>
#include <utility>

#include "protocol/state/notice.hpp"
#include "scenario/utc_time.hpp"

namespace ridgeline::history {
namespace {

/// A larger change of the time against the uptime is a clock step.
constexpr std::int64_t max_clock_correction_ms = 900;

std::int64_t round_down_to_seconds(std::int64_t time_ms) {
  return std::chrono::floor<std::chrono::seconds>(std::chrono::milliseconds(time_ms)).count();
}

std::int64_t round_up_to_seconds(std::int64_t time_ms) {
  return round_down_to_seconds(time_ms + 999);
}

/// `time_ms` is that of the view, since the start of the period.
Sample make_sample(const MapEntry& entry, Position confirmed_position, std::int64_t time_ms,
                   const ReachModel& reach) {
  if (entry.status == EntryStatus::unknown) {
    return {};
  }
  const std::uint32_t displacement_cm = get_distance_cm(entry.estimate, confirmed_position);
  const std::uint32_t growth_cm = reach.get_reach_cm(entry.motion, entry.age_ms) + displacement_cm;
  return {.confirmed_offset_s = static_cast<std::int32_t>(
              round_down_to_seconds(time_ms - entry.age_ms + confirmation_tolerance_ms)),
          .position = confirmed_position,
          // The radius of a baseline protocol need not grow.
          .radius_cm = entry.radius_cm - (growth_cm < entry.radius_cm ? growth_cm : 0),
          // The displacement grows until the next report. A factor of 1.5 bounds the sample count.
          .margin_m = (displacement_cm * 3 / 2 + 99) / 100,
          .motion = entry.motion,
          .status = entry.status};
}

/// Compares at the age of `entry`, since its radius keeps growing until the second of its sample.
bool covers_radius(const Sample& sample, const MapEntry& entry, const ReachModel& reach) {
  return entry.status == EntryStatus::unknown ||
         sample.radius_cm + sample.margin_m * 100 +
                 reach.get_reach_cm(entry.motion, entry.age_ms) >=
             entry.radius_cm;
}

/// A notice whose sender has never known the time has the least one, which is 1.
IncidentTimeS get_flag_time_s(std::uint64_t version) {
  const IncidentTimeS time_s = core::Notice::get_version_time_s(version);
  return time_s > 1 ? time_s : 0;
}

}  // namespace

BatchBuilder::BatchBuilder(std::uint64_t boot_id, const Identity& identity,
                           const MotionLimits& motion)
    : boot_id_(boot_id),
      incident_start_unix_s_(identity.start_unix_s),
      motion_(motion),
      reach_(motion) {}

void BatchBuilder::restart_recording() {
  period_.reset();
  flags_.clear();
}

Batch BatchBuilder::build_batch(const Observation& observation, bool has_positions) {
  ++sequence_;
  std::vector<Event> events = update_period(observation, has_positions);
  uptime_ms_ = observation.uptime_ms;
  time_unix_ms_ = observation.time_unix_ms;
  offset_s_ = static_cast<std::int32_t>(std::max<std::int64_t>(
      offset_s_, round_up_to_seconds(time_unix_ms_) - period_->start_unix_s));
  add_flag_events(observation.entries, events);
  events.insert(events.end(), observation.events.begin(), observation.events.end());
  for (Event& event : events) {
    // An order's issuer is a number from a frame.
    if (event.radio >= observation.entries.size()) {
      event.radio.reset();
    }
    if (event.radio && observation.entries[*event.radio].status != EntryStatus::unknown) {
      const MapEntry& entry = observation.entries[*event.radio];
      event.position = {entry.estimate, entry.radius_cm, entry.age_ms};
    }
  }
  Batch batch{period_, sequence_, offset_s_, {}, std::move(events)};
  if (has_positions) {
    add_samples(observation, batch);
  }
  return batch;
}

std::vector<Event> BatchBuilder::update_period(const Observation& observation, bool has_positions) {
  const std::int64_t time_unix_s = round_up_to_seconds(observation.time_unix_ms);
  const std::int64_t interval_ms = observation.uptime_ms - uptime_ms_;
  const std::int64_t step_ms = observation.time_unix_ms - time_unix_ms_ - interval_ms;
  std::vector<Event> events;
  if (!period_) {
    events.push_back({event_kinds::recording_started});
  } else {
    if (interval_ms > max_view_interval_ms) {
      events.push_back({event_kinds::recording_resumed, std::nullopt,
                        fmt::format("nothing was recorded for {} s", interval_ms / 1000)});
    }
    // The writer moves the periods without GNSS time once it is known.
    const bool is_first_time = observation.has_gnss_time && !period_->has_gnss_time;
    if (std::abs(step_ms) > max_clock_correction_ms && !is_first_time) {
      events.push_back({event_kinds::clock_step, std::nullopt,
                        fmt::format("the clock moved by {:+.1f} s", step_ms / 1000.0)});
    }
    if (events.empty() && observation.has_gnss_time == period_->has_gnss_time &&
        has_positions == period_->has_positions && observation.context == period_->context &&
        time_unix_s - period_->start_unix_s < max_period_duration_s) {
      return events;
    }
  }
  const Period period{time_unix_s, observation.has_gnss_time, events.empty(), has_positions,
                      motion_};
  if (period_ && *observation.context.roster != *period_->context.roster) {
    events.push_back({event_kinds::roster_changed});
  }
  period_ = std::make_shared<RecordedPeriod>(
      RecordedPeriod{period, boot_id_, observation.uptime_ms, sequence_, observation.context});
  offset_s_ = 0;
  samples_.assign(observation.entries.size(), {});
  return events;
}

void BatchBuilder::add_samples(const Observation& observation, Batch& batch) {
  const std::int64_t time_ms = observation.time_unix_ms - period_->start_unix_s * 1000;
  for (std::size_t subject = 0; subject < samples_.size(); ++subject) {
    const MapEntry& entry = observation.entries[subject];
    const auto confirmed = observation.confirmed_positions.find(subject);
    Sample sample = make_sample(
        entry,
        confirmed == observation.confirmed_positions.end() ? entry.estimate : confirmed->second,
        time_ms, reach_);
    sample.offset_s = batch.offset_s;
    Sample& previous = samples_[subject];
    const bool is_same_point = sample.position == previous.position &&
                               sample.motion == previous.motion && sample.status == previous.status;
    // A change of the clock's error bound can move one confirmation across a whole second.
    if (is_same_point && sample.confirmed_offset_s == previous.confirmed_offset_s + 1) {
      sample.confirmed_offset_s = previous.confirmed_offset_s;
    }
    if (!is_same_point || sample.confirmed_offset_s != previous.confirmed_offset_s ||
        !covers_radius(previous, entry, reach_)) {
      append_sample(static_cast<RadioId>(subject), previous, sample, batch.fragment);
      previous = sample;
    }
  }
}

std::string BatchBuilder::describe_flag_time(const MapEntry& entry) const {
  const IncidentTimeS time_s = get_flag_time_s(entry.flag_version);
  return time_s == 0 ? ""
                     : fmt::format("the sender's clock read {}",
                                   format_utc_time((incident_start_unix_s_ + time_s) * 1000));
}

void BatchBuilder::add_flag_events(std::span<const MapEntry> entries, std::vector<Event>& events) {
  const bool is_first_view = flags_.empty();
  flags_.resize(entries.size());
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const auto subject = static_cast<RadioId>(index);
    const MapEntry& entry = entries[index];
    const Flag previous = std::exchange(flags_[index], {entry.has_emergency, entry.flag_version});
    const IncidentTimeS previous_time_s = get_flag_time_s(previous.version);
    // The opposite request can fall between two views, or into a partition.
    const bool is_later = get_flag_time_s(entry.flag_version) > previous_time_s;
    if (entry.has_emergency && (!previous.is_raised || (is_later && previous_time_s > 0))) {
      events.push_back(
          {is_first_view ? event_kinds::emergency_active : event_kinds::emergency_raised, subject,
           describe_flag_time(entry)});
    } else if (!entry.has_emergency && previous.is_raised) {
      events.push_back({event_kinds::emergency_cleared, subject, describe_flag_time(entry)});
    } else if (!entry.has_emergency && is_later && !is_first_view) {
      events.push_back({event_kinds::emergency_cleared, subject,
                        describe_flag_time(entry) + "; this radio saw no raise before this clear"});
    }
  }
}

}  // namespace ridgeline::history
