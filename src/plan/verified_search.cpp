#include "plan/verified_search.hpp"

#include <algorithm>
#include <numeric>
#include <set>

namespace ridgeline {
namespace {

constexpr std::size_t min_test_interval_s = 10;
constexpr std::size_t max_test_sample_count = 1000;
constexpr int max_search_count = 4;

/// Returns the times with a gap in a division that misses `goal`.
std::vector<double> list_failed_times_s(const LinkGraph& graph, const SiteList& sites,
                                        const SearchGoal& goal) {
  std::vector<SiteList> cases = {sites};
  for (const std::size_t lost_site : goal.survives_loss ? sites : SiteList{}) {
    cases.push_back(remove_site(sites, lost_site));
  }
  std::set<double> times_s;
  for (const SiteList& active_sites : cases) {
    const std::vector<double> shares = graph.compute_connected_shares(active_sites);
    for (std::size_t division = 0; division < shares.size(); ++division) {
      if (shares[division] < goal.target_share - share_tolerance) {
        std::ranges::copy(graph.list_gap_times_s(active_sites, division),
                          std::inserter(times_s, times_s.end()));
      }
    }
  }
  return {times_s.begin(), times_s.end()};
}

}  // namespace

SiteList list_first_sites(std::size_t count) {
  SiteList sites(count);
  std::iota(sites.begin(), sites.end(), 0);
  return sites;
}

LinkGraph select_verified_sites(const Scenario& scenario, const PlanSettings& settings,
                                const std::vector<Station>& stations, std::size_t existing_count,
                                const ProgressHandler& handle_progress) {
  const LinkCriterion criterion(scenario, settings.min_margin_db);
  const auto make_graph = [&](const std::vector<Station>& sites, const SampleTimes& times) {
    return LinkGraph(scenario, criterion, list_divisions(scenario), sites, settings.max_hop_count,
                     handle_progress, times);
  };
  const SampleTimes test_times{std::clamp(scenario.duration_s / min_test_interval_s + 1,
                                          search_sample_count, max_test_sample_count)};
  SampleTimes search_times;
  for (int search_count = 1;; ++search_count) {
    const LinkGraph graph = make_graph(stations, search_times);
    const SiteList sites = select_sites(graph, existing_count, settings.goal, handle_progress);
    std::vector<Station> selection;
    for (const std::size_t site : sites) {
      selection.push_back(stations[site]);
    }
    LinkGraph test_graph = make_graph(selection, test_times);
    const std::vector<double> failed_times_s =
        list_failed_times_s(test_graph, list_first_sites(sites.size()), settings.goal);
    if (failed_times_s.empty() || search_count == max_search_count ||
        !list_failed_times_s(graph, sites, settings.goal).empty()) {
      return test_graph;
    }
    const std::size_t stride = failed_times_s.size() / search_sample_count + 1;
    for (std::size_t index = 0; index < failed_times_s.size(); index += stride) {
      search_times.extra_times_s.push_back(failed_times_s[index]);
    }
  }
}

}  // namespace ridgeline
