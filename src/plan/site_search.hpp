#pragma once

#include <cstddef>
#include <optional>

#include "plan/link_graph.hpp"

namespace ridgeline {

/// Smaller differences between shares are rounding errors.
inline constexpr double share_tolerance = 1e-9;

struct SearchGoal {
  /// The least connected share of each division.
  double target_share = 0.99;
  /// Whether the target must also hold without any one repeater.
  bool survives_loss = false;
  std::size_t max_repeater_count = 30;
};

/// Returns `sites` without `lost_site`.
SiteList remove_site(SiteList sites, std::size_t lost_site);

/// Returns few sites that meet `goal`, or come nearest to it. The first `existing_count` sites of
/// `graph` have repeaters already, and the result starts with them. The problem contains set cover,
/// so the search is a heuristic: no site of the result can be removed, and no two replaced by one.
SiteList select_sites(const LinkGraph& graph, std::size_t existing_count, const SearchGoal& goal,
                      const ProgressHandler& handle_progress);

}  // namespace ridgeline
