#include "plan/link_graph.hpp"

#include <algorithm>
#include <numeric>

#include "simulator/scoring_inputs.hpp"

namespace ridgeline {
namespace {

void unite_sets(std::span<std::uint64_t> set, std::span<const std::uint64_t> other) {
  std::transform(set.begin(), set.end(), other.begin(), set.begin(), std::bit_or<>());
}

}  // namespace

LinkGraph::LinkGraph(const Scenario& scenario, const LinkCriterion& criterion,
                     std::span<const Division> divisions, std::vector<Station> sites,
                     std::size_t max_hop_count, const ProgressHandler& handle_progress,
                     const SampleTimes& times)
    : max_hop_count_(max_hop_count),
      sites_(std::move(sites)),
      site_links_(sites_.size()),
      times_s_(times.extra_times_s) {
  for (std::size_t index = 0; index < times.even_count; ++index) {
    times_s_.push_back(scenario.duration_s * static_cast<double>(index) /
                       static_cast<double>(times.even_count - 1));
  }
  const std::size_t sample_count = times_s_.size();
  samples_.resize(sample_count);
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
    samples_[index] = build_sample(list_nodes(scenario, divisions, times_s_[index]), criterion);
  });
}

std::vector<LinkGraph::Node> LinkGraph::list_nodes(const Scenario& scenario,
                                                   std::span<const Division> divisions,
                                                   double time_s) {
  std::vector<Node> nodes = {{get_station(scenario, scenario.command_post.value_or(0), time_s)}};
  for (std::size_t division = 0; division < divisions.size(); ++division) {
    for (const RadioId radio : divisions[division].members) {
      const Station station = get_station(scenario, radio, time_s);
      const auto node = std::find_if(nodes.begin() + 1, nodes.end(), [&](const Node& other) {
        return other.division == division &&
               get_length(other.station.antenna.position_m - station.antenna.position_m) <
                   TerrainLosses::update_distance_m;
      });
      if (node == nodes.end()) {
        nodes.push_back({station, division, 1});
      } else {
        ++node->member_count;
      }
    }
  }
  return nodes;
}

LinkGraph::Sample LinkGraph::build_sample(std::vector<Node> nodes,
                                          const LinkCriterion& criterion) const {
  BitMatrix node_links(nodes.size());
  std::vector<NodeSet> site_nodes(sites_.size(), NodeSet(get_word_count(nodes.size())));
  for (std::size_t node = 0; node < nodes.size(); ++node) {
    for (std::size_t other = 0; other < node; ++other) {
      if (criterion.has_link(nodes[node].station, nodes[other].station)) {
        node_links.set_cell(node, other);
      }
    }
    for (std::size_t site = 0; site < sites_.size(); ++site) {
      if (criterion.has_link(nodes[node].station, sites_[site])) {
        set_bit(site_nodes[site], node);
      }
    }
  }
  mirror_lower_triangle(node_links, nodes.size());
  return {std::move(nodes), std::move(node_links), std::move(site_nodes)};
}

bool LinkGraph::is_adjacent(const Sample& sample, std::size_t site, const NodeSet& nodes,
                            std::span<const std::size_t> other_sites) const {
  return std::inner_product(nodes.begin(), nodes.end(), sample.site_nodes[site].begin(),
                            std::uint64_t{0}, std::bit_or<>(), std::bit_and<>()) != 0 ||
         std::ranges::any_of(other_sites,
                             [&](std::size_t other) { return site_links_.test_cell(other, site); });
}

