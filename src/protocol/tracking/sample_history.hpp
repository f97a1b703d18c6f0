#pragma once

#include <algorithm>
#include <array>

#include "protocol/tracking/sample_filter.hpp"

namespace ridgeline::core {

/// The recent samples that may still become a report. A receiver may skip the second of a report,
/// or deliver it after the report's slot.
class SampleHistory {
 public:
  explicit SampleHistory(IncidentTimeS round_s)
      : max_lag_s_(std::min<IncidentTimeS>(max_sample_lag_s, round_s - 1)) {}

  void add_observation(const Observation& observation);
  /// States whether the clock has refused the time of the last sample.
  void set_time_refused(bool is_refused) { is_time_refused_ = is_refused; }
  void clear() { observations_ = {}; }
  /// Returns the newest sample of the last seconds up to `report_time_s`, with `time_s` set to
  /// `report_time_s`. Without one, `time_s` is `no_time`.
  [[nodiscard]] Observation find_observation(IncidentTimeS report_time_s) const;

 private:
  IncidentTimeS max_lag_s_;
  bool is_time_refused_ = false;
  /// Later samples can precede a report's slot by a few seconds.
  std::array<Observation, max_sample_lag_s + 4> observations_;
};

}  // namespace ridgeline::core
