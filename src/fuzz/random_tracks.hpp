#pragma once

#include <cstdint>

#include "scenario/random.hpp"
#include "scenario/scenario.hpp"

namespace ridgeline {

/// Draws a geometry, and movement that reaches the `[motion]` limits of `scenario` exactly.
Tracks draw_tracks(RandomGenerator random, const Scenario& scenario, std::uint32_t radio_count);
/// The same for crews along a chain, a ring or a strip, 4 to 6.5 times `channel.range_m` from end
/// to end.
Tracks draw_multihop_tracks(RandomGenerator random, const Scenario& scenario,
                            std::uint32_t radio_count);

}  // namespace ridgeline
