#pragma once

#include <array>
#include <cstdint>

#include "protocol/wire/parity_block.hpp"

namespace ridgeline::core {

/// Gaussian elimination over GF(2) that adds one column at a time, so that the caller can pause it.
/// It works in place: once a row is a pivot, its bit holds the coefficient of that pivot's column.
class ParityEliminator {
 public:
  static constexpr int max_column_count = 512;
  static constexpr int max_word_count = 9;
  using Vector = std::array<RowWord, max_word_count>;

  /// Starts an empty matrix whose columns have `word_count` words.
  void reset(int word_count);
  /// Returns false if `column` depends on the earlier ones. Requires a column count below
  /// `max_column_count`.
  bool add_column(const Vector& column);
  /// Replaces `vector` with its coefficients. Returns false if it is no sum of columns.
  bool solve(Vector& vector) const { return reduce_vector(vector.data()) < 0; }
  /// Returns whether `column` is part of the sum that `solve` found.
  [[nodiscard]] bool get_coefficient(const Vector& solution, int column) const {
    return (solution[pivots_[column] / row_word_bits] >> pivots_[column] % row_word_bits & 1U) != 0;
  }
  [[nodiscard]] int get_column_count() const { return column_count_; }
  [[nodiscard]] int get_word_count() const { return word_count_; }

 private:
  /// Returns a row in which `vector` differs from the span of the columns, or -1 if there is none.
  int reduce_vector(RowWord* vector) const;

  int word_count_ = 0;
  int column_count_ = 0;
  Vector pivot_mask_{};
  std::array<std::uint16_t, max_column_count> pivots_{};
  /// Column `c` starts at `c * word_count_`.
  std::array<RowWord, max_column_count * max_word_count> basis_{};
};

}  // namespace ridgeline::core
