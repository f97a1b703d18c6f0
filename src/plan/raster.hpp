#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <vector>

#include "scenario/bounds.hpp"

namespace ridgeline {

/// A division of a rectangle into nearly square cells, numbered by rows from the southwest.
class Raster {
 public:
  /// The result has about `cell_count` cells.
  Raster(const Bounds& area, std::size_t cell_count) : area_(area) {
    const Vector2 size_m = area.high - area.low;
    const double side_m = std::sqrt(size_m.east * size_m.north / static_cast<double>(cell_count));
    const double column_count = std::ceil(size_m.east / side_m);
    const double row_count = std::ceil(size_m.north / side_m);
    column_count_ = static_cast<std::size_t>(column_count);
    row_count_ = static_cast<std::size_t>(row_count);
    cell_size_m_ = {size_m.east / column_count, size_m.north / row_count};
  }

  [[nodiscard]] const Bounds& get_area() const { return area_; }
  [[nodiscard]] std::size_t get_cell_count() const { return column_count_ * row_count_; }
  [[nodiscard]] Vector2 get_center_m(std::size_t cell) const {
    return get_southwest_m(cell) + cell_size_m_ / 2;
  }
  /// Requires a position within the area.
  [[nodiscard]] std::size_t find_cell(Vector2 position_m) const {
    const Vector2 offset_m = position_m - area_.low;
    const auto column = static_cast<std::size_t>(offset_m.east / cell_size_m_.east);
    const auto row = static_cast<std::size_t>(offset_m.north / cell_size_m_.north);
    return std::min(row, row_count_ - 1) * column_count_ + std::min(column, column_count_ - 1);
  }
  /// Returns one rectangle for each run of cells in a row for which `is_selected(cell)` holds.
  template <typename Predicate>
  [[nodiscard]] std::vector<Bounds> list_runs(const Predicate& is_selected) const {
    std::vector<Bounds> runs;
    for (std::size_t cell = 0; cell < get_cell_count(); ++cell) {
      if (is_selected(cell)) {
        if (cell % column_count_ == 0 || !is_selected(cell - 1)) {
          runs.emplace_back().include(get_southwest_m(cell));
        }
        runs.back().include(get_southwest_m(cell) + cell_size_m_);
      }
    }
    return runs;
  }

 private:
  [[nodiscard]] Vector2 get_southwest_m(std::size_t cell) const {
    const std::size_t row = cell / column_count_;
    return area_.low + Vector2{static_cast<double>(cell % column_count_) * cell_size_m_.east,
                               static_cast<double>(row) * cell_size_m_.north};
  }

  Bounds area_;
  std::size_t column_count_ = 0;
  std::size_t row_count_ = 0;
  Vector2 cell_size_m_;
};

}  // namespace ridgeline
