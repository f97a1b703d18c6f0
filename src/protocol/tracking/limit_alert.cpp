#include "protocol/tracking/limit_alert.hpp"

#include <algorithm>

#include "protocol/core.hpp"

namespace ridgeline::core {
namespace {

std::uint32_t get_excess_cm(const TrackModel& model, const LimitAlert& alert) {
  return model.get_accuracy_cm(alert.gnss_level) - model.get_accuracy_cm(0);
}

}  // namespace

LimitAlert join_alerts(const LimitAlert& first, const LimitAlert& second) {
  return {std::max(first.time_s, second.time_s), first.subject,
          std::max(first.motion, second.motion), std::max(first.gnss_level, second.gnss_level)};
}

std::optional<LimitAlert> find_limit_alert(const TrackModel& model, const Track& track,
                                           const LimitAlert& pending, const SampleFilter& filter,
                                           IncidentTimeS time_s) {
  const IncidentTimeS confirmed_s = track.confirmed_time_s - track.sample_lag_s;
  const std::int64_t age_ms = (time_s - confirmed_s) * 1000LL;
  if (track.confirmed_time_s == no_time || age_ms <= 0 || age_ms >= stale_age_ms) {
    return std::nullopt;
  }
  const MotionClass claimed_motion = std::max(track.motion, pending.motion);
  const auto get_reach_cm = [&](std::int64_t duration_ms) {
    return model.get_reach_model().get_reach_cm(model.get_motion_state(claimed_motion),
                                                static_cast<std::uint32_t>(duration_ms));
  };
  const std::uint32_t reach_cm = get_reach_cm(age_ms);
  const MotionClass motion = std::max(filter.get_least_motion(time_s), speed_limit_motion);
  LimitAlert alert = pending;
  alert.time_s = time_s;
  if (filter.get_least_speed_cmps() > get_reach_cm(age_ms + 1000) - reach_cm ||
      motion > std::max(claimed_motion, speed_limit_motion)) {
    alert.motion = std::max(motion, claimed_motion);
  }
  // A refused sample may be an outlier, so only its speed counts.
  if (const Observation& sample = filter.get_accepted(); sample.time_s == time_s) {
    const std::int64_t overshoot_cm =
        std::int64_t{
            get_distance_cm(predict_position(model.get_fix(track), confirmed_s), sample.position)} -
        reach_cm;
    if (overshoot_cm - sample.accuracy_cm >
        model.get_slack_cm(track) + get_excess_cm(model, pending)) {
      alert.motion = sample.motion == foot_motion ? alert.motion : std::max(motion, claimed_motion);
      alert.gnss_level =
          model.find_gnss_level(static_cast<std::uint32_t>(overshoot_cm + sample.accuracy_cm))
              .value_or(gnss_level_count - 1);
    }
  }
  const bool is_wider = alert.motion > claimed_motion || alert.gnss_level > pending.gnss_level;
  return is_wider ? std::optional(alert) : std::nullopt;
}

void widen_entry(const TrackModel& model, const LimitAlert& alert, MapEntry& entry) {
  entry.radius_cm += get_excess_cm(model, alert);
  const MotionState motion = model.get_motion_state(alert.motion);
  if (motion.speed_ceiling_cmps > entry.motion.speed_ceiling_cmps) {
    const ReachModel& reach = model.get_reach_model();
    entry.radius_cm +=
        reach.get_reach_cm(motion, entry.age_ms) - reach.get_reach_cm(entry.motion, entry.age_ms);
    entry.motion = motion;
  }
}

}  // namespace ridgeline::core
