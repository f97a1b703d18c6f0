#pragma once

#include <array>

#include "protocol/tracking/sample_filter.hpp"

namespace ridgeline::core {

/// The recent samples that may still become a report. A receiver may skip the second of a report,
/// or deliver it after the report's slot.
class SampleHistory {
 public:
  /// Keeps the newest sample up to each multiple of `period_s`, which must divide all report times.
  explicit SampleHistory(IncidentTimeS period_s) : period_s_(period_s) {}

  void add_observation(const Observation& observation);
  void clear() { observations_ = {}; }
  /// Returns the newest sample from `max_lag_s` before `report_time_s` up to that time, with
  /// `time_s` set to `report_time_s`. Without one, `time_s` is `no_time`.
  [[nodiscard]] Observation find_observation(IncidentTimeS report_time_s,
                                             IncidentTimeS max_lag_s) const;

 private:
  IncidentTimeS period_s_;
  /// Later samples can precede a report's slot by a few periods.
  std::array<Observation, max_sample_lag_s + 4> observations_;
};

}  // namespace ridgeline::core
