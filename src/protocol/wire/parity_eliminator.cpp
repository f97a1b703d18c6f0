#include "protocol/wire/parity_eliminator.hpp"

#include <algorithm>
#include <bit>
#include <span>

#include "protocol/platform/vector_clones.hpp"

namespace ridgeline::core {
namespace {

using Word = ParityEliminator::Word;
using Group = ParityEliminator::Group;
constexpr int lane_count = ParityEliminator::lane_count;

/// Returns the groups that hold one word of `column_count` columns and the right-hand side.
constexpr int count_groups(int column_count) { return column_count / lane_count + 1; }

/// Adds `addends` to the words from `first_word` on of each column in `groups` that has bit
/// `pivot_shift` of word `pivot_word` set. A column has `word_count` words.
RIDGELINE_VECTOR_CLONES
void add_to_columns(std::span<Group> groups, std::size_t word_count, std::size_t pivot_word,
                    unsigned pivot_shift, std::size_t first_word, std::span<const Word> addends) {
  for (std::size_t first = 0; first < groups.size(); first += word_count) {
    std::array<Word, lane_count> masks;
#pragma GCC unroll 16
    for (int lane = 0; lane < lane_count; ++lane) {
      masks[lane] = -(groups[first + pivot_word].lanes[lane] >> pivot_shift & 1U);
    }
    Group* target = &groups[first + first_word];
    for (const Word addend : addends) {
#pragma GCC unroll 16
      for (int lane = 0; lane < lane_count; ++lane) {
        target->lanes[lane] ^= addend & masks[lane];
      }
      ++target;
      // GCC otherwise vectorizes this loop too, which has few iterations.
      asm volatile("");
    }
  }
}

}  // namespace

ParityEliminator::ParityEliminator(int column_capacity)
    : pivots_(column_capacity),
      groups_((get_row_capacity() + word_bits - 1) / word_bits * count_groups(column_capacity)) {}

void ParityEliminator::reset(int row_count, int column_count) {
  word_count_ = (row_count + word_bits - 1) / word_bits;
  column_count_ = column_count;
  column_ = word_ = 0;
  pivot_mask_ = {};
  std::fill_n(groups_.begin(), word_count_ * count_groups(column_count), Group{});
}

ParityEliminator::Status ParityEliminator::eliminate_columns(int& budget, int word_cost) {
  // The cost is that of the firmware, so that a slice ends at the same word on every host.
  const int stride = (column_count_ / firmware_lane_count + 1) * firmware_lane_count;
  const std::span groups = std::span(groups_).first(word_count_ * count_groups(column_count_));
  for (; column_ < column_count_; ++column_, word_ = 0) {
    if (word_ == 0) {
      const int pivot = find_free_row(column_);
      if (pivot < 0) {
        return Status::singular;
      }
      pivots_[column_] = pivot;
      pivot_mask_[pivot / word_bits] |= Word{1} << pivot % word_bits;
    }
    const int cost = word_cost * (stride - column_ + 2 * firmware_lane_count);
    int count = word_count_ - word_;
    if (count * cost > budget) {
      count = std::min(count, std::max(0, budget - 1) / cost + 1);
    }
    if (count == 0) {
      continue;
    }
    const unsigned pivot = pivots_[column_];
    const Word pivot_bit = Word{1} << pivot % word_bits;
    std::array<Word, max_word_count> addends;
    for (unsigned word = word_; word < static_cast<unsigned>(word_ + count); ++word) {
      addends[word] = get_word(column_, word) & ~(word == pivot / word_bits ? pivot_bit : 0);
    }
    // The first group may include this and finished columns. Neither is read again in these words.
    add_to_columns(groups.subspan(get_group_index(column_ + 1, 0)), word_count_, pivot / word_bits,
                   pivot % word_bits, word_, std::span(addends).subspan(word_, count));
    word_ += count;
    budget -= count * cost;
    if (budget <= 0) {
      return Status::pending;
    }
  }
  return find_free_row(column_count_) < 0 ? Status::solved : Status::inconsistent;
}

int ParityEliminator::find_free_row(int column) const {
  for (int word = 0; word < word_count_; ++word) {
    if (const Word rows = get_word(column, word) & ~pivot_mask_[word]; rows != 0) {
      return word_bits * word + std::countr_zero(rows);
    }
  }
  return -1;
}

}  // namespace ridgeline::core
