#include "protocol/platform/divisor.hpp"

#include <gtest/gtest.h>

namespace ridgeline::core {
namespace {

TEST(Divisor, EqualsIntegerDivision) {
  constexpr std::int64_t limit = std::int64_t{1} << 31U;
  for (int value = 1; value <= 70'000; ++value) {
    const Divisor divisor(value);
    const std::int64_t multiple = (limit - 1) / value * value;
    for (const std::int64_t dividend :
         {-limit, std::int64_t{-1}, std::int64_t{0}, std::int64_t{value} - 1, std::int64_t{value},
          multiple - 1, multiple, limit - 1, limit, limit * limit}) {
      ASSERT_EQ(dividend / divisor, dividend / value)
          << "dividend=" << dividend << " value=" << value;
    }
  }
}

}  // namespace
}  // namespace ridgeline::core
