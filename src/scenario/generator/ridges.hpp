#pragma once

#include <cstdint>

#include "scenario/table_reader.hpp"
#include "scenario/terrain.hpp"

namespace ridgeline {

/// The `[terrain.generator]` table. The defaults are fitted to a real mountain range; see
/// journal/condition-suite.md.
struct RidgeSettings {
  /// Independent of the scenario's seed, so that one landscape can host many incidents.
  std::uint32_t seed = 1;
  /// Side of the square grid, whose center is the incident's origin.
  double size_m = 30'000;
  /// Approximate height of a main ridge above the adjacent valley floor.
  double relief_m = 280;
  /// Wavelength of the main ridges.
  double ridge_spacing_m = 2400;
};

RidgeSettings read_ridge_settings(TableReader& table);

/// Returns branching ridges with sharp crests. A larger `size_m` extends the same landscape.
ElevationGrid generate_ridges(const RidgeSettings& settings);

}  // namespace ridgeline
