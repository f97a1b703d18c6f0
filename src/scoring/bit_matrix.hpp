#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace ridgeline {

inline constexpr std::size_t bits_per_word = 64;

constexpr std::size_t get_word_count(std::size_t bit_count) {
  return (bit_count + bits_per_word - 1) / bits_per_word;
}

constexpr bool test_bit(std::span<const std::uint64_t> words, std::size_t index) {
  return ((words[index / bits_per_word] >> (index % bits_per_word)) & 1U) != 0;
}

constexpr void set_bit(std::span<std::uint64_t> words, std::size_t index) {
  words[index / bits_per_word] |= std::uint64_t{1} << (index % bits_per_word);
}

constexpr void clear_bit(std::span<std::uint64_t> words, std::size_t index) {
  words[index / bits_per_word] &= ~(std::uint64_t{1} << (index % bits_per_word));
}

/// Calls `visit(index)` for each set bit, in ascending order.
template <typename Visitor>
void visit_set_bits(std::span<const std::uint64_t> words, Visitor visit) {
  for (std::size_t word_index = 0; word_index < words.size(); ++word_index) {
    for (std::uint64_t word = words[word_index]; word != 0; word &= word - 1) {
      visit(word_index * bits_per_word + static_cast<std::size_t>(std::countr_zero(word)));
    }
  }
}

/// Square matrix of bits, all 0 at first. Distinct rows may be written in parallel.
class BitMatrix {
 public:
  explicit BitMatrix(std::size_t row_count = 0)
      : row_word_count_(get_word_count(row_count)), words_(row_count * row_word_count_) {}

  [[nodiscard]] std::span<std::uint64_t> get_row(std::size_t row) {
    return std::span(words_).subspan(row * row_word_count_, row_word_count_);
  }
  [[nodiscard]] std::span<const std::uint64_t> get_row(std::size_t row) const {
    return std::span(words_).subspan(row * row_word_count_, row_word_count_);
  }
  void set_cell(std::size_t row, std::size_t column) { set_bit(get_row(row), column); }
  [[nodiscard]] bool test_cell(std::size_t row, std::size_t column) const {
    return test_bit(get_row(row), column);
  }
  friend bool operator==(const BitMatrix&, const BitMatrix&) = default;

 private:
  std::size_t row_word_count_;
  std::vector<std::uint64_t> words_;
};

/// Returns the lowest index that is set in both. They must have the same size.
inline std::optional<std::size_t> find_common_bit(std::span<const std::uint64_t> first,
                                                  std::span<const std::uint64_t> second) {
  for (std::size_t word = 0; word < first.size(); ++word) {
    if (const std::uint64_t common = first[word] & second[word]; common != 0) {
      return word * bits_per_word + static_cast<std::size_t>(std::countr_zero(common));
    }
  }
  return std::nullopt;
}

}  // namespace ridgeline
