#include "plan/plan.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>
#include <tuple>

#include "plan/candidate_sites.hpp"
#include "plan/verified_search.hpp"
#include "scenario/input_error.hpp"
#include "scoring/inputs.hpp"

namespace ridgeline {
namespace {

constexpr std::size_t candidate_tile_count = 1600;
constexpr std::size_t coverage_cell_count = 40'000;

/// Returns the repeaters other than the command post, whose loss no plan could survive.
std::vector<RadioId> list_repeater_radios(const Scenario& scenario) {
  std::vector<RadioId> radios(scenario.repeaters.size());
  std::iota(radios.begin(), radios.end(), scenario.get_person_count());
  std::erase(radios, scenario.command_post);
  return radios;
}

void append_proposed_repeaters(Scenario& scenario, const Repeater& equipment,
                               const LinkGraph& graph, std::span<const std::size_t> sites) {
  const LocalProjection projection(scenario.origin);
  std::vector<Repeater> repeaters;
  std::size_t number = scenario.repeaters.size();
  for (const std::size_t site : sites) {
    Repeater& repeater = repeaters.emplace_back(equipment);
    do {
      repeater.name = fmt::format("Repeater {}", ++number);
    } while (std::ranges::count(scenario.roster, repeater.name, &RosterEntry::name) != 0);
    repeater.position = projection.to_geodetic(graph.get_sites()[site].antenna.position_m);
  }
  append_repeaters(scenario, repeaters);
}

/// `sites` is in the order of `list_repeater_radios`.
void evaluate_sites(Plan& plan, const LinkGraph& graph, const SiteList& sites,
                    const SearchGoal& goal) {
  const std::vector<double> initial_shares = graph.compute_connected_shares(
      {sites.begin(), sites.end() - static_cast<std::ptrdiff_t>(plan.proposed_count)});
  const std::vector<double> planned_shares = graph.compute_connected_shares(sites);
  for (std::size_t index = 0; index < plan.divisions.size(); ++index) {
    DivisionResult& result = plan.divisions[index];
    result.initial_share = initial_shares[index];
    result.planned_share = result.worst_loss_share = planned_shares[index];
  }
  const std::vector<RadioId> radios = list_repeater_radios(plan.scenario);
  // In a plan that survives each loss, only the second and third values differ.
  std::tuple<double, std::uint64_t, std::uint64_t> max_impact;
  for (std::size_t lost_index = 0; lost_index < sites.size(); ++lost_index) {
    const SiteList remaining_sites = remove_site(sites, sites[lost_index]);
    const std::vector<double> shares = graph.compute_connected_shares(remaining_sites);
    double disconnected_count = 0;
    for (std::size_t index = 0; index < shares.size(); ++index) {
      DivisionResult& result = plan.divisions[index];
      result.worst_loss_share = std::min(result.worst_loss_share, shares[index]);
      disconnected_count +=
          (1 - shares[index]) * static_cast<double>(result.division.members.size());
    }
    if (const std::tuple impact(disconnected_count, graph.count_hops(remaining_sites),
                                graph.count_links(sites[lost_index]));
        !plan.critical_repeater || impact > max_impact) {
      max_impact = impact;
      plan.critical_repeater = radios[lost_index];
    }
  }
  plan.is_target_met = std::ranges::all_of(plan.divisions, [&](const DivisionResult& result) {
    return (goal.survives_loss ? result.worst_loss_share : result.planned_share) >=
           goal.target_share - share_tolerance;
  });
}

/// Returns the command post and those of `sites` that have a path to it at most sample times.
std::vector<Station> list_connected_stations(const Station& command_post, const LinkGraph& graph,
                                             const SiteList& sites) {
  const std::vector<double> shares = graph.compute_site_shares(sites);
  std::vector<Station> stations = {command_post};
  for (const std::size_t site : sites) {
    if (shares[site] > 0.5) {
      stations.push_back(graph.get_sites()[site]);
    }
  }
  return stations;
}

void map_coverage(Plan& plan, const LinkCriterion& criterion, const std::vector<Station>& existing,
                  const std::vector<Station>& planned, const ProgressHandler& handle_progress) {
  plan.coverage.resize(plan.raster.get_cell_count());
  run_stage(handle_progress, "Coverage", plan.coverage.size(), [&](std::size_t cell) {
    const Station person{{plan.raster.get_center_m(cell), plan.scenario.terrain.antenna_height_m}};
    const auto has_link = [&](const Station& other) { return criterion.has_link(person, other); };
    if (std::ranges::any_of(existing, has_link)) {
      plan.coverage[cell] = Coverage::existing;
    } else if (std::ranges::any_of(planned, has_link)) {
      plan.coverage[cell] = Coverage::proposed;
    }
  });
}

std::vector<std::pair<RadioId, RadioId>> list_links(const Scenario& scenario,
                                                    const LinkCriterion& criterion,
                                                    RadioId command_post) {
  std::vector<RadioId> radios = list_repeater_radios(scenario);
  radios.push_back(command_post);
  std::vector<std::pair<RadioId, RadioId>> links;
  for (const RadioId first : radios) {
    for (const RadioId second : radios) {
      if (first < second &&
          criterion.has_link(get_station(scenario, first, 0), get_station(scenario, second, 0))) {
        links.emplace_back(first, second);
      }
    }
  }
  return links;
}

}  // namespace

std::vector<RepeaterSite> Plan::list_sites() const {
  std::vector<RepeaterSite> sites;
  for (std::uint32_t radio = scenario.get_person_count(); radio < scenario.get_radio_count();
       ++radio) {
    const bool is_proposed = radio + proposed_count >= scenario.get_radio_count();
    sites.push_back({*scenario.find_repeater(radio),
                     static_cast<RadioId>(radio),
                     is_proposed ? "proposed" : "existing",
                     {}});
    if (scenario.terrain.grid) {
      sites.back().elevation_m =
          scenario.terrain.grid->get_elevation_m(scenario.get_track_state(radio, 0).position_m);
    }
  }
  return sites;
}

std::vector<Bounds> Plan::list_rectangles(Coverage selected_coverage) const {
  return raster.list_runs([&](std::size_t cell) { return coverage[cell] == selected_coverage; });
}

double get_default_margin_db(const Scenario& scenario) {
  constexpr double normal_quantile_95 = 1.645;
  const ChannelParameters& channel = scenario.channel;
  // Each direction has the sum of three uniform deviations, and the weaker of the two counts.
  const double deviation_db = std::hypot(2 * channel.tx_power_spread_db,
                                         2 * channel.sensitivity_spread_db, channel.noise_rise_db) /
                              std::sqrt(12);
  const double mean_loss_db = channel.noise_rise_db / 2 + deviation_db * std::numbers::inv_sqrtpi;
  return min_scored_margin_db + mean_loss_db +
         normal_quantile_95 *
             std::hypot(channel.shadowing_db, deviation_db * std::sqrt(1 - std::numbers::inv_pi));
}

Plan plan_repeaters(const Scenario& scenario, const PlanSettings& settings,
                    const ProgressHandler& handle_progress) {
  if (!scenario.command_post) {
    throw InputError(
        fmt::format("{}: a plan needs command_post, the number of the radio at the command post; "
                    "add that key, or pass it as in --set command_post=0",
                    scenario.path.string()));
  }
  if (scenario.get_person_count() < 2) {
    throw InputError(fmt::format("{}: a plan needs at least two people", scenario.path.string()));
  }
  const std::vector<Division> divisions = list_divisions(scenario);
  const LinkCriterion criterion(scenario, settings.min_margin_db);
  const Bounds area = find_planning_area(scenario);
  std::vector<Station> stations;
  for (const RadioId radio : list_repeater_radios(scenario)) {
    stations.push_back(get_station(scenario, radio, 0));
  }
  const SiteList existing_sites = list_first_sites(stations.size());
  for (const Vector2 site_m : list_candidate_sites(scenario.terrain, area, candidate_tile_count)) {
    stations.push_back({{site_m, settings.equipment.mast_height_m},
                        settings.equipment.tx_power_dbm - scenario.radio.tx_power_dbm[0]});
  }
  const LinkGraph graph =
      select_verified_sites(scenario, settings, stations, existing_sites.size(), handle_progress);
  const SiteList sites = list_first_sites(graph.get_sites().size());

  Plan plan{.scenario = scenario,
            .proposed_count = sites.size() - existing_sites.size(),
            .candidate_count = stations.size() - existing_sites.size(),
            .raster = Raster(area, coverage_cell_count)};
  append_proposed_repeaters(plan.scenario, settings.equipment, graph,
                            std::span(sites).last(plan.proposed_count));
  for (const Division& division : divisions) {
    plan.divisions.push_back({division});
  }
  evaluate_sites(plan, graph, sites, settings.goal);
  plan.links = list_links(plan.scenario, criterion, *scenario.command_post);
  const Station command_post = get_station(scenario, *scenario.command_post, 0);
  map_coverage(plan, criterion, list_connected_stations(command_post, graph, existing_sites),
               list_connected_stations(command_post, graph, sites), handle_progress);
  return plan;
}

}  // namespace ridgeline
