#include "protocol/state/silence_tracker.hpp"

#include <algorithm>

namespace ridgeline::core {

bool has_long_silence(const Schedule& schedule, Cycle cycle, const Subject& subject) {
  const IncidentTimeS last_report_s = std::max(subject.track.confirmed_time_s, subject.log_time_s);
  const IncidentTimeS min_silence_s =
      std::max<IncidentTimeS>(stale_age_ms / 1000, request_depth * schedule.get_round_s());
  return last_report_s == no_time ||
         schedule.get_report_time_s(cycle) - last_report_s >= min_silence_s;
}

}  // namespace ridgeline::core
