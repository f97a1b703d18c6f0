#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>

namespace ridgeline::core {

/// Returns `dividend / divisor` for a positive `divisor`. A microcontroller divides 32 bits in one
/// instruction, and 64 bits in about 60.
constexpr std::int64_t divide(std::int64_t dividend, std::int64_t divisor) {
  const auto narrow_dividend = static_cast<std::ptrdiff_t>(dividend);
  const auto narrow_divisor = static_cast<std::ptrdiff_t>(divisor);
  return narrow_dividend == dividend && narrow_divisor == divisor ? narrow_dividend / narrow_divisor
                                                                  : dividend / divisor;
}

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
