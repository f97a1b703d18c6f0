#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/deployment.hpp"
#include "cluster/radio_checkpoint.hpp"
#include "cluster/records.hpp"

namespace ridgeline {

/// One host's time between a `HostJoin` and the loss of its processes or its timebase.
struct HostSession {
  TrueTimeUs join_us = 0;
  /// The seconds that have a `HostSecond` or a view.
  std::set<IncidentTimeS> active_seconds;
  std::vector<RadioChanges> radio_changes;
  /// Set if a command began with this session: the last second in its work directory.
  std::optional<IncidentTimeS> last_stored_s;
  bool has_clock_disagreement = false;
  bool has_ended = false;
};

struct RecordLocation {
  std::size_t file_index = 0;
  std::int64_t offset = 0;
};

struct BatchLocations {
  std::vector<RecordLocation> locations;
  std::size_t view_count = 0;
};

struct SummarizedSecond {
  BatchLocations summaries;
  /// Empty until `add_view_files`.
  BatchLocations views;
};

struct HostHistory {
  /// In time order.
  std::vector<HostSession> sessions;
  std::map<IncidentTimeS, RecordLocation> seconds;
  std::map<IncidentTimeS, SummarizedSecond> summarized_seconds;
  /// The seconds in which a host recorded that this one agreed with its clock.
  std::set<IncidentTimeS> witnessed_seconds;
  /// The starts of its radios' frames in ascending order, whichever host has recorded them.
  std::vector<TrueTimeUs> frame_starts_us;
  /// The values of its `EarlierRecords`.
  std::set<IncidentTimeS> expected_seconds;
  RadioCheckpoints checkpoints;
  bool has_ended = false;
};

/// The records of all hosts. The large ones stay in their files.
struct RunHistory {
  std::vector<std::filesystem::path> files;
  /// Empty if no host has joined.
  std::optional<std::int64_t> incident_start_unix_s;
  /// Empty for records before version 5.
  std::string protocol_name;
  std::vector<HostHistory> hosts;
  /// The views that have no summary.
  std::multimap<IncidentTimeS, RecordLocation> view_batches;
  /// By their last second.
  std::multimap<IncidentTimeS, RecordLocation> accuracy_results;
  /// In the order of their starts, without duplicates.
  std::vector<SentFrame> frames;
  /// In the order of their confirmation times, without duplicates.
  std::vector<ReportLogEntry> reports;
  /// In time order, without duplicates.
  std::vector<EmergencyLogEntry> emergencies;
  FaultSelections fault_selections;
  std::vector<ProcessEnd> process_ends;
  MediumCounters counters;
  std::int64_t largest_clock_difference_us = 0;
  /// The newest second that any host recorded, or -1.
  IncidentTimeS last_time_s = -1;

  /// Throws `InputError` if the records state another protocol than `name`.
  void check_protocol(const std::string& name) const;
  /// Thread-safe.
  [[nodiscard]] Record read_record_at(const RecordLocation& location) const;
};

/// Identifies a report. Keys ascend with the confirmation time.
using ReportKey = std::array<std::int64_t, 8>;
ReportKey get_report_key(const ReportLogEntry& entry);

/// Reads each record file in `directory` except a torn last block. Throws `InputError` if the
/// files are corrupt, or belong to another scenario or host count, or to several runs.
RunHistory load_run_history(const std::filesystem::path& directory, const Deployment& deployment);
/// Adds the view files that are beside the record files. Throws `InputError` if one is corrupt.
void add_view_files(RunHistory& history);

}  // namespace ridgeline
