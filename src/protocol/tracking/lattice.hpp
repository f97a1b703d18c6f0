#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstdlib>

#include "protocol/types.hpp"

namespace ridgeline::core {

inline constexpr std::int64_t half_pitch_cm = 345;
inline constexpr std::int64_t row_height_cm = 597;

/// No point is farther than this from the nearest cell center.
inline constexpr std::uint32_t max_rounding_cm = 399;
/// Mean length of a displacement per ring, over all directions.
inline constexpr std::uint32_t ring_length_cm = 630;

/// The number of directions that `rotate_cell` distinguishes.
inline constexpr int turn_count = 12;

/// Axial coordinates on a hexagonal lattice with a 6.9 m pitch. Also used for displacements.
/// Arithmetic wraps, so that any authenticated input has a defined result.
struct Cell {
  std::int16_t column = 0;
  std::int16_t row = 0;
  friend bool operator==(const Cell&, const Cell&) = default;
};

constexpr Cell make_cell(std::int64_t column, std::int64_t row) {
  return {static_cast<std::int16_t>(column), static_cast<std::int16_t>(row)};
}
constexpr Cell operator+(Cell left, Cell right) {
  return make_cell(left.column + right.column, left.row + right.row);
}
constexpr Cell operator-(Cell left, Cell right) {
  return make_cell(left.column - right.column, left.row - right.row);
}

/// Approximates the length of a vector to within 3%, without a square root.
inline std::int64_t estimate_length(std::int64_t east, std::int64_t north) {
  const std::int64_t major = std::max(std::abs(east), std::abs(north));
  const std::int64_t minor = std::min(std::abs(east), std::abs(north));
  return std::max(major, (7 * major + 4 * minor) / 8);
}

constexpr Position get_cell_center(Cell cell) {
  return {static_cast<std::int32_t>((2 * cell.column + cell.row) * half_pitch_cm),
          static_cast<std::int32_t>(cell.row * row_height_cm)};
}
Cell find_nearest_cell(Position position);
/// Returns the cell nearest to `cell * numerator / denominator`.
Cell scale_cell(Cell cell, std::int64_t numerator, std::int64_t denominator);

/// Returns the cell nearest to `cell` rotated counterclockwise by `turn >= 0` twelfths of a circle.
Cell rotate_cell(Cell cell, int turn);

/// Returns the number of lattice steps from the origin. Ring `k > 0` has `6 * k` cells.
inline std::uint32_t get_ring(Cell cell) {
  return static_cast<std::uint32_t>(
      std::max({std::abs(cell.column), std::abs(cell.row), std::abs(cell.column + cell.row)}));
}
/// Returns the cell's counterclockwise index in its ring, which must not be 0.
std::uint32_t get_ring_index(Cell cell);
/// Returns the cell with the index `side * ring + offset` in its ring.
inline Cell get_ring_cell(std::uint32_t ring, std::uint32_t side, std::uint32_t offset) {
  // The side that starts at one corner points in the direction of the corner after the next.
  static constexpr std::array<Cell, 8> corners = {
      {{1, 0}, {0, 1}, {-1, 1}, {-1, 0}, {0, -1}, {1, -1}, {1, 0}, {0, 1}}};
  const Cell corner = corners[side];
  const Cell direction = corners[side + 2];
  return make_cell(corner.column * std::int64_t{ring} + direction.column * std::int64_t{offset},
                   corner.row * std::int64_t{ring} + direction.row * std::int64_t{offset});
}

}  // namespace ridgeline::core
