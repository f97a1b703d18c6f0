#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/run_history.hpp"
#include "medium/fault_tracker.hpp"
#include "scoring/scorer.hpp"

namespace ridgeline {

/// Gives a scorer the recorded views, or their summaries where the views are on another host.
class ViewReplay {
 public:
  /// With `measured_host`, only the views in that host's view files are checked. All references
  /// must outlive this object.
  ViewReplay(const Deployment& deployment, const RunHistory& history, const ScoringSetup& setup,
             Scorer& scorer, std::optional<HostIndex> measured_host);

  /// Step 3 of `Scorer`. Returns the observers that have a view of this second.
  RadioSet check_views(IncidentTimeS time_s, const FaultTracker& faults);
  /// Call after `Scorer::end_second`.
  void end_second(IncidentTimeS time_s);

  /// Returns the results of `measured_host`, one for each minute with views.
  std::vector<AccuracyResult> take_results() { return std::move(results_); }
  /// Returns, by host, the number of summaries that no `AccuracyResult` has covered.
  [[nodiscard]] std::vector<std::uint64_t> count_unmeasured_views() const;

 private:
  struct SecondDigest {
    std::uint64_t digest = 0;
    std::uint64_t view_count = 0;
  };

  void add_matching_results(IncidentTimeS time_s);

  const Deployment& deployment_;
  const RunHistory& history_;
  const ScoringSetup& setup_;
  Scorer& scorer_;
  std::optional<HostIndex> measured_host_;
  /// The recorded observers of which no summary has been checked.
  std::set<RadioId> complete_recorded_observers_;
  /// By host and second: the views that await an `AccuracyResult`.
  std::vector<std::map<IncidentTimeS, SecondDigest>> pending_seconds_;
  std::vector<AccuracyResult> results_;
};

}  // namespace ridgeline
