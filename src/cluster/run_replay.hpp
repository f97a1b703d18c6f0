#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "cluster/host_outages.hpp"
#include "cluster/run_history.hpp"
#include "scoring/report.hpp"

namespace ridgeline {

struct ReplayResult {
  Report report;
  /// In the order of their beginnings.
  std::vector<HostOutage> outages;
  /// Seconds in which a radio should have been running, but served no view.
  std::uint64_t missing_view_count = 0;
  IncidentTimeS longest_view_gap_s = 0;
  /// By host: views that are checked, but not in the percentiles of error, radius and age.
  std::vector<std::uint64_t> unmeasured_view_counts;
  /// The result of `list_missing_records`.
  std::vector<std::string> missing_records;
};

/// Scores the recorded views of all hosts, up to `history.last_time_s`. An outage changes only
/// which pairs are scored for accuracy and `rebuild`; every recorded view is checked in full.
ReplayResult replay_run(const Scenario& scenario, const Deployment& deployment,
                        const RunHistory& history, ScoringSetup setup);

/// Measures the view files of this host, which `history` must include, for the other hosts'
/// `replay_run`.
std::vector<AccuracyResult> measure_own_views(const Scenario& scenario,
                                              const Deployment& deployment,
                                              const RunHistory& history, ScoringSetup setup);

}  // namespace ridgeline
