#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "cluster/run_history.hpp"
#include "cluster/view_codec.hpp"
#include "medium/fault_tracker.hpp"
#include "scoring/view_checker.hpp"

namespace ridgeline {

/// Checks this host's views during the run, against the reports that have reached it so far. A
/// missing report cannot cause a wrong result: the entry then stays complete in the summary, and
/// is checked again with all records.
class ViewVerifier {
 public:
  /// `scenario` must outlive this object.
  ViewVerifier(const Scenario& scenario, const ScoringSetup& setup,
               std::filesystem::path record_directory);

  /// Returns for each view the subjects whose entries its summary must hold in full: those that
  /// fail a check, and those that have ever had a flag, since the checks of flags need their ages.
  std::vector<RadioSet> select_complete_subjects(IncidentTimeS time_s,
                                                 std::span<const ServedView> views);

 private:
  void read_new_records();
  void add_record(const Record& record);
  void add_flagged_subject(RadioId subject);

  const Scenario& scenario_;
  std::filesystem::path record_directory_;
  std::map<std::filesystem::path, std::int64_t> file_offsets_;
  std::set<ReportKey> report_keys_;
  FaultTracker faults_;
  World world_;
  EntryCaches caches_;
  RadioSet flagged_subjects_;
  /// From this time on, true positions depend on the `busiest` selections of other hosts.
  TrueTimeUs unknown_positions_us_ = end_of_time_us;
};

}  // namespace ridgeline
