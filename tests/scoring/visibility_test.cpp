#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "scoring/scripted_incident.hpp"

namespace ridgeline {
namespace {

TEST(VisibilityTest, NamesACutOffPairAndOnlyTheFlagThatMissedSomeMaps) {
  ScriptedIncident incident(30);
  incident.has_link = [](RadioId first, RadioId second) { return (first < 2) == (second < 2); };
  incident.apply_event(1, RadioEvent::emergency_raise);
  incident.apply_event(5, RadioEvent::emergency_raise);
  incident.run_until(200, [&](RadioId observer, RadioId subject, MapEntry& entry) {
    const bool has_link = incident.has_link(observer, subject);
    entry = has_link ? entry : MapEntry{};
    entry.has_emergency = subject == 5 || (subject == 1 && has_link);
  });
  const Report report = incident.get_report();
  EXPECT_EQ(report.accuracy.live_share, 1);
  const auto everyone = convert_report_to_json(report).at("everyone");
  EXPECT_DOUBLE_EQ(everyone.at("live_share").get<double>(), (2.0 + 28 * 27) / (30 * 29));
  EXPECT_EQ(everyone.at("cut_off_people").size(), 2U);
  EXPECT_EQ(everyone.at("undelivered_flags").size(), 1U);
  EXPECT_THAT(
      format_summary(report),
      testing::ContainsRegex("emergency of Radio 1 at 0:00:00 reached 1 of 29.*Cut off: Radio 0 "
                             ".up to 1 min 20 s.*Everyone.*live 87.12%.*Promises"));
  EXPECT_DOUBLE_EQ(report.everyone.cut_off_people.at(0).live_share, 1.0 / 29);
}

/// Returns the report of a run in which the first `missing_map_count` of 20 other maps lack
/// radio 20.
Report score_partly_missing_person(RadioId missing_map_count) {
  ScriptedIncident incident(21);
  incident.run_until(200, [&](RadioId observer, RadioId subject, MapEntry& entry) {
    entry = subject == 20 && observer < missing_map_count ? MapEntry{} : entry;
  });
  return incident.get_report();
}

TEST(VisibilityTest, NamesAPersonWhoIsMissingFromMoreThanATenthOfTheMaps) {
  EXPECT_THAT(score_partly_missing_person(2).everyone.cut_off_people, testing::IsEmpty());
  EXPECT_THAT(score_partly_missing_person(3).everyone.cut_off_people,
              testing::ElementsAre(testing::Field(&CutOffPerson::radio, 20)));
  EXPECT_THAT(format_summary(score_partly_missing_person(8)),
              testing::HasSubstr("Cut off: Radio 20 (live 60.00% of the time).\n"));
}

TEST(VisibilityTest, MapsOfAnIslandDoNotCountAgainstTheOtherPeople) {
  ScriptedIncident incident(10);
  incident.has_link = [](RadioId first, RadioId second) { return (first < 3) == (second < 3); };
  incident.run_until(200, [&](RadioId observer, RadioId subject, MapEntry& entry) {
    entry = incident.has_link(observer, subject) ? entry : MapEntry{};
  });
  EXPECT_THAT(incident.get_report().everyone.cut_off_people,
              testing::AllOf(testing::SizeIs(3),
                             testing::Each(testing::Field(&CutOffPerson::radio, testing::Lt(3)))));
}

TEST(VisibilityTest, ACommandPostWithoutGnssIsTheOnlyOneCutOff) {
  ScoringSetup setup = make_scripted_setup(5, 600);
  setup.command_post = 0;
  ScriptedIncident incident(setup);
  incident.run_until(200, [](RadioId observer, RadioId subject, MapEntry& entry) {
    entry = observer == 0 || subject == 0 ? MapEntry{} : entry;
  });
  EXPECT_THAT(incident.get_report().everyone.cut_off_people,
              testing::ElementsAre(testing::Field(&CutOffPerson::radio, 0)));
}

TEST(VisibilityTest, FlagThatAMapKeptFromAnEarlierRaiseIsNotADelivery) {
  ScriptedIncident incident(3);
  const auto edit_entry = [&](RadioId observer, RadioId subject, MapEntry& entry) {
    const IncidentTimeS time_s = incident.get_time_s();
    if (observer == 0 && subject == 1 && time_s > 100) {
      entry = incident.make_entry(1, 100, EntryStatus::stale);
    }
    entry.has_emergency = subject == 1 && (observer == 0 || time_s < 200 || time_s >= 250);
  };
  incident.apply_event(1, RadioEvent::emergency_raise);
  incident.run_until(200, edit_entry);
  incident.apply_event(1, RadioEvent::emergency_clear);
  incident.run_until(250, edit_entry);
  incident.apply_event(1, RadioEvent::emergency_raise);
  incident.run_until(400, edit_entry);
  EXPECT_THAT(incident.get_report().everyone.undelivered_flags,
              testing::ElementsAre(testing::Field(&UndeliveredFlag::raised_s, 250)));
}

}  // namespace
}  // namespace ridgeline
