#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "scoring/scripted_incident.hpp"

namespace ridgeline {
namespace {

/// Radio 1 enters the zone at 300.5 s. The other radios pass it at a distance of 50 m.
ScoringSetup make_zone_setup() {
  ScoringSetup setup = make_scripted_setup(3, 600);
  setup.zones = {{"east", {{{{300.5, 50}, {900, 50}, {900, 150}, {300.5, 150}, {300.5, 50}}}}}};
  return setup;
}

/// Radio 0 shows radio 1 as stale at its fix of 200 s, with a radius that does not grow.
void freeze_entry(ScriptedIncident& incident, IncidentTimeS end_s) {
  incident.run_editing_pair(
      end_s, [&](MapEntry& entry) { entry = incident.make_entry(1, 200, EntryStatus::stale); });
}

TEST(ZoneCheckerTest, CorrectMapsHaveAllThreeRelationsAndNoViolation) {
  ScriptedIncident incident(make_zone_setup());
  incident.run_until(400);
  const Report report = incident.get_report();
  EXPECT_EQ(get_violation_counts(report), ViolationCounts{});
  const ZoneTally& zone = report.zones.at(0);
  EXPECT_GT(zone.inside_count, 200);
  EXPECT_GT(zone.possibly_inside_count, 100);
  EXPECT_EQ(zone.inside_count + zone.possibly_inside_count + zone.outside_count, 400 * 3 * 3);
}

TEST(ZoneCheckerTest, StaleRadiusThatDoesNotGrowFailsTheRun) {
  ScriptedIncident incident(make_zone_setup());
  incident.run_until(205);
  freeze_entry(incident, 301);
  EXPECT_EQ(incident.get_report().violations.get_count(Check::zone), 0);
  freeze_entry(incident, 310);
  const Report report = incident.get_report();
  EXPECT_GE(report.violations.get_count(Check::zone), 9);
  EXPECT_EQ(report.violations.get_failure_count(), report.violations.get_count(Check::zone));
  EXPECT_EQ(convert_report_to_json(report)["zones"]["wrong_count"],
            report.violations.get_count(Check::zone));
  EXPECT_THAT(
      format_summary(report),
      testing::HasSubstr("time_s=301.000 observer=0 subject=1: zone=east: certainly outside"));
}

TEST(ZoneCheckerTest, CertaintyThatIsRightAtFirstButLastsTooLongFailsTheRun) {
  ScoringSetup setup = make_zone_setup();
  setup.motion = {.foot_speed_mps = 0.5, .vehicle_speed_mps = 0.5};
  ScriptedIncident incident(setup);
  incident.run_until(310);
  EXPECT_EQ(get_violation_counts(incident.get_report()), (ViolationCounts{{"zone", 9}}));
}

TEST(ZoneCheckerTest, BrokenLimitExcusesOnlyItsOwnSubject) {
  for (const RadioId faulty_radio : {1, 2}) {
    ScriptedIncident incident(make_zone_setup());
    incident.run_until(205);
    incident.apply_event(faulty_radio, RadioEvent::limit_fault_begin);
    freeze_entry(incident, 310);
    EXPECT_EQ(incident.get_report().violations.get_count(Check::zone) == 0, faulty_radio == 1);
  }
}

}  // namespace
}  // namespace ridgeline
