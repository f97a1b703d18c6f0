#include "scoring/verdict.hpp"

#include <gmock/gmock.h>

#include <limits>

#include "scoring/scripted_incident.hpp"

namespace ridgeline {
namespace {

using testing::Contains;
using testing::Field;
using testing::HasSubstr;
using testing::Not;

/// Holds the report of a perfect run, which each test falsifies.
class VerdictTest : public testing::Test {
 protected:
  VerdictTest() {
    ScriptedIncident incident(3, 239);
    incident.run_until(240);
    report = incident.get_report();
  }

  /// Returns the headline after `edit_report` has changed a copy of `report`.
  [[nodiscard]] std::string get_headline(const std::function<void(Report&)>& edit_report) const {
    Report edited = report;
    edit_report(edited);
    return build_verdict(edited).headline;
  }

  Report report;
};

TEST_F(VerdictTest, PassesOnlyAMeasuredConnectedRunThatMeetsEveryTarget) {
  EXPECT_EQ(build_verdict(report).headline, "The mesh holds.");
  EXPECT_THAT(get_headline([](Report& run) { run.everyone.separated_people = {{}}; }),
              HasSubstr("has gaps"));
  EXPECT_THAT(get_headline([](Report& run) { run.everyone.flags = {{}}; }),
              HasSubstr("does not hold: the emergency of Radio 0 did not reach everyone"));
  EXPECT_THAT(get_headline([](Report& run) { run.scored_share = 0.4; }), HasSubstr("has gaps"));
  EXPECT_THAT(get_headline([](Report& run) { run.everyone.live_share = 0.89; }),
              HasSubstr("has gaps"));
  EXPECT_THAT(get_headline([](Report& run) { run.recovery.unrecovered_entry_count = 1; }),
              HasSubstr("has gaps"));
  EXPECT_THAT(get_headline([](Report& run) { run.contract.at(0).is_met = false; }),
              HasSubstr("misses targets"));
  EXPECT_THAT(get_headline([](Report& run) {
                run.accuracy.live_share = std::numeric_limits<double>::quiet_NaN();
              }),
              HasSubstr("cannot show"));
  EXPECT_THAT(get_headline([](Report& run) { run.is_fully_checked = false; }),
              HasSubstr("cannot show"));
  EXPECT_THAT(get_headline([](Report& run) { run.limit_faults.wrong_subject_count = 1; }),
              HasSubstr("wrong in other ways"));
}

TEST_F(VerdictTest, FailsForAViolationOfAnyCheck) {
  for (std::size_t index = 0; index < check_names.size(); ++index) {
    EXPECT_EQ(get_headline([&](Report& run) { run.violations.counts.at(index) = 1; }),
              "The mesh does not hold: it broke its promises.");
  }
}

TEST_F(VerdictTest, NamesTheLeastConnectedPeopleFirst) {
  report.radio_names = {"Lookout", "Medic", "Scout"};
  EXPECT_THAT(build_verdict(report).findings,
              Not(Contains(Field(&Finding::text, HasSubstr("Least connected")))));
  report.radios = {{0.25}, {0.5}, {0}};
  EXPECT_THAT(build_verdict(report).findings,
              Contains(Field(&Finding::text, "Least connected: Scout (0%), Lookout (50%).")));
}

TEST_F(VerdictTest, ListsTheWorstOfManyFlagsAndCountsTheRest) {
  report.everyone.flags.assign(30, {.reached_map_count = 2, .map_count = 2, .slow_map_count = 2});
  report.everyone.flags.push_back({.radio = 2});
  const Verdict verdict = build_verdict(report);
  EXPECT_THAT(verdict.headline, HasSubstr("Radio 2 did not reach everyone"));
  EXPECT_THAT(verdict.findings.at(10).text, HasSubstr("And 21 more emergency flags"));
}

TEST_F(VerdictTest, TerminalRoundsSharesDownAsThePageDoes) {
  report.channel_use = 0.0478;
  report.lowest_battery_share = 0.99999;
  EXPECT_THAT(format_summary(report),
              testing::ContainsRegex("channel use +4\\.7%.*lowest battery +99\\.9%"));
}

}  // namespace
}  // namespace ridgeline
