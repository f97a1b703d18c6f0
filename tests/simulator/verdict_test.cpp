#include "scoring/verdict.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "baselines/registry.hpp"
#include "medium/test_scenario.hpp"
#include "simulator/simulation.hpp"

namespace ridgeline {
namespace {

using testing::AllOf;
using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

const std::vector<RadioId> all_radios = {0, 1, 2, 3, 4, 5, 6, 7};

/// Returns the level, the headline and each finding that lowers the verdict, one per line, for
/// eight radios in range of each other.
std::string judge_run(IncidentTimeS duration_s, std::vector<Fault> faults,
                      std::optional<RadioId> command_post = 0) {
  Scenario scenario = make_static_scenario(make_star_positions(7, 300), duration_s);
  scenario.roster.resize(all_radios.size());
  scenario.command_post = command_post;
  scenario.contract.max_bytes_per_radio_minute = 10'000;
  scenario.faults = std::move(faults);
  const Verdict verdict =
      build_verdict(run_simulation(scenario, Protocol(std::string(default_protocol_name))));
  std::string text = fmt::format(
      "{}: {}", verdict_level_names.at(static_cast<std::size_t>(verdict.level)), verdict.headline);
  for (const Finding& finding : verdict.findings) {
    text += finding.level == VerdictLevel::pass ? "" : "\n" + finding.text;
  }
  return text;
}

Fault make_partition(std::vector<RadioId> radios, double at_s, double duration_s = until_end_s) {
  return make_fault(FaultKind::partition, std::move(radios), at_s, duration_s);
}

Fault make_crash(std::vector<RadioId> radios, double at_s) {
  return make_fault(FaultKind::crash, std::move(radios), at_s, until_end_s);
}

Fault make_emergency(RadioId radio, double at_s) {
  return make_fault(FaultKind::emergency, {radio}, at_s, until_end_s);
}

TEST(Verdict, PassesAHealthyRunWithATimelyEmergencyAndAShortPauseOfThePost) {
  EXPECT_EQ(judge_run(900, {make_emergency(5, 300), make_fault(FaultKind::pause, {0}, 500, 5)}),
            "pass: The mesh holds.");
}

TEST(Verdict, FailsIfAllRadiosAreDeadAtTheEnd) {
  EXPECT_EQ(judge_run(3600, {make_crash(all_radios, 3490)}),
            "fail: The mesh does not hold: all radios were dead for the last 1 min 50 s.\n"
            "All radios were dead from 0:58:10 to the end (1 min 50 s).");
  EXPECT_THAT(judge_run(600, {make_crash(all_radios, 595)}, std::nullopt),
              StartsWith("fail: The mesh does not hold: all radios were dead for the last 5 s."));
}

TEST(Verdict, FailsIfAllRadiosOrThePostCrashEarly) {
  EXPECT_THAT(judge_run(900, {make_crash(all_radios, 130)}),
              AllOf(StartsWith("fail: "), HasSubstr("dead from 0:02:10 to the end"),
                    Not(HasSubstr("Cut off"))));
  EXPECT_THAT(judge_run(900, {make_crash({0}, 130)}),
              StartsWith("fail: The mesh does not hold: the command post lost everyone"));
}

TEST(Verdict, FailsIfNoMapShowsAnyone) {
  EXPECT_THAT(
      judge_run(1200, {make_fault(FaultKind::gnss_outage, all_radios, 200, 600)}, std::nullopt),
      StartsWith("fail: The mesh does not hold: no map showed anyone for 9 min"));
}

TEST(Verdict, BlamesThePostThatIsCutOffAndNobodyElse) {
  EXPECT_THAT(judge_run(900, {make_partition({0}, 90)}),
              AllOf(StartsWith("fail: The mesh does not hold: the command post lost everyone for "
                               "the last 13 min"),
                    ContainsRegex("\nCut off: Radio 0 \\(the command post, [^)]*\\)\\.\n")));
}

TEST(Verdict, FailsIfThePostIsCutOffWithOneOtherRadio) {
  EXPECT_THAT(judge_run(1500, {make_partition({0, 1}, 300, 600)}),
              AllOf(StartsWith("fail: The mesh does not hold: the command post lost most people"),
                    ContainsRegex("\nCut off: (Radio [01] \\([^)]*\\)[,.] ?){2}\n")));
}

TEST(Verdict, WarnsOfEachShortBlackoutOfThePost) {
  EXPECT_THAT(
      judge_run(3600, {make_partition({0}, 500, 140), make_partition({0}, 1500, 140),
                       make_partition({0}, 2500, 140)}),
      AllOf(StartsWith("warning: The mesh has gaps: the command post lost everyone 3 times"),
            ContainsRegex("(from [0-9:]+ to [0-9:]+ \\(2 min [0-9]+ s\\)[,.] ?){3}")));
}

TEST(Verdict, WarnsOfAnEmergencyThatReachesThePostWithinTwoMinutes) {
  EXPECT_THAT(judge_run(1500, {make_partition({0}, 1000, 100), make_emergency(5, 1001)}),
              ContainsRegex("^warning: The mesh has gaps: the emergency of Radio 5 took 1 min "
                            "[345][0-9] s to reach the command post"));
}

TEST(Verdict, FailsIfAnEmergencyReachesThePostAfterTwentyMinutes) {
  EXPECT_THAT(judge_run(1800, {make_partition({5}, 300, 1201), make_emergency(5, 301)}),
              ContainsRegex("^fail: The mesh does not hold: the emergency of Radio 5 took 20 min"
                            "[^\n]* to reach the command post"));
}

TEST(Verdict, FailsIfAnEmergencyNeverReachesThePost) {
  EXPECT_THAT(
      judge_run(600, {make_partition({4, 5}, 300), make_emergency(5, 301)}),
      StartsWith("fail: The mesh does not hold: the emergency of Radio 5 did not reach the command "
                 "post.\nThe emergency of Radio 5 at 0:05:01 did not reach the command post, and "
                 "reached 1 of 7 other maps."));
}

TEST(Verdict, WarnsOfAnEmergencyThatReachesACrewLate) {
  EXPECT_THAT(judge_run(900, {make_partition({2, 3}, 300, 40), make_emergency(5, 301)}),
              StartsWith("warning: The mesh has gaps: the emergency of Radio 5 reached some maps"));
}

TEST(Verdict, WarnsOfPeopleWhoAreCutOffAtTheEnd) {
  for (const double duration_s : {160, 70}) {
    for (const std::optional<RadioId> post : {std::optional<RadioId>(), {0}}) {
      EXPECT_THAT(
          judge_run(3600, {make_partition({6, 7}, 3600 - duration_s)}, post),
          ContainsRegex("^warning: .*\nCut off: (Radio [67] \\([^)]*at the end\\)[,.] ?){2}$"));
    }
  }
}

TEST(Verdict, WarnsOfAPersonWhoWasSilentForOverTwoMinutes) {
  EXPECT_THAT(judge_run(3600, {make_partition({7}, 1000, 130)}),
              ContainsRegex("^warning: .*\nCut off: Radio 7 \\(up to 1 min [0-9]+ s\\)\\."));
}

}  // namespace
}  // namespace ridgeline
