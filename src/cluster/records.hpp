#pragma once

#include <cstdint>
#include <tuple>
#include <variant>
#include <vector>

#include "cluster/child_process.hpp"
#include "cluster/compression.hpp"
#include "cluster/medium_counters.hpp"
#include "cluster/time_sync.hpp"
#include "link/messages.hpp"
#include "medium/time.hpp"
#include "scoring/inputs.hpp"

/// What a medium reports to its launcher, and what the launcher stores for scoring.
/// All times are scenario times.
namespace ridgeline {

/// The host has a timebase: at the start, after a restart, or after `ClockDisagreement`.
struct HostJoin {
  TrueTimeUs time_us = 0;
  std::uint64_t deployment_digest = 0;
  HostIndex host_index = 0;
  Timebase timebase;
  /// The UDP port on 127.0.0.1 for this host's radios.
  std::uint16_t radio_port = 0;

  auto get_fields() {
    return std::tie(time_us, deployment_digest, host_index, timebase.incident_start_unix_s,
                    timebase.origin_us, radio_port);
  }
};

/// The host gave up its timebase because the other hosts outvoted it.
struct ClockDisagreement {
  static auto get_fields() { return std::tie(); }
};

/// The scenario is over on this host.
struct RunEnd {
  static auto get_fields() { return std::tie(); }
};

/// True for the events that the launcher applies to a process or to its state directory.
constexpr bool is_process_event(RadioEvent event) {
  return event == RadioEvent::boot || event == RadioEvent::crash || event == RadioEvent::pause ||
         event == RadioEvent::resume || event == RadioEvent::storage_lost;
}

struct RadioChange {
  RadioId radio_id = 0;
  RadioEvent event = RadioEvent::boot;
  /// For `storage_lost`: the index of the crash in `Scenario::faults`.
  std::uint32_t fault_index = 0;
  auto get_fields() { return std::tie(radio_id, event, fault_index); }
};

/// From the medium, changes that are due. In a record file, changes that have been applied.
struct RadioChanges {
  TrueTimeUs time_us = 0;
  std::vector<RadioChange> changes;
  auto get_fields() { return std::tie(time_us, changes); }
};

/// This host's radios among those that a `busiest` fault selected.
struct FaultSelection {
  std::uint32_t fault_index = 0;
  std::vector<RadioId> radio_ids;
  auto get_fields() { return std::tie(fault_index, radio_ids); }
};

/// A crash with `old` storage will restore the present content of these radios' storage.
struct StorageSnapshotRequest {
  std::uint32_t fault_index = 0;
  std::vector<RadioId> radio_ids;
  auto get_fields() { return std::tie(fault_index, radio_ids); }
};

/// A frame that went on air at this host.
struct FrameRecord {
  SentFrame frame;
  auto get_fields() {
    return std::tie(frame.radio, frame.start_us, frame.payload_bytes, frame.power_dbm,
                    frame.is_relayed, frame.purpose_bytes);
  }
};

struct RadioSecond {
  RadioId radio_id = 0;
  /// 0 unless the radio runs, is not paused and has announced itself since its boot.
  std::uint16_t http_port = 0;
  bool has_gnss_sample = false;
  double battery_share = 1;
  auto get_fields() { return std::tie(radio_id, http_port, has_gnss_sample, battery_share); }
};

/// One per whole second. A second without one is evidence that the host did not run.
struct HostSecond {
  IncidentTimeS time_s = 0;
  /// The host clock at scenario time 0, as currently slewed.
  HostTimeUs origin_us = 0;
  /// Indexed by host. This host agrees with itself.
  std::vector<PeerState> peer_states;
  std::int64_t largest_clock_difference_us = 0;
  std::vector<RadioSecond> radios;
  /// Counts since the previous `HostSecond`.
  MediumCounters counters;

  auto get_fields() {
    return std::tie(time_s, origin_us, peer_states, largest_clock_difference_us, radios, counters);
  }
};

/// The views that this host's radios served during one second; see view_codec.hpp.
struct ViewBatch {
  IncidentTimeS time_s = 0;
  std::uint32_t view_count = 0;
  std::vector<std::uint8_t> compressed_views;
  /// False before record version 6.
  bool has_flag_versions = true;
  auto get_fields() { return std::tie(time_s, view_count, compressed_views, has_flag_versions); }
};

/// The summaries of views that stay in this host's view file; see summary_codec.hpp.
struct SummaryBatch {
  IncidentTimeS time_s = 0;
  std::uint32_t view_count = 0;
  CompressedFields states;
  std::uint32_t complete_entry_count = 0;
  /// One view, which lists the complete entries by subject and then by observer.
  ViewBatch complete_entries;

  auto get_fields() {
    return std::tie(time_s, view_count, states, complete_entry_count, complete_entries);
  }
};

struct MeasuredSecond {
  IncidentTimeS time_s = 0;
  /// Covers the times of the views, and the subjects that were scored in each.
  std::uint64_t digest = 0;
  auto get_fields() { return std::tie(time_s, digest); }
};

/// What one minute of a host's view files adds to their summaries; see accuracy_results.hpp.
struct AccuracyResult {
  HostIndex host_index = 0;
  /// In time order, and not empty.
  std::vector<MeasuredSecond> seconds;
  CompressedFields histograms;
  auto get_fields() { return std::tie(host_index, seconds, histograms); }
};

enum class ProcessRole : std::uint8_t { radio, medium, launcher };

/// Written when a process is ended, or is found to have ended by itself.
struct ProcessEnd {
  ProcessRole role = ProcessRole::radio;
  RadioId radio_id = 0;
  bool was_expected = true;
  ProcessUsage usage;

  auto get_fields() {
    return std::tie(role, radio_id, was_expected, usage.lifetime_us, usage.cpu_time_us,
                    usage.peak_resident_bytes);
  }
};

/// The fields of `Deployment` that `HostJoin` lacks. It precedes each join.
struct RunSettings {
  std::vector<char> protocol_name;
  std::uint64_t data_digest = 0;
  auto get_fields() { return std::tie(protocol_name, data_digest); }
};

/// Follows the `HostJoin` of a restart, so that a truncated earlier file is not taken for an
/// outage.
struct EarlierRecords {
  IncidentTimeS last_recorded_s = 0;
  auto get_fields() { return std::tie(last_recorded_s); }
};

/// Every host stores the log entries and each `FrameRecord` of every radio, so that the loss of a
/// host cannot remove the evidence for an entry that another host still shows.
using Record = std::variant<HostJoin, ClockDisagreement, RunEnd, RadioChanges, FaultSelection,
                            StorageSnapshotRequest, FrameRecord, ReportLogEntry, HostSecond,
                            ViewBatch, ProcessEnd, EmergencyLogEntry, RunSettings, EarlierRecords,
                            SummaryBatch, AccuracyResult>;

}  // namespace ridgeline
