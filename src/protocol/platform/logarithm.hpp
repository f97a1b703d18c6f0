#pragma once

#include <bit>
#include <cstdint>
#include <numbers>

namespace ridgeline::core {

/// Returns the binary logarithm of a positive `value` to within 0.00003, and exactly for a power of
/// two. Unlike `std::log2`, it is the same on all hosts, and takes 20 instructions on a Cortex-M4.
constexpr float estimate_log2(std::uint32_t value) {
  constexpr std::uint32_t one_bits = std::bit_cast<std::uint32_t>(1.0F);
  constexpr unsigned mantissa_width = 23;
  const auto bits = std::bit_cast<std::uint32_t>(static_cast<float>(value));
  const auto mantissa = std::bit_cast<float>(one_bits | bits % (1U << mantissa_width));
  // The logarithm of the mantissa is twice the series of artanh(ratio), and `ratio` is below 1/3.
  const float ratio = (mantissa - 1) / (mantissa + 1);
  const float square = ratio * ratio;
  const float series =
      ratio * (1 + square * (1.0F / 3 + square * (1.0F / 5 + square * (1.0F / 7))));
  return static_cast<float>((bits - one_bits) >> mantissa_width) +
         2 * std::numbers::log2e_v<float> * series;
}

}  // namespace ridgeline::core
