#include <gtest/gtest.h>

#include "scoring/scripted_incident.hpp"

namespace ridgeline {
namespace {

/// Radio 1 dies at 205 s, with its final fix from 200 s. It counts as silent from 260 s.
class FinalPositionCheckerTest : public testing::Test {
 protected:
  /// Observer 0 shows `entry_time_s`, or no position. Returns the number of outdated entries.
  std::uint64_t show_fix_until(IncidentTimeS end_s, std::optional<IncidentTimeS> entry_time_s) {
    const auto edit_entry = [&](MapEntry& entry) {
      if (!entry_time_s) {
        entry = {};
      } else if (entry.fix_time_s > *entry_time_s) {
        entry = incident.make_entry(1, *entry_time_s, EntryStatus::stale);
      }
    };
    if (incident.get_time_s() == 0) {
      incident.run_editing_pair(205, edit_entry);
      incident.apply_event(1, RadioEvent::crash);
    }
    incident.run_editing_pair(end_s, edit_entry);
    return incident.get_report().recovery.outdated.count;
  }

  ScriptedIncident incident{3, 900};
};

TEST_F(FinalPositionCheckerTest, FinalPositionIsNotOutdated) {
  EXPECT_EQ(show_fix_until(600, 200), 0);
}

TEST_F(FinalPositionCheckerTest, OlderPositionCountsOnceAfter120Seconds) {
  EXPECT_EQ(show_fix_until(380, 190), 0);
  EXPECT_EQ(show_fix_until(381, 190), 1);
  EXPECT_EQ(show_fix_until(600, 190), 1);
}

TEST_F(FinalPositionCheckerTest, MissingPositionCounts) {
  EXPECT_EQ(show_fix_until(381, std::nullopt), 1);
}

TEST_F(FinalPositionCheckerTest, PositionThatVanishedInARestartIsNotCountedTwice) {
  show_fix_until(210, 200);
  incident.restart_radio(0);
  EXPECT_EQ(show_fix_until(600, std::nullopt), 0);
  EXPECT_EQ(get_violation_counts(incident.get_report()), (ViolationCounts{{"vanished", 1}}));
}

TEST_F(FinalPositionCheckerTest, TimeRunsFromTheStartOfTheLink) {
  incident.has_link = [](RadioId first, RadioId second) { return first != 0 && second != 0; };
  EXPECT_EQ(show_fix_until(500, 190), 0);
  incident.has_link = [](RadioId, RadioId) { return true; };
  EXPECT_EQ(show_fix_until(620, 190), 0);
  EXPECT_EQ(show_fix_until(621, 190), 1);
}

TEST_F(FinalPositionCheckerTest, TimeRunsFromTheEndOfAGnssOutage) {
  show_fix_until(210, 190);
  incident.apply_event(0, RadioEvent::gnss_outage_begin);
  EXPECT_EQ(show_fix_until(500, 190), 0);
  incident.apply_event(0, RadioEvent::gnss_outage_end);
  EXPECT_EQ(show_fix_until(620, 190), 0);
  EXPECT_EQ(show_fix_until(621, 190), 1);
}

}  // namespace
}  // namespace ridgeline
