#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/wire/range_coder.hpp"

namespace ridgeline::core {

/// A binary model that follows recent bits, in integers, so that both ends agree bit for bit.
class AdaptiveBit {
 public:
  static constexpr int total_weight = 1 << 14;

  /// A 1 has the probability `percent` at first, with the weight of `count` bits. The estimate
  /// covers about the last `max_count` bits, at most 256.
  constexpr AdaptiveBit(int percent, int count, int max_count)
      : one_weight_(total_weight * percent / 100),
        count_(count),
        max_count_(max_count),
        reciprocal_(get_reciprocal(count)) {}

  template <typename Coder>
  void code_bit(Coder& coder, bool& bit) {
    coder.code_fraction(static_cast<std::uint32_t>(total_weight - one_weight_), total_weight, bit);
    if (count_ < max_count_) {
      reciprocal_ = get_reciprocal(++count_);
    }
    // Equals `distance / count_`. A division would be half of the time of a bitmap's decoding.
    const auto distance =
        static_cast<std::uint32_t>(bit ? total_weight - one_weight_ : one_weight_);
    const auto change = static_cast<int>(std::uint64_t{distance} * reciprocal_ >> reciprocal_bits);
    one_weight_ = bit ? std::min(one_weight_ + change, total_weight - min_weight)
                      : std::max(one_weight_ - change, min_weight);
  }

 private:
  static constexpr int min_weight = total_weight / 512;
  /// Makes the quotient exact for a dividend up to `total_weight` and a divisor up to 256.
  static constexpr unsigned reciprocal_bits = 23;

  static constexpr std::uint32_t get_reciprocal(int count) {
    return (1U << reciprocal_bits) / static_cast<std::uint32_t>(count) + 1;
  }

  int one_weight_;
  int count_;
  int max_count_;
  std::uint32_t reciprocal_;
};

/// An encoder that only measures the length of its code.
struct BitCounter : RangeEncoder {
  BitCounter() : RangeEncoder({}) {}
};

}  // namespace ridgeline::core
