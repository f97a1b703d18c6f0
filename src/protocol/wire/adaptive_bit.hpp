#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>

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

/// Stands in for a `RangeEncoder`, and only sums the code lengths.
class BitCounter {
 public:
  static constexpr bool is_encoder = true;

  void code_fraction(std::uint32_t zero_weight, std::uint32_t total_weight, const bool& bit) {
    const std::uint32_t weight = bit ? total_weight - zero_weight : zero_weight;
    // The firmware has no memory for the table.
    if constexpr (sizeof(void*) == 8) {
      if (total_weight == AdaptiveBit::total_weight) {
        bit_count_ += get_length_table()[weight];
        return;
      }
    }
    bit_count_ += get_length(weight, total_weight);
  }
  [[nodiscard]] float get_bit_count() const { return bit_count_; }

 private:
  using LengthTable = std::array<float, AdaptiveBit::total_weight + 1>;

  static float get_length(std::uint32_t weight, std::uint32_t total_weight) {
    return std::log2(static_cast<float>(total_weight) / static_cast<float>(weight));
  }
  /// Returns `get_length` for each weight of an `AdaptiveBit`.
  static const LengthTable& get_length_table() {
    static const LengthTable table = [] {
      LengthTable lengths{};
      for (std::uint32_t weight = 1; weight < lengths.size(); ++weight) {
        lengths[weight] = get_length(weight, AdaptiveBit::total_weight);
      }
      return lengths;
    }();
    return table;
  }

  float bit_count_ = 0;
};

}  // namespace ridgeline::core
