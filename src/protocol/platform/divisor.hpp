#pragma once

#include <bit>
#include <cstdint>

namespace ridgeline::core {

/// A positive divisor that is used often. Dividends from 0 to 2^31 - 1 take one multiplication
/// (Granlund and Montgomery, 1994).
class Divisor {
 public:
  constexpr explicit Divisor(int value = 1)
      : value_(value),
        shift_(dividend_bits + std::bit_width(static_cast<std::uint32_t>(value - 1))),
        reciprocal_(static_cast<std::uint32_t>(((std::uint64_t{1} << shift_) - 1) / value + 1)) {}

  friend constexpr std::int64_t operator/(std::int64_t dividend, const Divisor& divisor) {
    if (dividend >> dividend_bits != 0) [[unlikely]] {
      return dividend / divisor.value_;
    }
    return static_cast<std::int64_t>(static_cast<std::uint32_t>(dividend) *
                                         std::uint64_t{divisor.reciprocal_} >>
                                     divisor.shift_);
  }

 private:
  static constexpr unsigned dividend_bits = 31;

  int value_;
  unsigned shift_;
  std::uint32_t reciprocal_;
};

}  // namespace ridgeline::core
