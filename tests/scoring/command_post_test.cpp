#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <numeric>

#include "scoring/budget_checks.hpp"
#include "scoring/islands.hpp"
#include "scoring/scripted_incident.hpp"

namespace ridgeline {
namespace {

using testing::ElementsAre;

/// Radio 0 is the command post. Division A has the crew {1}, and B has {2} and the rest.
ScoringSetup make_command_post_setup(RadioId radio_count) {
  ScoringSetup setup = make_scripted_setup(radio_count, 600);
  setup.command_post = 0;
  setup.has_terrain = true;
  std::vector<RadioId> rest(radio_count - 3);
  std::iota(rest.begin(), rest.end(), RadioId{3});
  setup.divisions = {{"A", {{"Crew 1", {1}}}}, {"B", {{"Crew 2", {2}}, {"Crew 3", rest}}}};
  return setup;
}

/// Each radio has a link only to the adjacent numbers.
struct Chain : ScriptedIncident {
  explicit Chain(RadioId radio_count = 4) : ScriptedIncident(make_command_post_setup(radio_count)) {
    has_link = [](RadioId first, RadioId second) { return second == first + 1; };
  }

  /// Until `end_s`, shows the radios from `first_subject` on as stale, with their fix at 190 s.
  void run_stale_until(IncidentTimeS end_s, RadioId first_subject) {
    run_until(end_s, [&](RadioId observer, RadioId subject, MapEntry& entry) {
      if (observer == 0 && subject >= first_subject) {
        entry = make_entry(subject, 190, EntryStatus::stale);
      }
    });
  }

