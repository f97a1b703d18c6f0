#include "plan/link_graph.hpp"

#include <algorithm>
#include <numeric>

#include "simulator/scoring_inputs.hpp"

namespace ridgeline {
namespace {

constexpr std::size_t sample_count = 60;

/// Returns the connected components of `stations`, as lists of indices.
std::vector<std::vector<std::size_t>> find_islands(const LinkCriterion& criterion,
                                                   std::span<const Station> stations) {
  std::vector<std::size_t> unvisited(stations.size());
  std::iota(unvisited.begin(), unvisited.end(), 0);
  std::vector<std::vector<std::size_t>> islands;
  while (!unvisited.empty()) {
    std::vector<std::size_t>& island = islands.emplace_back(1, unvisited.back());
    unvisited.pop_back();
    for (std::size_t index = 0; index < island.size(); ++index) {
      const auto neighbors =
          std::partition(unvisited.begin(), unvisited.end(), [&](std::size_t other) {
            return !criterion.has_link(stations[island[index]], stations[other]);
          });
      island.insert(island.end(), neighbors, unvisited.end());
      unvisited.erase(neighbors, unvisited.end());
    }
  }
  return islands;
}

/// Omits each member that is so near an earlier one that their terrain losses count as equal.
std::vector<Station> select_distinct_stations(std::span<const Station> stations,
                                              std::span<const std::size_t> members) {
  std::vector<Station> distinct;
  for (const std::size_t member : members) {
    const Antenna& antenna = stations[member].antenna;
    if (std::ranges::none_of(distinct, [&](const Station& other) {
          return other.antenna.height_m == antenna.height_m &&
                 get_length(other.antenna.position_m - antenna.position_m) <
                     TerrainLosses::update_distance_m;
        })) {
      distinct.push_back(stations[member]);
    }
  }
  return distinct;
}

}  // namespace

LinkGraph::LinkGraph(const Scenario& scenario, const LinkCriterion& criterion,
                     std::span<const Division> divisions, std::vector<Station> sites,
                     const ProgressHandler& handle_progress)
    : sites_(std::move(sites)), site_links_(sites_.size()), samples_(sample_count) {
  for (const Division& division : divisions) {
    sample_counts_.push_back(static_cast<double>(division.members.size() * sample_count));
  }
  run_stage(handle_progress, "Links between sites", sites_.size(), [&](std::size_t site) {
    for (std::size_t other = 0; other < site; ++other) {
      if (criterion.has_link(sites_[site], sites_[other])) {
        site_links_.set_cell(site, other);
      }
    }
  });
  mirror_lower_triangle(site_links_, sites_.size());
  run_stage(handle_progress, "Links to people", sample_count, [&](std::size_t index) {
    const double time_s = scenario.duration_s * static_cast<double>(index) / (sample_count - 1);
    samples_[index] = build_sample(scenario, criterion, divisions, time_s);
  });
}

LinkGraph::Sample LinkGraph::build_sample(const Scenario& scenario, const LinkCriterion& criterion,
                                          std::span<const Division> divisions,
                                          double time_s) const {
  // Station 0 is the command post, which may be a repeater. It belongs to no division.
  std::vector<Station> stations = {get_station(scenario, scenario.command_post.value(), time_s)};
  std::vector<std::size_t> division_indices(1);
  for (std::size_t division = 0; division < divisions.size(); ++division) {
    for (const RadioId radio : divisions[division].members) {
      stations.push_back(get_station(scenario, radio, time_s));
      division_indices.push_back(division);
    }
  }
  const auto islands = find_islands(criterion, stations);
  Sample sample;
  sample.word_count = get_word_count(islands.size());
  sample.member_counts.resize(islands.size() * divisions.size());
  sample.site_islands.resize(sites_.size() * sample.word_count);
  for (std::size_t island = 0; island < islands.size(); ++island) {
    for (const std::size_t member : islands[island]) {
      if (member == 0) {
        sample.command_post_island = island;
      } else {
        ++sample.member_counts[island * divisions.size() + division_indices[member]];
      }
    }
    const std::vector<Station> members = select_distinct_stations(stations, islands[island]);
    for (std::size_t site = 0; site < sites_.size(); ++site) {
      if (std::ranges::any_of(members, [&](const Station& member) {
            return criterion.has_link(sites_[site], member);
          })) {
        set_bit(std::span(sample.site_islands).subspan(site * sample.word_count), island);
      }
    }
  }
  return sample;
}

bool LinkGraph::is_adjacent(const Sample& sample, const Component& component,
                            std::size_t site) const {
  const std::span<const std::uint64_t> islands = sample.get_islands(site);
  return std::inner_product(islands.begin(), islands.end(), component.islands.begin(),
                            std::uint64_t{0}, std::bit_or<>(), std::bit_and<>()) != 0 ||
         std::ranges::any_of(component.sites,
                             [&](std::size_t other) { return site_links_.test_cell(other, site); });
}

void LinkGraph::find_component(const Sample& sample, const SiteList& sites,
                               Component& component) const {
  component.islands.assign(sample.word_count, 0);
  set_bit(component.islands, sample.command_post_island);
  component.sites.clear();
  for (bool has_grown = true; has_grown && component.sites.size() < sites.size();) {
    has_grown = false;
    for (const std::size_t site : sites) {
      if (std::ranges::count(component.sites, site) == 0 && is_adjacent(sample, component, site)) {
        component.sites.push_back(site);
        std::ranges::transform(component.islands, sample.get_islands(site),
                               component.islands.begin(), std::bit_or<>());
        has_grown = true;
      }
    }
  }
}

std::vector<double> LinkGraph::compute_connected_shares(const SiteList& sites) const {
  std::vector<double> shares(get_division_count());
  Component component;
  for (const Sample& sample : samples_) {
    find_component(sample, sites, component);
    visit_set_bits(component.islands, [&](std::size_t island) {
      for (std::size_t division = 0; division < shares.size(); ++division) {
        shares[division] += sample.member_counts[island * shares.size() + division];
      }
    });
  }
  std::ranges::transform(shares, sample_counts_, shares.begin(), std::divides<>());
  return shares;
}

std::vector<double> LinkGraph::compute_site_shares(const SiteList& sites) const {
  std::vector<double> shares(sites_.size());
  Component component;
  for (const Sample& sample : samples_) {
    find_component(sample, sites, component);
    for (std::size_t site = 0; site < sites_.size(); ++site) {
      shares[site] += is_adjacent(sample, component, site) ? 1 : 0;
    }
  }
  for (double& share : shares) {
    share /= sample_count;
  }
  return shares;
}

}  // namespace ridgeline