void LinkGraph::run_search(const Sample& sample, const SiteList& sites, std::size_t hop_count,
                           Search& search) const {
  search.frontier_nodes.assign(get_word_count(sample.nodes.size()), 0);
  set_bit(search.frontier_nodes, 0);
  search.next_nodes = search.reached_nodes = search.frontier_nodes;
  search.sites = sites;
  search.reached_site_count = 0;
  search.depth_sum = 0;
  std::span<const std::size_t> frontier_sites;
  for (std::size_t hop = 0; hop < hop_count; ++hop) {
    visit_set_bits(search.frontier_nodes, [&](std::size_t node) {
      unite_sets(search.next_nodes, sample.node_links.get_row(node));
    });
    for (const std::size_t site : frontier_sites) {
      unite_sets(search.next_nodes, sample.site_nodes[site]);
    }
    const auto unreached_sites = std::span(search.sites).subspan(search.reached_site_count);
    const auto end =
        std::partition(unreached_sites.begin(), unreached_sites.end(), [&](std::size_t site) {
          return is_adjacent(sample, site, search.frontier_nodes, frontier_sites);
        });
    frontier_sites = {unreached_sites.begin(), end};
    search.reached_site_count += frontier_sites.size();
    if (frontier_sites.empty() && search.next_nodes == search.reached_nodes) {
      break;
    }
    std::ranges::transform(search.next_nodes, search.reached_nodes, search.frontier_nodes.begin(),
                           std::bit_xor<>());
    search.reached_nodes = search.next_nodes;
    visit_set_bits(search.frontier_nodes, [&](std::size_t node) {
      search.depth_sum += (hop + 1) * sample.nodes[node].member_count;
    });
  }
}

void LinkGraph::subtract_unreached(const Sample& sample, const SiteList& sites, Search& search,
                                   std::vector<double>& shares) const {
  run_search(sample, sites, max_hop_count_, search);
  std::ranges::transform(search.reached_nodes, search.next_nodes.begin(), std::bit_not<>());
  visit_set_bits(search.next_nodes, [&](std::size_t index) {
    if (index < sample.nodes.size()) {
      const Node& node = sample.nodes[index];
      shares[node.division] -= node.member_count / sample_counts_[node.division];
    }
  });
}

std::vector<double> LinkGraph::compute_connected_shares(const SiteList& sites) const {
  std::vector<double> shares(sample_counts_.size(), 1);
  Search search;
  for (const Sample& sample : samples_) {
    subtract_unreached(sample, sites, search, shares);
  }
  return shares;
}

std::uint64_t LinkGraph::count_hops(const SiteList& sites) const {
  std::uint64_t hop_count = 0;
  Search search;
  for (const Sample& sample : samples_) {
    run_search(sample, sites, max_hop_count_, search);
    hop_count += search.depth_sum;
  }
  return hop_count;
}

std::uint64_t LinkGraph::count_links(std::size_t site) const {
  std::uint64_t link_count = 0;
  visit_set_bits(site_links_.get_row(site), [&](std::size_t) { link_count += samples_.size(); });
  for (const Sample& sample : samples_) {
    visit_set_bits(sample.site_nodes[site],
                   [&](std::size_t node) { link_count += sample.nodes[node].member_count; });
  }
  return link_count;
}

double LinkGraph::compute_deficit(const SiteList& sites, double target_share, double limit) const {
  std::vector<double> shares(sample_counts_.size(), 1);
  Search search;
  double deficit = 0;
  for (std::size_t index = 0; index < samples_.size() && deficit <= limit; ++index) {
    subtract_unreached(samples_[index], sites, search, shares);
    deficit = std::accumulate(shares.begin(), shares.end(), 0.0, [&](double sum, double share) {
      return sum + std::max(0.0, target_share - share);
    });
  }
  return deficit;
}

std::vector<double> LinkGraph::compute_site_shares(const SiteList& sites) const {
  std::vector<double> shares(sites_.size());
  Search search;
  for (const Sample& sample : samples_) {
    run_search(sample, sites, max_hop_count_ - 1, search);
    const auto reached_sites = std::span(search.sites).first(search.reached_site_count);
    for (std::size_t site = 0; site < sites_.size(); ++site) {
      shares[site] += is_adjacent(sample, site, search.reached_nodes, reached_sites) ? 1 : 0;
    }
  }
  for (double& share : shares) {
    share /= static_cast<double>(samples_.size());
  }
  return shares;
}

std::vector<double> LinkGraph::list_gap_times_s(const SiteList& sites, std::size_t division) const {
  std::vector<double> times_s;
  Search search;
  for (std::size_t index = 0; index < samples_.size(); ++index) {
    std::vector<double> shares(sample_counts_.size());
    subtract_unreached(samples_[index], sites, search, shares);
    if (shares[division] < 0) {
      times_s.push_back(times_s_[index]);
    }
  }
  return times_s;
}

}  // namespace ridgeline
