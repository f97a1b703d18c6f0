#include <gtest/gtest.h>

#include "protocol/platform/hash.hpp"
#include "scoring/scripted_incident.hpp"

namespace ridgeline {
namespace {

constexpr RadioId radio_count = 70;

/// Gives groups of observers the same wrong, old or missing entry, for one second or for minutes.
void falsify_entry(const ScriptedIncident& incident, RadioId observer, RadioId subject,
                   MapEntry& entry) {
  const IncidentTimeS time_s = incident.get_time_s();
  const IncidentTimeS period_s = std::array{1, 7, 140}.at(subject % 3);
  // The groups change at different times, so equal entries meet different histories.
  const IncidentTimeS start_s = (time_s + observer % 3 * period_s / 2) / period_s * period_s;
  const std::uint64_t choice =
      core::mix_bits((start_s * radio_count + subject) * 2 + observer % 2) % 12;
  const IncidentTimeS old_fix_s = std::max(0, start_s - period_s) / 10 * 10;
  if (choice == 0) {
    entry = {};
  } else if (choice <= 3) {
    entry = incident.make_entry(subject, old_fix_s, static_cast<EntryStatus>(choice));
  } else if (choice == 4) {
    entry.radius_cm = 100;
  } else if (choice == 5) {
    entry.has_emergency = true;
  }
}

Report score_falsified_views(std::int64_t view_offset_us) {
  ScriptedIncident incident(radio_count, 300);
  incident.view_offset_us = view_offset_us;
  incident.has_link = [&](RadioId first, RadioId second) {
    return incident.get_time_s() != 170 || (first < 60) == (second < 60);
  };
  const auto edit_entry = [&](RadioId observer, RadioId subject, MapEntry& entry) {
    falsify_entry(incident, observer, subject, entry);
    // This covers `view_offset_us`.
    entry.age_ms += 1;
  };
  incident.run_until(150, edit_entry);
  incident.restart_radio(5);
  incident.restart_radio(66, true);
  incident.run_until(300, edit_entry);
  return incident.get_report();
}

TEST(SteadyEntriesTest, ResultEqualsThatOfTheFullChecks) {
  const Report actual = score_falsified_views(0);
  // A view between two seconds takes the full checks for every entry.
  const Report expected = score_falsified_views(1);
  ViolationCounts counts = get_violation_counts(expected);
  EXPECT_EQ(get_violation_counts(actual), counts);
  for (const char* check : {"radius", "ordering", "staleness", "rebuild", "emergency"}) {
    EXPECT_GT(counts[check], 0) << check;
  }
  EXPECT_EQ(actual.scored_entry_count, expected.scored_entry_count);
  EXPECT_GT(expected.recovery.unrecovered_entry_count, 0);
  EXPECT_EQ(convert_report_to_json(actual).at("recovery").dump(),
            convert_report_to_json(expected).at("recovery").dump());
  for (RadioId radio = 0; radio < radio_count; ++radio) {
    EXPECT_EQ(actual.radios[radio].subject_live_share, expected.radios[radio].subject_live_share);
    EXPECT_EQ(actual.radios[radio].observer_live_share, expected.radios[radio].observer_live_share);
  }
}

}  // namespace
}  // namespace ridgeline
