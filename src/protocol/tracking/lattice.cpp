#include "protocol/tracking/lattice.hpp"

#include <algorithm>
#include <array>
#include <cstdlib>

#include "protocol/platform/divisor.hpp"

namespace ridgeline::core {
namespace {

std::int64_t divide_down(std::int64_t dividend, std::int32_t divisor) {
  const std::int64_t quotient = divide(dividend, divisor);
  return quotient - (dividend < quotient * divisor ? 1 : 0);
}

Cell find_nearest_cell(std::int64_t east_cm, std::int64_t north_cm) {
  const std::int64_t lower_row = divide_down(north_cm, row_height_cm);
  Cell nearest;
  std::int64_t nearest_square = -1;
  for (const std::int64_t row : {lower_row, lower_row + 1}) {
    const std::int64_t column = divide_down(east_cm - (row - 1) * half_pitch_cm, 2 * half_pitch_cm);
    const std::int64_t east_error = east_cm - (2 * column + row) * half_pitch_cm;
    const std::int64_t north_error = north_cm - row * row_height_cm;
    const std::int64_t square = east_error * east_error + north_error * north_error;
    if (nearest_square < 0 || square < nearest_square) {
      nearest = make_cell(column, row);
      nearest_square = square;
    }
  }
  return nearest;
}

}  // namespace

Cell find_nearest_cell(Position position) {
  return find_nearest_cell(position.east_cm, position.north_cm);
}

Cell scale_cell(Cell cell, std::int64_t numerator, std::int64_t denominator) {
  const Position center = get_cell_center(cell);
  return find_nearest_cell(divide(center.east_cm * numerator, denominator),
                           divide(center.north_cm * numerator, denominator));
}

Cell rotate_cell(Cell cell, int turn) {
  if (turn == 0) {
    return cell;
  }
  constexpr std::array<std::int64_t, turn_count> cosines = {1000,  866,  500,  0, -500, -866,
                                                            -1000, -866, -500, 0, 500,  866};
  const std::int64_t cosine = cosines[static_cast<std::size_t>(turn % turn_count)];
  const std::int64_t sine = cosines[static_cast<std::size_t>((turn + 9) % turn_count)];
  const Position center = get_cell_center(cell);
  return find_nearest_cell((center.east_cm * cosine - center.north_cm * sine) / 1000,
                           (center.east_cm * sine + center.north_cm * cosine) / 1000);
}

std::uint32_t get_ring_index(Cell cell) {
  const std::uint32_t ring = get_ring(cell);
  // Rotates by -60 degrees until the cell lies on the first side of the ring.
  int column = cell.column;
  int row = cell.row;
  std::uint32_t side = 0;
  for (; column <= 0 || row < 0; ++side) {
    const int rotated_row = -column;
    column += row;
    row = rotated_row;
  }
  return side * ring + static_cast<std::uint32_t>(row);
}

}  // namespace ridgeline::core
