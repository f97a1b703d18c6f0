#include "protocol/state/silence_tracker.hpp"

#include <algorithm>

#include "protocol/platform/budget_guard.hpp"

namespace ridgeline::core {

bool has_long_silence(const Schedule& schedule, Cycle cycle, const Subject& subject) {
  const IncidentTimeS last_report_s = std::max(subject.track.confirmed_time_s, subject.log_time_s);
  const IncidentTimeS min_silence_s =
      std::max<IncidentTimeS>(stale_age_ms / 1000, request_depth * schedule.get_round_s());
  return last_report_s == no_time ||
         schedule.get_report_time_s(cycle) - last_report_s >= min_silence_s;
}

int get_comparison_interval_cycles(const Context& context, int subject_count) {
  // With scarce airtime, a query suspends forwarding at both ends, which silences more subjects.
  constexpr int scarce_interval_cycles = 120;
  return std::max(subject_count,
                  has_scarce_airtime(context.provisioning) ? scarce_interval_cycles : 1);
}

}  // namespace ridgeline::core