  /// Returns each gap as `radio start+duration cause[:cause_radio]`.
  std::vector<std::string> list_gaps() {
    const Report report = get_report();
    std::vector<std::string> texts;
    for (const Gap& gap : report.command_post.value().gaps) {
      texts.push_back(
          fmt::format("{} {}+{} {}{}", gap.radio, gap.start_s, gap.duration_s,
                      get_cause_name(gap.diagnosis.cause),
                      gap.diagnosis.radio ? fmt::format(":{}", *gap.diagnosis.radio) : ""));
    }
    return texts;
  }
};

TEST(CommandPostTest, ReportsATerrainGapByDivisionAndCrewWithItsSilenceAndIsland) {
  Chain chain(5);
  chain.run_until(200);
  chain.has_link = [](RadioId first, RadioId second) { return second == first + 1 && second != 3; };
  chain.run_stale_until(320, 3);
  const Report report = chain.get_report();
  const auto post = convert_report_to_json(report).at("command_post");
  EXPECT_DOUBLE_EQ(post.at("live_share").get<double>(), 0.7);
  EXPECT_EQ(post.at("divisions").at(0).at("live_share"), 1);
  EXPECT_DOUBLE_EQ(post.at("divisions").at(1).at("live_share").get<double>(), 0.6);
  EXPECT_EQ(post.at("divisions").at(1).at("crews").at(1), nlohmann::ordered_json::parse(R"({
    "name": "Crew 3", "radios": [3, 4], "person_count": 2, "live_share": 0.4, "gap_count": 2,
    "gap_shares": {"terrain": 0.6},
    "longest_silence": {"duration_s": 129, "end_s": 319, "radio": 3, "name": "Radio 3",
                        "cause": "terrain"}})"));
  EXPECT_EQ(post.at("worst_split"), nlohmann::ordered_json::parse(R"({
    "time_s": 200, "person_count": 2,
    "islands": [{"radios": [3, 4], "east_m": 200, "north_m": 350, "nearest_radio": 3,
                 "nearest_connected_radio": 2, "nearest_distance_m": 100}]})"));
  EXPECT_EQ(post.at("gaps").at(0), nlohmann::ordered_json::parse(R"({"radio": 3, "start_s": 200,
    "duration_s": 120, "is_open": true, "cause": "terrain", "cause_radio": null})"));
  EXPECT_THAT(
      format_summary(report),
      testing::HasSubstr("From the command post (Radio 0): live 70.00%; gaps: terrain 30.00%\n"
                         "  A                          live 100.00%\n"
                         "  B                          live 60.00%; gaps: terrain 40.00%\n"
                         "  longest silence            129 s, Radio 3, until 319 s (terrain)\n"
                         "  islands                    1, with 2 of 4 people, at 200 s\n"));
}

TEST(CommandPostTest, GapOnAWorkingPathIsCongestion) {
  Chain chain;
  chain.run_until(200);
  chain.run_stale_until(230, 3);
  chain.run_until(240);
  EXPECT_THAT(chain.list_gaps(), ElementsAre("3 200+30 congestion"));
  EXPECT_TRUE(convert_report_to_json(chain.get_report())["command_post"]["worst_split"].is_null());
}

TEST(CommandPostTest, NamesTheFaultOfARadioForItsPersonAndForThoseBehindIt) {
  const std::vector<std::tuple<RadioEvent, double, std::string>> cases = {
      {RadioEvent::crash, 1, "crash"},
      {RadioEvent::crash, 0, "battery"},
      {RadioEvent::pause, 1, "pause"},
      {RadioEvent::gnss_outage_begin, 1, "no_gnss"}};
  for (const auto& [event, battery_share, cause] : cases) {
    Chain chain(5);
    chain.run_until(200);
    chain.battery_shares[2] = battery_share;
    chain.apply_event(2, event);
    chain.run_stale_until(210, 2);
    const std::string suffix = " 200+10 " + cause + ":2";
    EXPECT_THAT(chain.list_gaps(), ElementsAre("2" + suffix, "3" + suffix, "4" + suffix));
  }
}

TEST(CommandPostTest, BatteryWithoutSpareEnergyExplainsOnlyThoseBehindIt) {
  Chain chain;
  chain.run_until(200);
  chain.battery_shares[2] = 0.005;
  chain.run_stale_until(210, 2);
  EXPECT_THAT(chain.list_gaps(), ElementsAre("2 200+10 congestion", "3 200+10 battery:2"));
}

TEST(CommandPostTest, RelayThatMustRepayItsLeadIsEnergyLimited) {
  Budget budget;
  const auto is_limited_with_half_lead = [&](double time_s) {
    const double used_share =
        (1 - budget.reserve) * time_s / budget.shift_s + Budget::lead_share / 2;
    return is_energy_limited(RadioParameters{}, budget, static_cast<IncidentTimeS>(time_s),
                             1 - used_share);
  };
  EXPECT_FALSE(is_limited_with_half_lead(3600));
  EXPECT_TRUE(is_limited_with_half_lead(budget.shift_s - 600));
  // Own reports take nearly all of the power that listening leaves.
  budget.base_mw = budget.get_allowed_power_mw() - budget.receive_mw - 6;
  EXPECT_TRUE(is_limited_with_half_lead(7200));
}

TEST(CommandPostTest, CrashedRadioIsNotTheCauseIfAnotherPathExists) {
  Chain chain;
  chain.has_link = [](RadioId first, RadioId second) { return first != 0 || second != 3; };
  chain.run_until(200);
  chain.apply_event(1, RadioEvent::crash);
  chain.run_stale_until(210, 3);
  EXPECT_THAT(chain.list_gaps(), ElementsAre("3 200+10 congestion"));
}

TEST(CommandPostTest, StoppedCommandPostIsAGapForEveryone) {
  Chain chain;
  chain.run_until(200);
  chain.apply_event(0, RadioEvent::crash);
  chain.run_until(210);
  EXPECT_THAT(chain.list_gaps(),
              ElementsAre("1 200+10 crash:0", "2 200+10 crash:0", "3 200+10 crash:0"));
}

TEST(CommandPostTest, EmergencyThatAStoppedCommandPostMissedIsUndelivered) {
  Chain chain;
  chain.run_until(200);
  chain.apply_event(0, RadioEvent::crash);
  chain.apply_event(2, RadioEvent::emergency_raise);
  chain.run_until(
      260, [](RadioId, RadioId subject, MapEntry& entry) { entry.has_emergency = subject == 2; });
  chain.apply_event(2, RadioEvent::emergency_clear);
  chain.apply_event(0, RadioEvent::boot);
  chain.run_until(400);
  const std::vector<UndeliveredFlag> flags = chain.get_report().everyone.undelivered_flags;
  ASSERT_EQ(flags.size(), 1U);
  EXPECT_EQ(flags[0].reached_map_count, 2);
  EXPECT_EQ(flags[0].map_count, 3);
}

TEST(CommandPostTest, IslandsAreNotMeasuredFromAStoppedCommandPost) {
  Chain chain;
  chain.run_until(200);
  chain.apply_event(0, RadioEvent::crash);
  chain.apply_event(2, RadioEvent::crash);
  chain.run_until(210);
  EXPECT_EQ(chain.get_report().command_post.value().islands.person_count, 0);
}

TEST(CommandPostTest, CauseAppliesFor120SecondsAfterItsEnd) {
  Chain chain;
  chain.run_until(200);
  chain.apply_event(3, RadioEvent::pause);
  chain.run_stale_until(210, 3);
  chain.apply_event(3, RadioEvent::resume);
  chain.run_stale_until(350, 3);
  const SecondsByCause seconds = chain.get_report().command_post.value().total.gap_seconds;
  EXPECT_EQ(seconds[static_cast<std::size_t>(GapCause::pause)], 130U);
  EXPECT_EQ(seconds[static_cast<std::size_t>(GapCause::congestion)], 20U);
  EXPECT_THAT(chain.list_gaps(), ElementsAre("3 200+150 pause:3"));
}

TEST(CommandPostTest, NamesAPathOfMoreThanTenLinks) {
  Chain chain(12);
  chain.run_until(200);
  chain.run_stale_until(210, 10);
  EXPECT_THAT(chain.list_gaps(), ElementsAre("10 200+10 congestion", "11 200+10 hop_count"));
}

TEST(CommandPostTest, RunShorterThanTheSettlingTimeHasNoFigures) {
  Chain chain;
  chain.run_until(60);
  const Report report = chain.get_report();
  EXPECT_TRUE(std::isnan(report.command_post.value().total.get_live_share()));
  EXPECT_TRUE(convert_report_to_json(report)["command_post"]["longest_silence"].is_null());
  EXPECT_THAT(format_summary(report), testing::HasSubstr("(Radio 0): not measured\n"));
}

TEST(LinkParentsTest, ParentIsTheNearestRadioThatIsCloserToTheRoot) {
  const std::vector<TruePosition> positions = {{0, 0},  {9, 5},  {9, 1}, {20, 0},
                                               {50, 0}, {60, 0}, {40, 0}};
  BitMatrix links(positions.size());
  for (const auto& [first, second] : std::vector<std::pair<std::size_t, std::size_t>>{
           {0, 1}, {0, 2}, {1, 2}, {1, 3}, {2, 3}, {4, 5}, {3, 6}, {4, 6}}) {
    links.set_cell(first, second);
    links.set_cell(second, first);
  }
  // Radio 6 is not a member.
  EXPECT_THAT(find_link_parents(links, {0b011'1111}, positions, 3),
              ElementsAre(2, 3, 3, 3, 4, 4, 6));
}

}  // namespace
}  // namespace ridgeline
