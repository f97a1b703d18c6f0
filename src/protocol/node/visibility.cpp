#include "protocol/node/visibility.hpp"

namespace ridgeline::core {
namespace {

constexpr IncidentTimeS sample_timeout_s = 5;
constexpr std::int64_t neighbor_timeout_us = std::int64_t{stale_age_ms} * 1000;

}  // namespace

VisibilityFault find_visibility_fault(const RadioState& state, const Observation& observation,
                                      LocalTimeUs now_us) {
  const GnssClock& clock = state.clock;
  const LocalTimeUs recent_us = now_us - sample_timeout_s * microseconds_per_second;
  if (!clock.has_input_since(recent_us)) {
    return VisibilityFault::no_gnss;
  }
  if (!clock.has_update_since(recent_us) || clock.is_contradicted()) {
    return VisibilityFault::gnss_time_refused;
  }
  const IncidentTimeUs time_us = clock.get_time_us(now_us);
  if (observation.time_s == no_time ||
      time_us / microseconds_per_second - observation.time_s > sample_timeout_s ||
      !state.context.model.find_gnss_level(observation.accuracy_cm)) {
    return VisibilityFault::gnss_position_refused;
  }
  if (!clock.has_frame_since(now_us - neighbor_timeout_us)) {
    return VisibilityFault::no_neighbors;
  }
  if (clock.may_repeat_time()) {
    return VisibilityFault::clock_uncertain;
  }
  // A receiver with a long output interval may have no sample that is recent enough for a report.
  const IncidentTimeS report_time_s =
      state.table[state.context.get_own_id()].track.confirmed_time_s;
  const bool is_report_live =
      report_time_s != no_time && time_us / 1000 - report_time_s * 1000LL < stale_age_ms;
  // The own track also has the reports that missed their slot or lacked airtime.
  const bool has_sent_report = state.link.has_sent_report_since(now_us - neighbor_timeout_us);
  return is_report_live && has_sent_report ? VisibilityFault::none : VisibilityFault::no_report;
}

}  // namespace ridgeline::core
