#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "scoring/connectivity.hpp"
#include "scoring/inputs.hpp"
#include "scoring/subject_log.hpp"

namespace ridgeline {

inline constexpr IncidentTimeS no_time_s = std::numeric_limits<IncidentTimeS>::min();
/// The contract's limit. It is restated here so that the protocol's constant cannot relax it.
inline constexpr std::uint32_t live_age_limit_ms = 60'000;

/// A radio's true state, from its events and samples.
struct TrueRadioState {
  bool is_running = false;
  bool is_paused = false;
  bool is_in_outage = false;
  bool has_limit_fault = false;
  bool has_raised_emergency = false;
  std::int64_t boot_us = 0;
  /// The last boot, resume or end of a GNSS outage.
  std::int64_t active_since_us = 0;
  std::int64_t limit_fault_end_us = std::numeric_limits<std::int64_t>::min();
  /// The first sample since the boot.
  std::optional<IncidentTimeS> first_sample_s;
  IncidentTimeS last_sample_s = 0;
  /// The start of the last battery change while that lasts, and then its end.
  std::optional<IncidentTimeS> battery_change_s;

  [[nodiscard]] bool is_executing() const { return is_running && !is_paused; }
  /// Returns true if the radio was running, unpaused and outside an outage since `time_us`.
  [[nodiscard]] bool is_active_since(std::int64_t time_us) const {
    return is_running && !is_paused && !is_in_outage && active_since_us <= time_us;
  }
};

/// The authentic live entry for one fix in the current second.
struct ExpectedEntry {
  IncidentTimeS fix_time_s = no_time_s;
  Position fix_position;
  Position estimate;
  IncidentTimeS estimate_time_s = 0;
  /// `no_time_s` if the subject has no such fix.
  IncidentTimeS confirmed_time_s = no_time_s;
  std::uint32_t error_cm = 0;

  [[nodiscard]] bool matches_entry(const MapEntry& entry) const {
    return confirmed_time_s != no_time_s && entry.status == EntryStatus::live &&
           entry.fix_time_s == fix_time_s && entry.fix_position == fix_position &&
           entry.estimate == estimate && entry.estimate_time_s == estimate_time_s;
  }
};

/// Returns the distance from `estimate` to `truth`, rounded up.
std::uint32_t get_error_cm(Position estimate, TruePosition truth);

/// Everything that is true, as opposed to shown. It is read-only while views are checked.
struct World {
  explicit World(ScoringSetup scoring_setup);

  void apply_event(std::int64_t event_time_us, RadioId radio, RadioEvent event);
  void add_sample(RadioId radio, IncidentTimeS sample_time_s, Position position);
  /// Returns the cause if the radio's samples do not support `report`.
  std::optional<std::string> add_report(RadioId radio, const LoggedReport& report);
  void begin_second(GroundTruth truth);

  [[nodiscard]] RadioId get_radio_count() const { return static_cast<RadioId>(setup.radio_count); }
  [[nodiscard]] std::int64_t get_time_us() const { return time_s * microseconds_per_second; }
  /// Returns the radio's budget for its present battery.
  [[nodiscard]] Budget get_battery_budget(RadioId radio) const;
  /// Returns for how long that battery has been in use at `now_s`.
  [[nodiscard]] IncidentTimeS get_shift_time_s(RadioId radio, IncidentTimeS now_s) const {
    return now_s - statuses[radio].battery_change_s.value_or(0);
  }
  [[nodiscard]] bool is_settled(RadioId radio) const;
  /// Returns true if each radio is a scored subject of the other.
  [[nodiscard]] bool are_scored_both_ways(RadioId first, RadioId second) const {
    return test_bit(connectivity.get_scored_subjects(first), second) &&
           test_bit(connectivity.get_scored_subjects(second), first);
  }
  /// Returns true once the `rebuild` promise applies to `observer`.
  [[nodiscard]] bool is_rebuild_due(RadioId observer) const;
  /// Returns the radios that had a scored link to `observer` since its boot, or since then for any
  /// 60 s on end while both had GNSS time.
  [[nodiscard]] std::vector<RadioId> get_connected_neighbors(RadioId observer) const;

  ScoringSetup setup;
  std::vector<TrueRadioState> statuses;
  std::vector<SubjectLog> logs;
  /// Copied from `logs`, so that the serial `begin_second` reads contiguous memory.
  std::vector<NewestReports> newest_reports;
  /// The boots of all radios, in ascending order.
  std::vector<std::int64_t> boot_times_us;
  Connectivity connectivity;
  /// For each restarted radio, the neighbors that have had a scored link for 60 s since its boot.
  std::vector<RadioSet> lasting_neighbors;

  IncidentTimeS time_s = 0;
  std::vector<TruePosition> positions;
  std::vector<std::uint8_t> is_aboard;
  /// For each subject, its two newest fixes. Nearly all entries equal one of them, which spares
  /// the log search, the prediction and the distance.
  std::vector<std::array<ExpectedEntry, 2>> expected_entries;
};

}  // namespace ridgeline
