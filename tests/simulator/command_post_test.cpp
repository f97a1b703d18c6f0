#include <gmock/gmock.h>

#include "medium/test_scenario.hpp"
#include "simulator/simulation.hpp"

namespace ridgeline {
namespace {

using testing::ElementsAre;

/// A chain of radios 0 to 2 with the command post at 0, and radio 3 out of range.
Scenario make_chain_scenario(std::vector<Fault> faults = {}) {
  Scenario scenario = make_static_scenario({{0, 0}, {1700, 0}, {3400, 0}, {20'000, 0}}, 400);
  scenario.command_post = 0;
  scenario.roster = {{"Post", "", "", ""},
                     {"", "Crew 2", "", "West"},
                     {"", "Crew 1", "", "West"},
                     {"", "", "", "East"}};
  scenario.faults = std::move(faults);
  return scenario;
}

nlohmann::ordered_json simulate_to_json(const Scenario& scenario) {
  return convert_report_to_json(run_simulation(scenario, Protocol("ridgeline")));
}

/// Returns the cause of each gap, in the order of the radios.
std::vector<std::string> list_causes(const Scenario& scenario) {
  std::vector<Gap> gaps = run_simulation(scenario, Protocol("ridgeline")).command_post.value().gaps;
  std::ranges::stable_sort(gaps, {}, &Gap::radio);
  std::vector<std::string> causes;
  causes.reserve(gaps.size());
  for (const Gap& gap : gaps) {
    causes.emplace_back(get_cause_name(gap.diagnosis.cause));
  }
  return causes;
}

TEST(CommandPost, GroupsTheRosterAndChangesNoOtherFigure) {
  Scenario scenario = make_chain_scenario({make_fault(FaultKind::partition, {1}, 200, 100)});
  nlohmann::ordered_json report = simulate_to_json(scenario);
  const auto divisions = std::exchange(report["command_post"], nullptr).at("divisions");
  EXPECT_EQ(divisions.at(0).at("name"), "East");
  EXPECT_EQ(divisions.at(0).at("crews").at(0).at("name"), "No crew");
  EXPECT_EQ(divisions.at(0).at("longest_silence").at("duration_s"), 400);
  EXPECT_EQ(divisions.at(1).at("crews").at(0).at("name"), "Crew 2");
  scenario.command_post.reset();
  auto expected = simulate_to_json(scenario);
  // The partition isolates radio 0. As the command post it is the reference, so only the others are
  // cut off.
  auto& expected_people = expected["everyone"]["cut_off_people"];
  const auto post = std::find_if(expected_people.begin(), expected_people.end(),
                                 [](const auto& person) { return person.at("radio") == 0; });
  ASSERT_NE(post, expected_people.end());
  expected_people.erase(post);
  EXPECT_EQ(expected_people.size(), 3U);
  // These keys, too, describe the command post's map.
  for (nlohmann::ordered_json* document : {&report, &expected}) {
    document->erase("verdict");
    document->erase("blackouts");
    document->at("everyone").erase("separated_people");
    for (nlohmann::ordered_json& minute : document->at("minutes")) {
      minute.erase("command_post_live_share");
    }
  }
  EXPECT_EQ(report.dump(), expected.dump());
}

TEST(CommandPost, DistinguishesEachLinkFaultFromMissingRange) {
  EXPECT_THAT(list_causes(make_chain_scenario()), ElementsAre("range"));
  EXPECT_THAT(list_causes(make_chain_scenario({make_fault(FaultKind::partition, {1}, 200, 200)})),
              ElementsAre("partition", "partition", "range"));
  Fault loss = make_fault(FaultKind::loss, {1}, 200, 200);
  loss.loss = 1;
  EXPECT_THAT(list_causes(make_chain_scenario({loss})), ElementsAre("loss", "loss", "range"));
  Scenario scenario = make_chain_scenario();
  scenario.channel.loss = 1;
  EXPECT_THAT(list_causes(scenario), ElementsAre("loss", "loss", "range"));
}

TEST(CommandPost, NamesTheRepeaterWhoseBatteryIsEmpty) {
  Scenario scenario = make_static_scenario({{0, 0}, {3400, 0}}, 400);
  scenario.command_post = 0;
  scenario.roster.resize(2);
  const Repeater repeater{"", LocalProjection(scenario.origin).to_geodetic({1700, 0}), 1.5, 30,
                          4.4};
  append_repeaters(scenario, {&repeater, 1});
  // The base load and listening use this charge in 200 s, and the people's in 2 hours.
  scenario.budget.initial_charge = 0.1;
  scenario.repeaters[0].battery_wh = 0.117;
  scenario.budget.shift_s = 400;
  const auto post = simulate_to_json(scenario).at("command_post");
  EXPECT_EQ(post.at("person_count"), 1);
  EXPECT_EQ(post.at("gap_shares").size(), 1U);
  EXPECT_EQ(post.at("gaps").at(0).at("cause"), "battery");
  EXPECT_EQ(post.at("gaps").at(0).at("cause_radio"), 2);
}

}  // namespace
}  // namespace ridgeline
