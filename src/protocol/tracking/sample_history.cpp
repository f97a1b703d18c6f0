#include "protocol/tracking/sample_history.hpp"

namespace ridgeline::core {

void SampleHistory::add_observation(const Observation& observation) {
  observations_[static_cast<std::size_t>(observation.time_s) % observations_.size()] = observation;
}

Observation SampleHistory::find_observation(IncidentTimeS report_time_s) const {
  // A report time after a refused sample would postpone a backward step of the clock.
  const IncidentTimeS max_lag_s = is_time_refused_ ? 0 : max_lag_s_;
  Observation newest;
  for (const Observation& observation : observations_) {
    if (observation.time_s > newest.time_s && observation.time_s <= report_time_s) {
      newest = observation;
    }
  }
  if (newest.time_s == no_time || report_time_s - newest.time_s > max_lag_s) {
    return {};
  }
  newest.lag_s = static_cast<std::uint8_t>(report_time_s - newest.time_s);
  newest.time_s = report_time_s;
  return newest;
}

}  // namespace ridgeline::core
