#include "plan/plan.hpp"

#include <gmock/gmock.h>

#include <regex>

#include "medium/test_scenario.hpp"
#include "plan/candidate_sites.hpp"
#include "plan/coverage_map.hpp"
#include "support/input_error_matcher.hpp"

namespace ridgeline {
namespace {

using testing::DoubleNear;
using testing::ElementsAre;

void ignore_progress(std::string_view /*stage*/, double /*share*/) {}

/// Radio 0 is the command post, and each other radio is a division. The ground is level.
Scenario make_incident(const std::vector<Vector2>& positions_m) {
  Scenario scenario = make_static_scenario(positions_m);
  scenario.command_post = 0;
  for (std::size_t radio = 0; radio < positions_m.size(); ++radio) {
    scenario.roster.push_back({"", "", "", "Division " + std::to_string(radio)});
  }
  return scenario;
}

TEST(DefaultMargin, Leaves3DecibelsToTheWeakerDirectionOf95PercentOfLinks) {
  for (const double spread_db : {0.0, 2.0, 5.0}) {
    Scenario scenario = make_static_scenario({});
    scenario.channel = {.tx_power_spread_db = spread_db,
                        .sensitivity_spread_db = spread_db,
                        .noise_rise_db = 2 * spread_db};
    const double distance_m = 2500 * std::pow(10, -get_default_margin_db(scenario) / 35);
    std::vector<Vector2> positions_m(8000);
    for (std::size_t radio = 1; radio < positions_m.size(); radio += 2) {
      positions_m[radio].east = distance_m;
    }
    scenario.tracks = make_static_scenario(positions_m).tracks;
    const LinkModel links(scenario);
    double scored_count = 0;
    for (RadioId radio = 0; radio < 8000; radio += 2) {
      const RadioId other = radio + 1;
      float margin_db = 0;
      links.fill_two_way_margins(radio, {&other, 1}, {&margin_db, 1});
      scored_count += margin_db >= 3 ? 1 : 0;
    }
    EXPECT_NEAR(scored_count / 4000, 0.95, 0.012) << "spread_db=" << spread_db;
  }
}

/// Adds ridges 200 m high at `east_m` = -1000 and 1000, on a strip 400 m wide.
void add_ridges(Scenario& scenario) {
  ElevationGrid grid{41, 4, {100, 100}, {-2000, -150}, {}};
  for (int cell = 0; cell < 41 * 4; ++cell) {
    const int steps_from_crest = std::abs(std::abs(cell % 41 - 20) - 10);
    grid.elevations_m.push_back(static_cast<float>(200 - 20 * steps_from_crest));
  }
  scenario.terrain.grid = std::make_shared<ElevationGrid>(grid);
}

/// With these masts and this margin, each link on level ground reaches 2,500 m.
PlanSettings make_settings(SearchGoal goal = {}, double min_margin_db = 0) {
  return {goal, {"", {}, 1.5, 30, 100}, min_margin_db};
}

/// Searches `sites_m` on level ground, and returns the selected indices in ascending order.
SiteList search_sites(const std::vector<Vector2>& people_m, const std::vector<Vector2>& sites_m,
                      const SearchGoal& goal = {}, std::size_t existing_count = 0,
                      std::size_t max_hop_count = 10) {
  const Scenario scenario = make_incident(people_m);
  std::vector<Station> stations;
  stations.reserve(sites_m.size());
  for (const Vector2 site_m : sites_m) {
    stations.push_back({{site_m, 1.5}});
  }
  const LinkGraph graph(scenario, LinkCriterion(scenario, 0), list_divisions(scenario), stations,
                        max_hop_count, ignore_progress);
  SiteList sites = select_sites(graph, existing_count, goal, ignore_progress);
  std::ranges::sort(sites);
  return sites;
}

TEST(Plan, MedianMarginEqualsTheSimulatorsWithoutShadowing) {
  Scenario scenario = make_incident({{-1900, 0}, {-200, 100}, {1500, -50}});
  add_ridges(scenario);
  const Repeater repeater{"", LocalProjection(scenario.origin).to_geodetic({900, 0}), 12, 30, 100};
  append_repeaters(scenario, {&repeater, 1});
  const LinkModel links(scenario);
  const MedianLinkModel model(scenario);
  for (RadioId first = 0; first < 4; ++first) {
    for (RadioId second = 0; second < first; ++second) {
      EXPECT_NEAR(model.compute_margin_db(get_station(scenario, first, 0).antenna,
                                          get_station(scenario, second, 0).antenna),
                  links.get_margin_db(first, second), 0.001);
    }
  }
}

TEST(SiteSearch, PeopleWhoRelayForEachOtherNeedNoRepeater) {
  EXPECT_THAT(search_sites({{0, 0}, {2400, 0}, {4800, 0}}, {{2400, 100}}), ElementsAre());
}

TEST(SiteSearch, PathWithTooManyHopsGetsAShortcut) {
  const std::vector<Vector2> people_m = {{0, 0}, {1000, 2200}, {3400, 2200}, {4400, 0}};
  EXPECT_THAT(search_sites(people_m, {{2200, 0}}, {}, 0, 3), ElementsAre());
  EXPECT_THAT(search_sites(people_m, {{2200, 0}}, {}, 0, 2), ElementsAre(0));
}

TEST(SiteSearch, DistantDivisionGetsTheShortestChain) {
  const std::vector<Vector2> sites_m = {{1200, 0}, {2400, 0}, {3600, 0}, {4800, 0},
                                        {6000, 0}, {7200, 0}, {8400, 0}};
  EXPECT_THAT(search_sites({{0, 0}, {9600, 0}}, sites_m), ElementsAre(1, 3, 5));
  EXPECT_THAT(search_sites({{0, 0}, {9600, 0}}, sites_m, {.max_repeater_count = 2}), ElementsAre());
}

TEST(SiteSearch, ExistingRepeaterIsKeptAndUsed) {
  EXPECT_THAT(search_sites({{0, 0}, {7200, 0}}, {{2400, 100}, {2400, 0}, {4800, 0}}, {}, 1),
              ElementsAre(0, 2));
}

TEST(SiteSearch, SiteThatLaterOnesMakeRedundantIsRemoved) {
  // Site 0 connects four of the six people, and each other site connects three.
  const std::vector<Vector2> people_m = {{0, 0},        {3500, 1300}, {3500, 1310}, {3500, -1300},
                                         {3500, -1310}, {1200, 3900}, {1200, -3900}};
  EXPECT_THAT(search_sites(people_m, {{2200, 0}, {1700, 1700}, {1700, -1700}}), ElementsAre(1, 2));
}

TEST(SiteSearch, SurvivingALossDoublesAChain) {
  const std::vector<Vector2> sites_m = {{2400, 0}, {4800, 0}, {2400, 300}, {4800, 300}, {0, 2000}};
  EXPECT_THAT(search_sites({{0, 0}, {7200, 0}}, sites_m, {.survives_loss = true}),
              ElementsAre(0, 1, 2, 3));
}

TEST(Plan, EachRidgeGetsOneRepeaterOnItsCrest) {
  Scenario scenario = make_incident({{0, 0}, {-2000, 0}, {2000, 0}});
  add_ridges(scenario);
  const Plan plan = plan_repeaters(scenario, make_settings({}, 10), ignore_progress);
  ASSERT_EQ(plan.proposed_count, 2);
  EXPECT_TRUE(plan.is_target_met);
  for (const RepeaterSite& site : plan.list_sites()) {
    EXPECT_NEAR(site.elevation_m.value_or(0), 200, 0.1);
  }
  for (const DivisionResult& result : plan.divisions) {
    EXPECT_THAT(result,
                testing::FieldsAre(testing::_, DoubleNear(0, 1e-9), 1, DoubleNear(0, 1e-9)));
  }
  EXPECT_EQ(plan.coverage[plan.raster.find_cell({100, 0})], Coverage::existing);
  EXPECT_EQ(plan.coverage[plan.raster.find_cell({1900, 0})], Coverage::proposed);

  const Plan limited =
      plan_repeaters(scenario, make_settings({.max_repeater_count = 0}, 10), ignore_progress);
  EXPECT_FALSE(limited.is_target_met);
  EXPECT_EQ(limited.coverage[limited.raster.find_cell({1900, 0})], Coverage::dead_zone);
}

TEST(Plan, NoCandidateIsOutsideTheOutlineOfTheElevationFile) {
  Terrain terrain;
  terrain.grid =
      std::make_shared<ElevationGrid>(ElevationGrid{3, 1, {10, 30}, {0, 0}, {1, 2, 3}, {1, 1, 0}});
  EXPECT_THAT(list_candidate_sites(terrain, terrain.grid->get_bounds(), 1),
              ElementsAre(Vector2{10, 0}));
}

TEST(SiteSearch, SiteWithoutABackupIsKept) {
  EXPECT_THAT(search_sites({{0, 0}, {4800, 0}}, {{2400, 0}}, {.survives_loss = true}),
              ElementsAre(0));
}

TEST(Plan, TripBetweenTheSampleTimesOfTheSearchGetsARepeater) {
  Scenario scenario = make_incident({{0, 0}, {2000, 0}});
  // The search's 60 times are 1,000 s apart.
  scenario.duration_s = 59'000;
  Tracks tracks = *scenario.tracks;
  for (const auto& [time_s, east_m] :
       {std::pair{1000.0, 2000.0}, {1100, 3000}, {1900, 3000}, {2000, 2000}}) {
    tracks[1].append_row({time_s, {east_m, 0}, true});
  }
  scenario.tracks = std::make_shared<Tracks>(tracks);
  const Plan limited =
      plan_repeaters(scenario, make_settings({.max_repeater_count = 0}), ignore_progress);
  EXPECT_FALSE(limited.is_target_met);
  EXPECT_NEAR(limited.divisions.back().planned_share, 1 - 900.0 / 59'000, 0.002);
  const Plan plan = plan_repeaters(scenario, make_settings(), ignore_progress);
  EXPECT_TRUE(plan.is_target_met);
  EXPECT_EQ(plan.proposed_count, 1);
}

TEST(Plan, CriticalRepeaterShortensThePathsOrHasTheMostLinks) {
  const auto find_critical_index = [](const std::vector<Vector2>& sites_m) {
    Scenario scenario = make_incident({{0, 0}, {4000, 0}});
    std::vector<Repeater> repeaters;
    repeaters.reserve(sites_m.size());
    for (const Vector2 site_m : sites_m) {
      repeaters.push_back({"", LocalProjection(scenario.origin).to_geodetic(site_m), 1.5, 30, 100});
    }
    append_repeaters(scenario, repeaters);
    const Plan plan =
        plan_repeaters(scenario, make_settings({.survives_loss = true}), ignore_progress);
    EXPECT_EQ(plan.proposed_count, 0U);
    return plan.critical_repeater.value_or(0) - 2;
  };
  // The first repeater has no link.
  EXPECT_THAT(find_critical_index({{0, 9000}, {2000, 100}, {2000, -100}}), testing::AnyOf(1, 2));
  EXPECT_EQ(find_critical_index({{0, 9000}, {900, 2200}, {3100, 2200}, {2000, -1200}}), 3);
}

TEST(Plan, ProposedRepeaterGetsAnUnusedName) {
  Scenario scenario = make_incident({{0, 0}, {4000, 0}});
  const Repeater repeater{"Repeater 2", scenario.origin, 1.5, 30, 100};
  append_repeaters(scenario, {&repeater, 1});
  const Plan plan = plan_repeaters(scenario, make_settings(), ignore_progress);
  EXPECT_EQ(plan.scenario.repeaters.back().name, "Repeater 3");
}

TEST(Plan, CoverageMapSeparatesTheNamesOfAdjacentSites) {
  Scenario scenario = make_incident({{-1000, 0}, {1000, 0}});
  const std::vector<Repeater> repeaters(4, {"Mast", scenario.origin, 1.5, 30, 100});
  append_repeaters(scenario, repeaters);
  const std::string svg =
      format_coverage_map(plan_repeaters(scenario, make_settings(), ignore_progress));
  const std::regex label("<text [^>]*>Mast<");
  const std::set<std::string> elements(std::sregex_token_iterator(svg.begin(), svg.end(), label),
                                       {});
  EXPECT_EQ(elements.size(), 4U);
}

TEST(Plan, NeedsACommandPostAndTwoPeople) {
  Scenario scenario = make_incident({{0, 0}});
  const auto make_plan = [&] { plan_repeaters(scenario, make_settings(), ignore_progress); };
  EXPECT_THAT(make_plan, throws_input_error("at least two people"));
  scenario.command_post.reset();
  EXPECT_THAT(make_plan, throws_input_error("--set command_post=0"));
}

}  // namespace
}  // namespace ridgeline
