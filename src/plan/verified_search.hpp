#pragma once

#include "plan/plan.hpp"

namespace ridgeline {

/// Selects among `stations`, of which the first `existing_count` have repeaters. The search fits
/// its few sample times, so each result is tested on many more, and the search repeats with times
/// that failed. Returns the test's graph, which has only the selected sites.
LinkGraph select_verified_sites(const Scenario& scenario, const PlanSettings& settings,
                                const std::vector<Station>& stations, std::size_t existing_count,
                                const ProgressHandler& handle_progress);

/// Returns the indices from 0 to `count - 1`.
SiteList list_first_sites(std::size_t count);

}  // namespace ridgeline
