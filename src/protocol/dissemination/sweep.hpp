#pragma once

#include "protocol/dissemination/neighbor_table.hpp"

namespace ridgeline::core {

/// A radio's position in the sweep along the longest axis of the map.
struct SweepPosition {
  /// From 0 at the first radio to 1 at the last.
  float progress = 0;
  SiteSet later_sites = 0;
};

SweepPosition find_sweep_position(const NeighborTable& neighbors, RadioId radio_count);

}  // namespace ridgeline::core
