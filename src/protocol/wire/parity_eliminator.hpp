#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "protocol/platform/prefetch.hpp"
#include "protocol/wire/parity_block.hpp"

namespace ridgeline::core {

/// Gaussian elimination over GF(2), in small steps, so that the caller can pause it.
///
/// It works in place: once a row is a pivot, its bit in each later column holds the coefficient of
/// that pivot's column. The right-hand side is the last column, and so ends as the solution.
class ParityEliminator {
 public:
  static constexpr int max_column_count = 1280;

  using Word = std::uint32_t;
  /// The Cortex-M4 keeps the masks of this many columns in registers.
  static constexpr int firmware_lane_count = 4;
  static constexpr int lane_count = sizeof(void*) < 8 ? firmware_lane_count : 16;
  /// One word of each of `lane_count` columns, which compilers update with vector instructions.
  struct alignas(lane_count > firmware_lane_count ? lane_count * sizeof(Word)
                                                  : sizeof(Word)) Group {
    std::array<Word, lane_count> lanes{};
  };

  using Matrix = std::vector<Group>;

  /// `column_capacity` is at most `max_column_count`.
  explicit ParityEliminator(int column_capacity);

  [[nodiscard]] int get_column_capacity() const { return static_cast<int>(pivots_.size()); }
  [[nodiscard]] int get_row_capacity() const { return get_column_capacity() + spare_row_count; }

  /// Gives its memory to `spare`, which ends the current system. No other call may follow until
  /// `acquire_matrix`.
  void release_matrix(Matrix& spare) { spare = std::exchange(groups_, {}); }
  /// Takes the memory of `spare` if it has none, and allocates if that is too small.
  void acquire_matrix(Matrix& spare);

  /// Hides the cache misses of a small system.
  void prefetch_pivots() const { prefetch_values(std::span(pivots_).first(64)); }
  /// Starts a zero matrix. The right-hand side is column `column_count`.
  void reset(int row_count, int column_count);
  /// Sets `row_count` zero rows of the column `first_column + k` to the low bits of `bits` rotated
  /// left by `k`, for each `k` below `column_count`. `row_count` is from 1 to 64.
  void set_rows(unsigned first_column, unsigned column_count, unsigned first_row, int row_count,
                RowWord bits) {
    const RowWord mask = ~RowWord{0} >> (row_word_bits - row_count);
    const unsigned shift = first_row % word_bits;
    const unsigned end_bit = shift + row_count;
    for (unsigned column = first_column; column < first_column + column_count; ++column) {
      Group* const groups = &groups_[get_group_index(column, first_row / word_bits)];
      const unsigned lane = column % lane_count;
      const RowWord rows = bits & mask;
      groups[0].lanes[lane] |= static_cast<Word>(rows << shift);
      if (end_bit > word_bits) {
        const RowWord rest = rows >> (word_bits - shift);
        groups[1].lanes[lane] |= static_cast<Word>(rest);
        if (end_bit > 2 * word_bits) {
          groups[2].lanes[lane] |= static_cast<Word>(rest >> word_bits);
        }
      }
      bits = std::rotl(bits, 1);
    }
  }

  enum class Status : std::uint8_t { pending, singular, inconsistent, solved };
  /// Continues until the system is decided or `budget` is spent. Updating one word costs
  /// `word_cost`.
  Status eliminate_columns(int& budget, int word_cost);
  [[nodiscard]] int get_word_count() const { return word_count_; }

  /// Bit `k` of the result is set if the column `first_column + k` is part of the sum that equals
  /// the right-hand side. `column_count` is at most 32.
  [[nodiscard]] std::uint32_t get_solution(int first_column, int column_count) const {
    const Group* const groups = &groups_[get_group_index(column_count_, 0)];
    const unsigned lane = static_cast<unsigned>(column_count_) % lane_count;
    std::uint32_t bits = 0;
    for (int column = first_column + column_count; column-- > first_column;) {
      const unsigned row = pivots_[column];
      bits = 2 * bits + (groups[row / word_bits].lanes[lane] >> row % word_bits & 1U);
    }
    return bits;
  }

 private:
  static constexpr int word_bits = 32;
  static constexpr int spare_row_count = 64;
  static constexpr int max_word_count = (max_column_count + spare_row_count) / word_bits;

  [[nodiscard]] std::size_t get_group_index(unsigned column, unsigned word) const {
    return std::size_t{column / lane_count} * word_count_ + word;
  }
  [[nodiscard]] Word get_word(unsigned column, unsigned word) const {
    return groups_[get_group_index(column, word)].lanes[column % lane_count];
  }
  /// Returns the cost of adding one word of `column` to the later columns, in updated words. It is
  /// that of the firmware, so that a slice ends at the same word on every host.
  [[nodiscard]] int count_column_words(int column) const {
    return (column_count_ / firmware_lane_count + 3) * firmware_lane_count - column;
  }
  template <std::size_t word_count>
  void eliminate_short_columns(int& budget, int word_cost);
  void eliminate_block();
  Status eliminate_words(int& budget, int word_cost);
  /// Sets the pivot of `column`. Returns false if it has none.
  bool select_pivot(int column);
  /// Copies these words of `column`, without its pivot's bit.
  void fill_addends(int column, unsigned begin_word, unsigned end_word,
                    std::span<Word> addends) const;
  /// Returns a set row of `column` that is no pivot, or -1 if there is none.
  [[nodiscard]] int find_free_row(int column) const;

  int word_count_ = 0;
  int column_count_ = 0;
  /// The column that is being added to the later ones, and its next word.
  int column_ = 0;
  int word_ = 0;
  /// `eliminate_block` has done the work of the columns before this one, but not charged it.
  int block_end_ = 0;
  std::array<Word, max_word_count> pivot_mask_{};
  std::vector<std::uint16_t> pivots_;
  Matrix groups_;
};

}  // namespace ridgeline::core
