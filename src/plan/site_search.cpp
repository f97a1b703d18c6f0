#include "plan/site_search.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <map>
#include <numeric>

namespace ridgeline {
namespace {

constexpr double infinity = std::numeric_limits<double>::infinity();

struct Choice {
  std::size_t site = 0;
  double cost = infinity;
};

class SiteSearch {
 public:
  SiteSearch(const LinkGraph& graph, std::size_t existing_count, const SearchGoal& goal,
             const ProgressHandler& handle_progress)
      : graph_(graph),
        existing_count_(existing_count),
        goal_(goal),
        handle_progress_(handle_progress),
        sites_(existing_count) {
    std::iota(sites_.begin(), sites_.end(), 0);
  }

  SiteList run_search() {
    add_sites(std::nullopt);
    reduce_sites(false);
    if (goal_.survives_loss) {
      // The loss of a site that this loop adds leaves the first plan intact.
      for (const std::size_t lost_site : SiteList(sites_)) {
        add_sites(lost_site);
      }
      max_intact_deficit_ =
          graph_.compute_deficit(sites_, goal_.target_share, infinity) + share_tolerance;
      reduce_sites(true);
    }
    return sites_;
  }

 private:
  /// Returns the deficit of `sites` or, with `survives_loss`, the highest without any one of them.
  /// If that exceeds `limit`, returns any value above `limit`.
  [[nodiscard]] double compute_worst_deficit(const SiteList& sites, bool survives_loss,
                                             double target_share, double limit) const {
    if (!survives_loss) {
      return graph_.compute_deficit(sites, target_share, limit);
    }
    double deficit = sites.empty() ? graph_.compute_deficit(sites, target_share, limit) : 0;
    for (std::size_t index = 0; index < sites.size() && deficit <= limit; ++index) {
      deficit = std::max(
          deficit, graph_.compute_deficit(remove_site(sites, sites[index]), target_share, limit));
    }
    // A site without a backup does not lower the worst deficit, but still connects people.
    if (deficit <= limit && graph_.compute_deficit(sites, goal_.target_share, max_intact_deficit_) >
                                max_intact_deficit_) {
      return infinity;
    }
    return deficit;
  }

  /// Puts the site whose loss is worst first, so that `compute_worst_deficit` stops early.
  [[nodiscard]] SiteList sort_by_importance(SiteList sites) const {
    std::map<std::size_t, double> deficits;
    for (const std::size_t site : sites) {
      deficits[site] = graph_.compute_deficit(remove_site(sites, site), 1, infinity);
    }
    std::ranges::stable_sort(sites, std::greater<>(),
                             [&](std::size_t site) { return deficits[site]; });
    return sites;
  }

  /// Returns the site outside `sites_` with the lowest cost, and of equal ones the first.
  template <typename GetCost>
  [[nodiscard]] Choice find_best_site(const GetCost& get_cost) const {
    std::vector<double> costs(graph_.get_sites().size(), infinity);
    tbb::parallel_for(std::size_t{0}, costs.size(), [&](std::size_t site) {
      if (std::ranges::count(sites_, site) == 0) {
        costs[site] = get_cost(site);
      }
    });
    const auto best = std::ranges::min_element(costs);
    return best == costs.end() ? Choice{}
                               : Choice{static_cast<std::size_t>(best - costs.begin()), *best};
  }

  /// Returns, for each site outside `sites_`, the shortest chain of such sites that joins it to the
  /// component of the command post under `active_sites`. The chain is empty if there is none.
  [[nodiscard]] std::vector<SiteList> find_chains(const SiteList& active_sites) const {
    std::vector<double> shares = graph_.compute_site_shares(active_sites);
    for (const std::size_t site : sites_) {
      shares[site] = -1;
    }
    SiteList queue;
    const double min_share = shares.empty() ? 0 : std::ranges::max(shares) / 2;
    for (std::size_t site = 0; site < shares.size(); ++site) {
      if (shares[site] >= min_share && shares[site] > 0) {
        queue.push_back(site);
      }
    }
    std::ranges::stable_sort(queue, std::greater<>(),
                             [&](std::size_t site) { return shares[site]; });
    std::vector<SiteList> chains(shares.size());
    for (const std::size_t site : queue) {
      chains[site] = {site};
    }
    for (std::size_t index = 0; index < queue.size(); ++index) {
      visit_set_bits(graph_.get_site_links().get_row(queue[index]), [&](std::size_t site) {
        if (chains[site].empty() && shares[site] >= 0) {
          chains[site] = chains[queue[index]];
          chains[site].push_back(site);
          queue.push_back(site);
        }
      });
    }
    return chains;
  }

