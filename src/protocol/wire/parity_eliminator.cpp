#include "protocol/wire/parity_eliminator.hpp"

#include <algorithm>
#include <bit>

namespace ridgeline::core {

ParityEliminator::ParityEliminator(int column_capacity)
    : pivots_(column_capacity),
      words_((get_row_capacity() + word_bits - 1) / word_bits * (column_capacity + lane_count)) {}

void ParityEliminator::reset(int row_count, int column_count) {
  word_count_ = (row_count + word_bits - 1) / word_bits;
  column_count_ = column_count;
  column_ = word_ = 0;
  stride_ = (column_count + lane_count) / lane_count * lane_count;
  pivot_mask_ = {};
  std::fill_n(words_.begin(), word_count_ * stride_, 0);
}

ParityEliminator::Status ParityEliminator::eliminate_columns(int& budget, int word_cost) {
  for (; column_ < column_count_; ++column_, word_ = 0) {
    if (word_ == 0) {
      const int pivot = find_free_row(column_);
      if (pivot < 0) {
        return Status::singular;
      }
      pivots_[column_] = pivot;
      pivot_mask_[pivot / word_bits] |= Word{1} << pivot % word_bits;
    }
    const int cost = word_cost * (stride_ - column_ + 2 * lane_count);
    while (word_ < word_count_) {
      add_pivot_column(word_++);
      budget -= cost;
      if (budget <= 0) {
        return Status::pending;
      }
    }
  }
  return find_free_row(column_count_) < 0 ? Status::solved : Status::inconsistent;
}

/// Adds `word` of `column_` to each later column that has the pivot row set, except for that row.
inline void ParityEliminator::add_pivot_column(int word) {
  const unsigned stride = stride_;
  const unsigned pivot = pivots_[column_];
  const Word pivot_bit = Word{1} << pivot % word_bits;
  const Word* const selectors = words_.data() + pivot / word_bits * stride;
  Word* const targets = words_.data() + word * stride;
  const Word addend = targets[column_] & ~(targets == selectors ? pivot_bit : 0);
  // The first group may include finished columns, which are not read again.
  for (std::size_t first = (column_ + 1U) / lane_count * lane_count; first < stride;
       first += lane_count) {
    std::array<Word, lane_count> sums;
#pragma GCC unroll 4
    for (int lane = 0; lane < lane_count; ++lane) {
      const Word mask = (selectors[first + lane] & pivot_bit) != 0 ? ~Word{0} : 0;
      sums[lane] = targets[first + lane] ^ (addend & mask);
    }
#pragma GCC unroll 4
    for (int lane = 0; lane < lane_count; ++lane) {
      targets[first + lane] = sums[lane];
    }
  }
}

int ParityEliminator::find_free_row(int column) const {
  for (int word = 0; word < word_count_; ++word) {
    if (const Word rows = words_[word * stride_ + column] & ~pivot_mask_[word]; rows != 0) {
      return word_bits * word + std::countr_zero(rows);
    }
  }
  return -1;
}

}  // namespace ridgeline::core
