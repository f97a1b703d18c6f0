#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace ridgeline::core {

/// A set of indices below a bound, with one bit for each.
class IndexSet {
 public:
  static constexpr std::uint16_t no_index = UINT16_MAX;

  explicit IndexSet(std::size_t index_count) : words_((index_count + word_bits - 1) / word_bits) {}

  [[nodiscard]] bool contains(std::size_t index) const {
    return (words_[index / word_bits] & get_mask(index)) != 0;
  }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  /// Returns the least member from `index` on, or `no_index`.
  [[nodiscard]] std::uint16_t find_next(std::size_t index) const {
    for (; !empty() && index < words_.size() * word_bits; index += word_bits - index % word_bits) {
      if (const std::uint32_t word = words_[index / word_bits] >> index % word_bits; word != 0) {
        return static_cast<std::uint16_t>(index + std::countr_zero(word));
      }
    }
    return no_index;
  }
  void insert(std::size_t index) {
    size_ += contains(index) ? 0 : 1;
    words_[index / word_bits] |= get_mask(index);
  }
  /// Returns true if `index` was a member.
  bool erase(std::size_t index) {
    const bool was_member = contains(index);
    size_ -= was_member ? 1 : 0;
    words_[index / word_bits] &= ~get_mask(index);
    return was_member;
  }
  void clear() {
    std::ranges::fill(words_, 0);
    size_ = 0;
  }

 private:
  static constexpr std::size_t word_bits = 32;
  static std::uint32_t get_mask(std::size_t index) { return 1U << index % word_bits; }

  std::vector<std::uint32_t> words_;
  std::size_t size_ = 0;
};

}  // namespace ridgeline::core
