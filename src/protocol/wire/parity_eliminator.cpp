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
/// Columns of up to this many words stay in registers.
constexpr int max_short_word_count = 4;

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

/// A processor with caches adds this many columns to the later ones in one pass over the matrix.
constexpr int block_column_count = 8;
constexpr bool uses_blocks = lane_count % block_column_count == 0;

/// One word of the addend of each pivot of a block.
using BlockWords = std::array<Word, block_column_count>;

/// Adds addend `k` to each column in `groups` that had bit `pivots[k]` set before the call.
[[gnu::always_inline]] inline void add_block_to_columns(
    std::span<Group> groups, const std::array<unsigned, block_column_count>& pivots,
    std::span<const BlockWords> addends) {
  constexpr unsigned word_bits = 8 * sizeof(Word);
  for (std::size_t first = 0; first < groups.size(); first += addends.size()) {
    std::array<Group, block_column_count> masks;
#pragma GCC unroll 8
    for (int index = 0; index < block_column_count; ++index) {
      const Group& source = groups[first + pivots[index] / word_bits];
#pragma GCC unroll 16
      for (int lane = 0; lane < lane_count; ++lane) {
        masks[index].lanes[lane] = -(source.lanes[lane] >> pivots[index] % word_bits & 1U);
      }
    }
    Group* target = &groups[first];
    for (const BlockWords& words : addends) {
      std::array<Word, lane_count> sums;
#pragma GCC unroll 1
      for (int lane = 0; lane < lane_count; ++lane) {
        Word sum = 0;
#pragma GCC unroll 8
        for (int index = 0; index < block_column_count; ++index) {
          sum ^= words[index] & masks[index].lanes[lane];
        }
        sums[lane] = sum;
      }
#pragma GCC unroll 16
      for (int lane = 0; lane < lane_count; ++lane) {
        target->lanes[lane] ^= sums[lane];
      }
      ++target;
      asm volatile("");
    }
  }
}

template <typename Function>
RIDGELINE_VECTOR_CLONES auto call_vectorized(Function function) {
  return function();
}

}  // namespace

ParityEliminator::ParityEliminator(int column_capacity) : pivots_(column_capacity) {
  Matrix no_matrix;
  acquire_matrix(no_matrix);
}

void ParityEliminator::acquire_matrix(Matrix& spare) {
  if (groups_.empty()) {
    groups_.swap(spare);
    groups_.resize((get_row_capacity() + word_bits - 1) / word_bits *
                   count_groups(get_column_capacity()));
  }
}

void ParityEliminator::reset(int row_count, int column_count) {
  word_count_ = (row_count + word_bits - 1) / word_bits;
  column_count_ = column_count;
  column_ = word_ = block_end_ = 0;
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

/// Eliminates the columns from `column_` to the end of their block, or up to a singular one.
[[gnu::always_inline]] inline void ParityEliminator::eliminate_block() {
  const auto word_count = static_cast<std::size_t>(word_count_);
  const std::span groups = std::span(groups_)
                               .first(word_count * count_groups(column_count_))
                               .subspan(get_group_index(column_, 0));
  const int end = std::min(column_count_, (column_ / block_column_count + 1) * block_column_count);
  std::array<unsigned, block_column_count> pivots{};
  std::array<BlockWords, max_word_count> block_addends;
  std::fill_n(block_addends.begin(), word_count, BlockWords{});
  for (block_end_ = column_; block_end_ < end && select_pivot(block_end_); ++block_end_) {
    const int index = block_end_ - column_;
    const unsigned pivot = pivots[index] = pivots_[block_end_];
    std::array<Word, max_word_count> addends;
    fill_addends(block_end_, 0, word_count, addends);
    add_to_columns(groups.first(word_count), word_count, pivot / word_bits, pivot % word_bits, 0,
                   std::span<const Word>(addends).first(word_count));
    // An earlier addend that changes this pivot's bit also causes this addition.
    BlockWords masks = block_addends[pivot / word_bits];
#pragma GCC unroll 1
    for (int other = 0; other < block_column_count; ++other) {
      masks[other] = -((masks[other] >> pivot % word_bits & 1U) | Word{other == index});
    }
    for (std::size_t word = 0; word < word_count; ++word) {
      const Word addend = addends[word];
#pragma GCC unroll 1
      for (int other = 0; other < block_column_count; ++other) {
        block_addends[word][other] ^= addend & masks[other];
      }
      asm volatile("");
    }
  }
  add_block_to_columns(groups.subspan(word_count), pivots,
                       std::span(block_addends).first(word_count));
}

[[gnu::always_inline]] inline ParityEliminator::Status ParityEliminator::eliminate_words(
    int& budget, int word_cost) {
  const std::span groups = std::span(groups_).first(word_count_ * count_groups(column_count_));
  for (; column_ < column_count_; ++column_, word_ = 0) {
    if (word_ == 0 && column_ >= block_end_) {
      if (uses_blocks && word_count_ > max_short_word_count) {
        eliminate_block();
      }
      if (column_ >= block_end_ && !select_pivot(column_)) {
        return Status::singular;
      }
    }
    const int cost = word_cost * count_column_words(column_);
    int count = word_count_ - word_;
    if (count * cost > budget) {
      count = std::min(count, std::max(0, budget - 1) / cost + 1);
    }
    if (count == 0) {
      continue;
    }
    if (column_ >= block_end_) {
      const unsigned pivot = pivots_[column_];
      std::array<Word, max_word_count> addends;
      fill_addends(column_, word_, word_ + count, addends);
      // The first group may include this and finished columns. Neither is read again in these
      // words.
      add_to_columns(groups.subspan(get_group_index(column_ + 1, 0)), word_count_,
                     pivot / word_bits, pivot % word_bits, word_,
                     std::span<const Word>(addends).subspan(word_, count));
    }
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
      case max_short_word_count:
        eliminate_short_columns<max_short_word_count>(budget, word_cost);
        break;
      default:
        break;
    }
    return eliminate_words(budget, word_cost);
  });
}

inline bool ParityEliminator::select_pivot(int column) {
  const int pivot = find_free_row(column);
  if (pivot >= 0) {
    pivots_[column] = pivot;
    pivot_mask_[pivot / word_bits] |= Word{1} << pivot % word_bits;
  }
  return pivot >= 0;
}

inline void ParityEliminator::fill_addends(int column, unsigned begin_word, unsigned end_word,
                                           std::span<Word> addends) const {
  const unsigned pivot = pivots_[column];
  const Word pivot_bit = Word{1} << pivot % word_bits;
  for (unsigned word = begin_word; word < end_word; ++word) {
    addends[word] = get_word(column, word) & ~(word == pivot / word_bits ? pivot_bit : 0);
  }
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
