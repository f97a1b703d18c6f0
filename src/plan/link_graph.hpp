#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "plan/divisions.hpp"
#include "plan/progress.hpp"
#include "plan/stations.hpp"
#include "scoring/bit_matrix.hpp"

namespace ridgeline {

/// Indices into `LinkGraph::get_sites`.
using SiteList = std::vector<std::size_t>;

/// The links between people and sites at sample times throughout a scenario. At each time, the
/// people who are connected without any repeater are merged into one *island*, so that testing a
/// set of sites evaluates no terrain profile. Const methods are thread-safe.
class LinkGraph {
 public:
  /// Requires `scenario.command_post`.
  LinkGraph(const Scenario& scenario, const LinkCriterion& criterion,
            std::span<const Division> divisions, std::vector<Station> sites,
            const ProgressHandler& handle_progress);

  [[nodiscard]] const std::vector<Station>& get_sites() const { return sites_; }
  [[nodiscard]] std::size_t get_division_count() const { return sample_counts_.size(); }
  [[nodiscard]] const BitMatrix& get_site_links() const { return site_links_; }
  /// Returns, for each division, the share of its members and sample times with a path to the
  /// command post if `sites` have repeaters.
  [[nodiscard]] std::vector<double> compute_connected_shares(const SiteList& sites) const;
  /// Returns, for each site of the graph, the share of the sample times at which one more repeater
  /// there would have a path to the command post if `sites` have repeaters.
  [[nodiscard]] std::vector<double> compute_site_shares(const SiteList& sites) const;

 private:
  using IslandSet = std::vector<std::uint64_t>;

  struct Sample {
    std::size_t command_post_island = 0;
    std::size_t word_count = 0;
    /// Indexed by `island * get_division_count() + division`.
    std::vector<std::uint32_t> member_counts;
    /// For each site, `word_count` words with a bit for each island that it has a link to.
    std::vector<std::uint64_t> site_islands;

    [[nodiscard]] std::span<const std::uint64_t> get_islands(std::size_t site) const {
      return std::span(site_islands).subspan(site * word_count, word_count);
    }
  };

  /// The islands and sites that have a path to the command post.
  struct Component {
    IslandSet islands;
    SiteList sites;
  };

  [[nodiscard]] Sample build_sample(const Scenario& scenario, const LinkCriterion& criterion,
                                    std::span<const Division> divisions, double time_s) const;
  [[nodiscard]] bool is_adjacent(const Sample& sample, const Component& component,
                                 std::size_t site) const;
  /// Reuses the memory of `component`.
  void find_component(const Sample& sample, const SiteList& sites, Component& component) const;

  std::vector<Station> sites_;
  BitMatrix site_links_;
  std::vector<Sample> samples_;
  /// By division: its members times the number of samples.
  std::vector<double> sample_counts_;
};

}  // namespace ridgeline
