#pragma once

#include <bit>
#include <cstdint>

#ifdef __x86_64__
#include <emmintrin.h>
#endif

namespace ridgeline::core {

/// Returns the XOR of `value` rotated left by each bit position that is set in `factor`.
constexpr std::uint64_t sum_rotations(std::uint64_t value, std::uint32_t factor) {
  std::uint64_t sum = 0;
  for (; factor != 0; factor &= factor - 1) {
    sum ^= std::rotl(value, std::countr_zero(factor));
  }
  return sum;
}

/// Returns `sum_rotations(value, factor)` with 32-bit registers: the product of a half and a power
/// of two has both parts of the rotated half.
constexpr std::uint64_t sum_rotations_of_halves(std::uint64_t value, std::uint32_t factor) {
  const auto low_half = static_cast<std::uint32_t>(value);
  const auto high_half = static_cast<std::uint32_t>(value >> 32U);
  std::uint64_t sum = 0;
  while (factor != 0) {
    const std::uint32_t lowest_bit = factor & -factor;
    // The parts have no bit in common, so one multiply-accumulate instruction joins them.
    sum ^=
        std::rotl(std::uint64_t{high_half} * lowest_bit, 32) + std::uint64_t{low_half} * lowest_bit;
    factor ^= lowest_bit;
  }
  return sum;
}

/// Returns `sum_rotations(value, factor)`, which is a carry-less product modulo x^64 + 1. On x86-64
/// one instruction replaces the loop, whose branch is unpredictable.
inline std::uint64_t multiply_cyclic(std::uint64_t value, std::uint32_t factor) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("pclmul")) [[likely]] {
    __m128i product = _mm_cvtsi64_si128(static_cast<std::int64_t>(value));
    // The intrinsic could not be inlined into code that is compiled for every x86-64 processor.
    asm volatile("pclmulqdq $0, %1, %0" : "+x"(product) : "x"(_mm_cvtsi64_si128(factor)));
    return static_cast<std::uint64_t>(
        _mm_cvtsi128_si64(_mm_xor_si128(product, _mm_unpackhi_epi64(product, product))));
  }
#endif
  return sizeof(void*) == 4 ? sum_rotations_of_halves(value, factor) : sum_rotations(value, factor);
}

}  // namespace ridgeline::core
