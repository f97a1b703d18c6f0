#pragma once

#include <cstdint>
#include <optional>

#include "protocol/tracking/sample_filter.hpp"

namespace ridgeline::core {

/// States that at `time_s` a subject has measured itself beyond the limits of its earlier reports,
/// and which wider limits cover it. It has no position and only widens a radius, so it may be lost,
/// repeated or replayed.
struct LimitAlert {
  IncidentTimeS time_s = no_time;
  RadioId subject = 0;
  /// `foot_motion` keeps the class of the report.
  MotionClass motion : 4 = foot_motion;
  /// Adds the excess of this GNSS level to the radius.
  std::uint8_t gnss_level : 4 = 0;
  friend bool operator==(const LimitAlert&, const LimitAlert&) = default;
};

/// Returns an alert that covers both, which must have the same subject.
LimitAlert join_alerts(const LimitAlert& first, const LimitAlert& second);

/// Returns a wider alert than `pending` if `track`, the radio's last report, and that alert do not
/// cover the sample of `time_s`, which `filter` has just checked.
std::optional<LimitAlert> find_limit_alert(const TrackModel& model, const Track& track,
                                           const LimitAlert& pending, const SampleFilter& filter,
                                           IncidentTimeS time_s);

/// Applies `alert` to an entry whose last confirmation precedes it.
void widen_entry(const TrackModel& model, const LimitAlert& alert, MapEntry& entry);

}  // namespace ridgeline::core
