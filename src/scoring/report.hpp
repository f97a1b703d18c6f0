#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "scoring/command_post_report.hpp"
#include "scoring/inputs.hpp"
#include "scoring/tally.hpp"

/// A figure without samples is NaN. A percentile may be infinite. Both are `null` in JSON.
namespace ridgeline {

struct Accuracy {
  double live_share = 0;
  double worst_subject_live_share = 0;
  double worst_observer_live_share = 0;
  double worst_minute_live_share = 0;
  double foot_error_p50_m = 0;
  double foot_error_p95_m = 0;
  double foot_radius_p50_m = 0;
  double foot_radius_p95_m = 0;
  double aboard_error_p95_m = 0;
  double aboard_radius_p95_m = 0;
  double age_p50_s = 0;
  double age_p95_s = 0;
  double age_p99_s = 0;
};

struct DurationSummary {
  std::uint64_t count = 0;
  /// Included in `count`, as infinite.
  std::uint64_t unfinished_count = 0;
  double p50_s = 0;
  double p99_s = 0;
  double worst_s = 0;
};

struct Recovery {
  /// For each observer, from its first GNSS sample until all scored subjects are live.
  DurationSummary cold_start;
  DurationSummary restart;
  /// For each observer, from the end of a partition until all scored subjects are live.
  DurationSummary partition_heal;
  /// For each scored entry that stopped being live, until it was live again or no longer scored.
  DurationSummary connected_stale;
  /// Scored entries, one per second, that had not been live for 120 s.
  std::uint64_t unrecovered_entry_count = 0;
  UnrecoveredEntries outdated;
};

struct LimitFaultSummary {
  std::uint64_t wrong_subject_count = 0;
  std::uint64_t wrong_entry_count = 0;
  double worst_excess_m = 0;
  /// Runs of consecutive seconds in which a subject was outside its radius on some map.
  DurationSummary wrong_duration;
};

/// Keys are `overhead` and `purpose_names`. The unit is bytes per radio per minute.
using BytesByPurpose = std::map<std::string, double>;

struct MinuteReport {
  double live_share = 0;
  double foot_error_p50_m = 0;
  double foot_error_p95_m = 0;
  double foot_radius_p50_m = 0;
  double foot_radius_p95_m = 0;
  double aboard_error_p95_m = 0;
  double aboard_radius_p95_m = 0;
  double bytes_per_radio_minute = 0;
  BytesByPurpose bytes_by_purpose;
  double channel_use = 0;
  double relay_count = 0;
  UnrecoveredEntries unrecovered;
  double lowest_battery_share = 0;
  /// As `Visibility::live_share`, and as the command post's total.
  double everyone_live_share = 0;
  double command_post_live_share = 0;
};

/// One row of the accuracy contract. Limits are inclusive.
struct ContractRow {
  std::string key;
  double value = 0;
  double limit = 0;
  bool is_minimum = false;
  /// True also if `value` is NaN, because no entry was scored in that class.
  bool is_met = false;
};

struct RadioReport {
  /// Scored entries of this subject, over all observers and seconds.
  double scored_share = 0;
  double subject_live_share = 0;
  double observer_live_share = 0;
  double bytes_per_minute = 0;
};

struct CutOffPerson {
  RadioId radio = 0;
  double live_share = 0;
  IncidentTimeS longest_cut_off_s = 0;
  /// True if the person is cut off at the end of the run.
  bool is_open = false;
};

/// Covers everyone on the roster, connected or not.
struct Visibility {
  double live_share = 0;
  /// In ascending order of `live_share`.
  std::vector<CutOffPerson> cut_off_people;
  /// Likewise. The verdict names these.
  std::vector<CutOffPerson> separated_people;
  std::vector<FlagReach> flags;
  std::vector<UndeliveredFlag> undelivered_flags;
  std::vector<LateFlag> late_flags;
  DurationSummary flag_latency;
};

struct OrderReport {
  OrderTally tally;
  /// Of the histograms in `tally`.
  DurationSummary delivery;
  DurationSummary receipt;
  DurationSummary acknowledgment;
};

struct Report {
  /// Returns the roster name, or `Radio N` if there is none.
  [[nodiscard]] std::string get_name(RadioId radio) const;

  std::vector<std::string> radio_names;
  Visibility everyone;
  std::vector<Blackout> blackouts;
  std::optional<CommandPostReport> command_post;
  std::vector<ZoneTally> zones;
  std::vector<OrderReport> orders;
  /// From a post's acknowledgment of an emergency until its sender shows that.
  DurationSummary command_acknowledgment;
  std::string protocol_name;
  std::uint64_t seed = 0;
  std::uint32_t radio_count = 0;
  double duration_s = 0;
  double bytes_per_radio_minute = 0;
  double busiest_radio_bytes_per_minute = 0;
  double relayed_bytes_per_radio_minute = 0;
  double lowest_battery_share = 0;
  double scored_share = 0;
  /// Sum of all time on air, divided by the duration. Spatial reuse can take it above 1.
  double channel_use = 0;
  /// The largest share of any 60 s window that one radio transmitted.
  double peak_airtime_share = 0;
  double mean_relay_count = 0;
  std::uint64_t frame_count = 0;
  std::uint64_t view_count = 0;
  std::uint64_t scored_entry_count = 0;
  /// The exit status is 1 if `violations.get_failure_count()` is not 0.
  ViolationLog violations;
  /// False if a cluster lacks too many views for the run to pass.
  bool is_fully_checked = true;
  std::uint64_t recovered_regressions = 0;
  Accuracy accuracy;
  std::vector<ContractRow> contract;
  BytesByPurpose bytes_by_purpose;
  std::map<std::string, std::uint64_t> dropped_frames;
  std::map<std::string, std::uint64_t> refusals;
  Recovery recovery;
  /// From raising a flag until it is on a map, for pairs that were scored meanwhile.
  DurationSummary emergency_latency;
  LimitFaultSummary limit_faults;
  std::vector<RadioReport> radios;
  std::vector<MinuteReport> minutes;
};

Report build_report(const ScoringSetup& setup, const Tally& tally);

/// Returns the document of docs/report-format.md. A host may add keys of its own.
nlohmann::ordered_json convert_report_to_json(const Report& report);

/// Returns the value of the key `command_post`.
nlohmann::ordered_json convert_command_post_to_json(const Report& report);

/// Returns the terminal summary, with the earliest violations. It ends with a newline.
std::string format_summary(const Report& report);

}  // namespace ridgeline
