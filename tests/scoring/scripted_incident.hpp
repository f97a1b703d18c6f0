#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "scoring/report.hpp"
#include "scoring/scorer.hpp"

namespace ridgeline {

using ViolationCounts = std::map<std::string, std::uint64_t>;

/// Returns the checks that fired, by name.
ViolationCounts get_violation_counts(const Report& report);

/// Returns the setup that a `ScriptedIncident` has by default.
ScoringSetup make_scripted_setup(std::uint32_t radio_count, double duration_s,
                                 const std::filesystem::path& record_directory = {});

/// Feeds a `Scorer` with a perfect protocol, whose inputs a test then falsifies.
///
/// Radio r walks east at 1 m/s from (0, 100 r). It logs a fix with an error of 3 m at each multiple
/// of 10 s, and every map shows that fix at once, with a radius of 20 m.
class ScriptedIncident {
 public:
  using EntryEditor = std::function<void(RadioId observer, RadioId subject, MapEntry& entry)>;

  explicit ScriptedIncident(RadioId radio_count, double duration_s = 600,
                            const std::filesystem::path& record_directory = {});
  explicit ScriptedIncident(const ScoringSetup& setup);

  /// Runs the seconds before `end_s`, and passes each entry through `edit_entry`.
  void run_until(IncidentTimeS end_s, const EntryEditor& edit_entry = {});
  /// Runs the seconds before `end_s`, and edits only what observer 0 shows of subject 1.
  void run_editing_pair(IncidentTimeS end_s, const std::function<void(MapEntry&)>& edit_entry);
  /// Records `event` at the next second to run.
  void apply_event(RadioId radio, RadioEvent event);
  void restart_radio(RadioId radio, bool is_storage_lost = false);

  /// Returns the correct entry for the fix of `subject` at `fix_time_s`.
  [[nodiscard]] MapEntry make_entry(RadioId subject, IncidentTimeS fix_time_s,
                                    EntryStatus status) const;
  [[nodiscard]] IncidentTimeS get_time_s() const { return time_s_; }
  [[nodiscard]] Scorer& get_scorer() { return scorer_; }
  [[nodiscard]] Report get_report() { return build_report(setup_, scorer_.get_tally()); }

  std::function<bool(RadioId, RadioId)> has_link = [](RadioId, RadioId) { return true; };
  std::vector<std::uint8_t> is_aboard;
  std::vector<double> battery_shares;
  /// Views are taken this long after each whole second.
  std::int64_t view_offset_us = 0;
  std::uint32_t thread_count = 1;

 private:
  void log_samples();
  void begin_second();
  void check_view(RadioId observer, const EntryEditor& edit_entry);

  RadioId radio_count_;
  ScoringSetup setup_;
  Scorer scorer_;
  IncidentTimeS time_s_ = 0;
  std::vector<bool> is_running_;
  std::vector<bool> has_gnss_;
  std::vector<IncidentTimeS> fix_times_s_;
};

}  // namespace ridgeline