  /// Adds the site or chain that lowers the deficit most per repeater, until none does. A distant
  /// division needs a chain, because no single site connects anyone.
  void add_sites(std::optional<std::size_t> lost_site) {
    for (bool has_grown = true; has_grown;) {
      handle_progress_(fmt::format("Adding to {} sites", sites_.size() - existing_count_), 0);
      const SiteList active_sites = lost_site ? remove_site(sites_, *lost_site) : sites_;
      const double deficit = graph_.compute_deficit(active_sites, goal_.target_share, infinity);
      const std::vector<SiteList> chains = find_chains(active_sites);
      const auto get_cost = [&](const SiteList& additions) {
        if (additions.empty() ||
            sites_.size() - existing_count_ + additions.size() > goal_.max_repeater_count) {
          return infinity;
        }
        SiteList sites = active_sites;
        sites.insert(sites.end(), additions.begin(), additions.end());
        return (graph_.compute_deficit(sites, goal_.target_share, infinity) - deficit) /
               static_cast<double>(additions.size());
      };
      const Choice single = find_best_site([&](std::size_t site) { return get_cost({site}); });
      const Choice chain = find_best_site([&](std::size_t site) { return get_cost(chains[site]); });
      has_grown = std::min(single.cost, chain.cost) < -share_tolerance;
      if (has_grown) {
        const SiteList additions =
            chain.cost < single.cost ? chains[chain.site] : SiteList{single.site};
        sites_.insert(sites_.end(), additions.begin(), additions.end());
      }
    }
  }

  /// Removes one site, or replaces two with one, if the worst deficit stays within `limit`.
  bool try_removal(bool survives_loss, double limit) {
    const auto get_deficit = [&](const SiteList& sites) {
      return compute_worst_deficit(sites, survives_loss, goal_.target_share, limit);
    };
    for (std::size_t first = existing_count_; first < sites_.size(); ++first) {
      if (const SiteList sites = remove_site(sites_, sites_[first]); get_deficit(sites) <= limit) {
        sites_ = sites;
        return true;
      }
    }
    const std::size_t count = sites_.size() - existing_count_;
    StageProgress progress(handle_progress_, fmt::format("Reducing {} sites", count),
                           count * (count - 1) / 2);
    for (std::size_t first = existing_count_; first < sites_.size(); ++first) {
      for (std::size_t second = first + 1; second < sites_.size(); ++second) {
        const SiteList others = remove_site(remove_site(sites_, sites_[first]), sites_[second]);
        const SiteList sorted_others = sort_by_importance(others);
        const Choice choice = find_best_site(
            [&](std::size_t site) { return get_deficit(add_site(sorted_others, site)); });
        if (choice.cost <= limit) {
          sites_ = add_site(others, choice.site);
          return true;
        }
        progress.finish_step();
      }
    }
    return false;
  }

  /// Moves each site to where it connects the most people, beyond the target too, if the worst
  /// deficit stays within `limit`. Returns true if any moved.
  bool try_relocation(bool survives_loss, double limit) {
    bool has_moved = false;
    const std::size_t count = sites_.size() - existing_count_;
    StageProgress progress(handle_progress_, fmt::format("Moving {} sites", count), count);
    for (std::size_t index = existing_count_; index < sites_.size(); ++index) {
      const double max_cost =
          compute_worst_deficit(sites_, survives_loss, 1, infinity) - share_tolerance;
      const SiteList others = sort_by_importance(remove_site(sites_, sites_[index]));
      const Choice choice = find_best_site([&](std::size_t site) {
        const SiteList sites = add_site(others, site);
        const double cost = compute_worst_deficit(sites, survives_loss, 1, max_cost);
        return cost <= max_cost && compute_worst_deficit(sites, survives_loss, goal_.target_share,
                                                         limit) <= limit
                   ? cost
                   : infinity;
      });
      if (choice.cost <= max_cost) {
        sites_[index] = choice.site;
        has_moved = true;
      }
      progress.finish_step();
    }
    return has_moved;
  }

  void reduce_sites(bool survives_loss) {
    for (bool has_changed = true; has_changed;) {
      const double limit =
          compute_worst_deficit(sites_, survives_loss, goal_.target_share, infinity) +
          share_tolerance;
      has_changed = try_relocation(survives_loss, limit) || try_removal(survives_loss, limit);
    }
  }

  static SiteList add_site(SiteList sites, std::size_t site) {
    sites.push_back(site);
    return sites;
  }

  const LinkGraph& graph_;
  std::size_t existing_count_;
  SearchGoal goal_;
  const ProgressHandler& handle_progress_;
  SiteList sites_;
  /// Bounds the deficit without a loss while the search minimizes the one after a loss.
  double max_intact_deficit_ = infinity;
};

}  // namespace

SiteList remove_site(SiteList sites, std::size_t lost_site) {
  std::erase(sites, lost_site);
  return sites;
}

SiteList select_sites(const LinkGraph& graph, std::size_t existing_count, const SearchGoal& goal,
                      const ProgressHandler& handle_progress) {
  return SiteSearch(graph, existing_count, goal, handle_progress).run_search();
}

}  // namespace ridgeline
