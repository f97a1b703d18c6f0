#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "scoring/bit_matrix.hpp"

namespace ridgeline {

/// Counts how many sets had each bit. One word holds the same binary digit of 64 counters, so a
/// set takes a few operations per word, and the memory grows only with the counts' logarithm.
class BitCounters {
 public:
  /// All sets must have the same size.
  void add_set(std::span<const std::uint64_t> set) {
    for (std::size_t word = 0; word < set.size(); ++word) {
      std::uint64_t carry = set[word];
      for (std::size_t digit = 0; carry != 0; ++digit) {
        if (digit == digits_.size()) {
          digits_.emplace_back(set.size());
        }
        digits_[digit][word] ^= carry;
        carry &= ~digits_[digit][word];
      }
    }
  }

  [[nodiscard]] std::uint32_t get_count(std::size_t index) const {
    std::uint32_t count = 0;
    for (std::size_t digit = 0; digit < digits_.size(); ++digit) {
      count |= (test_bit(digits_[digit], index) ? 1U : 0U) << digit;
    }
    return count;
  }

 private:
  /// The least significant first.
  std::vector<std::vector<std::uint64_t>> digits_;
};

}  // namespace ridgeline
