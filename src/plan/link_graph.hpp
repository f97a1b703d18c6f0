#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "plan/progress.hpp"
#include "plan/stations.hpp"
#include "scenario/divisions.hpp"
#include "scoring/bit_matrix.hpp"

namespace ridgeline {

/// Indices into `LinkGraph::get_sites`.
using SiteList = std::vector<std::size_t>;

inline constexpr std::size_t search_sample_count = 60;

struct SampleTimes {
  /// The number of evenly spaced times from the scenario's start to its end. At least 2.
  std::size_t even_count = search_sample_count;
  std::vector<double> extra_times_s{};
};

/// The links between people and sites at sample times throughout a scenario, as bit sets, so that
/// testing a set of sites evaluates no terrain profile. A *path* has at most `max_hop_count` links.
/// Const methods are thread-safe.
class LinkGraph {
 public:
  /// Requires `scenario.command_post`.
  LinkGraph(const Scenario& scenario, const LinkCriterion& criterion,
            std::span<const Division> divisions, std::vector<Station> sites,
            std::size_t max_hop_count, const ProgressHandler& handle_progress,
            const SampleTimes& times = {});

  [[nodiscard]] const std::vector<Station>& get_sites() const { return sites_; }
  [[nodiscard]] const BitMatrix& get_site_links() const { return site_links_; }
  /// Returns, for each division, the share of its members and sample times with a path to the
  /// command post if `sites` have repeaters.
  [[nodiscard]] std::vector<double> compute_connected_shares(const SiteList& sites) const;
  /// Returns the sum over all people and sample times of the links on the shortest path, if any.
  [[nodiscard]] std::uint64_t count_hops(const SiteList& sites) const;
  /// Returns the sum over the sample times of the people and sites that have a link to `site`.
  [[nodiscard]] std::uint64_t count_links(std::size_t site) const;
  /// Returns the sum over the divisions of the amount by which each misses `target_share`. If that
  /// exceeds `limit`, returns any value above `limit`.
  [[nodiscard]] double compute_deficit(const SiteList& sites, double target_share,
                                       double limit) const;
  /// Returns, for each site of the graph, the share of the sample times at which one more repeater
  /// there would have a path to the command post if `sites` have repeaters.
  [[nodiscard]] std::vector<double> compute_site_shares(const SiteList& sites) const;
  /// Returns the sample times at which a member of `division` has no path.
  [[nodiscard]] std::vector<double> list_gap_times_s(const SiteList& sites,
                                                     std::size_t division) const;

 private:
  using NodeSet = std::vector<std::uint64_t>;

  /// People of one division who are so near each other that their terrain losses count as equal.
  struct Node {
    Station station;
    std::size_t division = 0;
    std::uint32_t member_count = 0;
  };

  struct Sample {
    /// Node 0 is the command post, which has no members and may be a repeater.
    std::vector<Node> nodes;
    BitMatrix node_links;
    /// For each site, the nodes that it has a link to.
    std::vector<NodeSet> site_nodes;
  };

  /// The state of a breadth-first search from the command post. Searches reuse its memory.
  struct Search {
    NodeSet reached_nodes;
    NodeSet frontier_nodes;
    NodeSet next_nodes;
    /// The reached sites by ascending depth, and then the others.
    SiteList sites;
    std::size_t reached_site_count = 0;
    /// The sum of the depths of the reached people.
    std::uint64_t depth_sum = 0;
  };

  static std::vector<Node> list_nodes(const Scenario& scenario, std::span<const Division> divisions,
                                      double time_s);
  [[nodiscard]] Sample build_sample(std::vector<Node> nodes, const LinkCriterion& criterion) const;
  /// Returns true if `site` has a link to one of `nodes` or `other_sites`.
  [[nodiscard]] bool is_adjacent(const Sample& sample, std::size_t site, const NodeSet& nodes,
                                 std::span<const std::size_t> other_sites) const;
  void run_search(const Sample& sample, const SiteList& sites, std::size_t hop_count,
                  Search& search) const;
  /// Subtracts the people without a path in `sample` from the `shares` of their divisions.
  void subtract_unreached(const Sample& sample, const SiteList& sites, Search& search,
                          std::vector<double>& shares) const;

  std::size_t max_hop_count_;
  std::vector<Station> sites_;
  BitMatrix site_links_;
  std::vector<double> times_s_;
  std::vector<Sample> samples_;
  /// By division: its members times the number of samples.
  std::vector<double> sample_counts_;
};

}  // namespace ridgeline
