#include <gtest/gtest.h>

#include <set>

#include "scoring/scripted_incident.hpp"

namespace ridgeline {
namespace {

/// Radio 1 has raised its flag, and all three maps show it at 200 s.
class FlagCheckerTest : public testing::Test {
 protected:
  FlagCheckerTest() {
    incident.apply_event(1, RadioEvent::emergency_raise);
    show_flag_until(200, {0, 1, 2});
  }

  /// Returns the number of wrong flags so far.
  std::uint64_t show_flag_until(IncidentTimeS end_s, const std::set<RadioId>& observers) {
    incident.run_until(end_s, [&](RadioId observer, RadioId subject, MapEntry& entry) {
      entry.has_emergency = subject == 1 && observers.contains(observer);
    });
    return incident.get_report().violations.get_count(Check::emergency);
  }

  ScriptedIncident incident{3};
};

TEST_F(FlagCheckerTest, ClearIsLateAfter120Seconds) {
  incident.apply_event(1, RadioEvent::emergency_clear);
  EXPECT_EQ(show_flag_until(320, {0, 1, 2}), 0);
  EXPECT_EQ(show_flag_until(321, {0, 1, 2}), 2);
  EXPECT_EQ(show_flag_until(400, {0, 1, 2}), 2);
}

TEST_F(FlagCheckerTest, FlagThatReturnsAfterAnObserverRestartIsWrong) {
  incident.apply_event(1, RadioEvent::emergency_clear);
  EXPECT_EQ(show_flag_until(205, {}), 0);
  incident.restart_radio(0);
  incident.restart_radio(2, true);
  EXPECT_EQ(show_flag_until(210, {0, 2}), 1);
  EXPECT_EQ(show_flag_until(400, {}), 1);
}

TEST_F(FlagCheckerTest, DelayedRequestsInTheirOrderAreRight) {
  incident.apply_event(1, RadioEvent::gnss_outage_begin);
  incident.apply_event(1, RadioEvent::emergency_clear);
  incident.apply_event(1, RadioEvent::emergency_raise);
  show_flag_until(210, {1});
  EXPECT_EQ(show_flag_until(400, {0, 1, 2}), 0);
}

TEST_F(FlagCheckerTest, FlagThatReturnsAfterAStorageLossOfItsSubjectIsWrong) {
  incident.apply_event(1, RadioEvent::emergency_clear);
  EXPECT_EQ(show_flag_until(210, {}), 0);
  incident.restart_radio(1, true);
  EXPECT_EQ(show_flag_until(220, {0}), 1);
}

TEST_F(FlagCheckerTest, UndoneFlagOfADeadRadioIsWrong) {
  incident.apply_event(1, RadioEvent::crash);
  EXPECT_EQ(show_flag_until(201, {2}), 1);
}

TEST_F(FlagCheckerTest, RadioWithoutGnssHas120SecondsToShowADeadRadiosFlagOfItsNeighbor) {
  incident.apply_event(1, RadioEvent::crash);
  incident.apply_event(0, RadioEvent::gnss_outage_begin);
  incident.restart_radio(0, true);
  incident.has_link = [](RadioId, RadioId) { return false; };
  EXPECT_EQ(show_flag_until(400, {2}), 0);
  incident.has_link = [](RadioId, RadioId) { return true; };
  EXPECT_EQ(show_flag_until(520, {2}), 0);
  EXPECT_EQ(show_flag_until(521, {2}), 1);
}

}  // namespace
}  // namespace ridgeline
