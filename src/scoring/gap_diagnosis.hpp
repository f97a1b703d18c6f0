#pragma once

#include <optional>
#include <span>
#include <vector>

#include "scoring/command_post_tally.hpp"
#include "scoring/world.hpp"

namespace ridgeline {

/// Returns, for each radio, what keeps its reports from the command post in the current second of
/// `world`. An element is empty if the radio works and has a usable path. Uses ground truth only.
std::vector<std::optional<Diagnosis>> diagnose_radios(
    const World& world, std::span<const double> battery_shares,
    const std::optional<LinksInRange>& links_in_range);

}  // namespace ridgeline
