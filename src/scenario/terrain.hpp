#pragma once

#include <cstddef>
#include <cstdint>
#include <ostream>
#include <span>
#include <vector>

#include "scenario/bounds.hpp"
#include "scenario/vector2.hpp"

namespace ridgeline {

/// A map shades the terrain with at most this many cells on a side.
inline constexpr std::size_t max_map_grid_side = 256;

/// Ground elevation on a rectangular grid in the incident's east-north plane.
struct ElevationGrid {
  std::size_t column_count = 0;
  std::size_t row_count = 0;
  Vector2 cell_size_m;
  /// Center of the cell in row 0, column 0.
  Vector2 southwest_m;
  /// Row-major, with rows from south to north. In a loaded scenario, every value is valid.
  std::vector<float> elevations_m;
  /// Per cell, 0 if the source file has no data there and its elevation is extrapolated. May be
  /// empty.
  std::vector<std::uint8_t> outline_flags{};

  [[nodiscard]] Vector2 get_center_m(std::size_t cell) const;
  [[nodiscard]] bool is_within_outline(std::size_t cell) const {
    return outline_flags.empty() || outline_flags[cell] != 0;
  }
  /// Returns the outer edges of the cells.
  [[nodiscard]] Bounds get_bounds() const;
  /// Interpolates bilinearly. Outside the grid, returns the elevation of the nearest edge.
  [[nodiscard]] double get_elevation_m(Vector2 position_m) const;
  /// Fills `profile_m` with the elevations at `start_m`, `start_m + step_m`, and so on.
  void fill_profile(Vector2 start_m, Vector2 step_m, std::span<float> profile_m) const;
  /// Replaces each NaN with the nearest valid value. Returns false if there is none.
  bool fill_missing_cells();
};

/// Resamples `grid` to at most `max_map_grid_side` cells on a side.
ElevationGrid make_map_grid(const ElevationGrid& grid);
/// Writes an ESRI ASCII grid in the incident's coordinates. Extrapolated cells get no data.
void write_elevation_grid(const ElevationGrid& grid, std::ostream& stream);

}  // namespace ridgeline
