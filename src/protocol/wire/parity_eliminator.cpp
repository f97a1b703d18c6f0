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
template <std::size_t addend_count>
[[gnu::always_inline]] inline void add_to_columns(std::span<Group> groups, std::size_t word_count,
                                                  std::size_t pivot_word, unsigned pivot_shift,
                                                  std::size_t first_word,
                                                  std::span<const Word, addend_count> addends) {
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

template <typename Function>
RIDGELINE_VECTOR_CLONES auto call_vectorized(Function function) {
  return function();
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

/// Does what `eliminate_words` does while `budget` lasts for whole columns, in far fewer
/// instructions.
template <std::size_t word_count>
[[gnu::always_inline]] inline void ParityEliminator::eliminate_short_columns(int& budget,
                                                                             int word_cost) {
  const int column_count = column_count_;
  const std::span groups = std::span(groups_).first(word_count * count_groups(column_count));
  std::array<Word, word_count> pivot_mask;
  std::copy_n(pivot_mask_.begin(), word_count, pivot_mask.begin());
  int remaining_budget = budget;
  int column = column_;
  for (; column < column_count; ++column) {
    const int cost = word_cost * count_column_words(column) * static_cast<int>(word_count);
    const std::span rest = groups.subspan(static_cast<unsigned>(column) / lane_count * word_count);
    std::array<Word, word_count> addends;
    std::size_t pivot_word = 0;
    Word free_rows = 0;
    for (std::size_t word = word_count; word-- > 0;) {
      addends[word] = rest[word].lanes[static_cast<unsigned>(column) % lane_count];
      const Word rows = addends[word] & ~pivot_mask[word];
      pivot_word = rows != 0 ? word : pivot_word;
      free_rows = rows != 0 ? rows : free_rows;
    }
    if (free_rows == 0 || cost >= remaining_budget) {
      break;
    }
    for (std::size_t word = 0; word < word_count; ++word) {
      const Word pivot_bit = free_rows & -free_rows & -static_cast<Word>(word == pivot_word);
      pivot_mask[word] |= pivot_bit;
      addends[word] ^= pivot_bit;
    }
    const unsigned pivot_shift = std::countr_zero(free_rows);
    pivots_[column] = pivot_word * word_bits + pivot_shift;
    add_to_columns(rest, word_count, pivot_word, pivot_shift, 0,
                   std::span<const Word, word_count>(addends));
    remaining_budget -= cost;
  }
  std::ranges::copy(pivot_mask, pivot_mask_.begin());
  column_ = column;
  budget = remaining_budget;
}

[[gnu::always_inline]] inline ParityEliminator::Status ParityEliminator::eliminate_words(
    int& budget, int word_cost) {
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
    const int cost = word_cost * count_column_words(column_);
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
                   pivot % word_bits, word_, std::span<const Word>(addends).subspan(word_, count));
    word_ += count;
    budget -= count * cost;
    if (budget <= 0) {
      return Status::pending;
    }
  }
  return find_free_row(column_count_) < 0 ? Status::solved : Status::inconsistent;
}

ParityEliminator::Status ParityEliminator::eliminate_columns(int& budget, int word_cost) {
  return call_vectorized([&]() __attribute__((always_inline)) {
    // Most systems have at most 128 rows.
    switch (word_ == 0 ? word_count_ : 0) {
      case 1:
        eliminate_short_columns<1>(budget, word_cost);
        break;
      case 2:
        eliminate_short_columns<2>(budget, word_cost);
        break;
      case 3:
        eliminate_short_columns<3>(budget, word_cost);
        break;
      case 4:
        eliminate_short_columns<4>(budget, word_cost);
        break;
      default:
        break;
    }
    return eliminate_words(budget, word_cost);
  });
}

inline int ParityEliminator::find_free_row(int column) const {
  for (int word = 0; word < word_count_; ++word) {
    if (const Word rows = get_word(column, word) & ~pivot_mask_[word]; rows != 0) {
      return word_bits * word + std::countr_zero(rows);
    }
  }
  return -1;
}

}  // namespace ridgeline::core
