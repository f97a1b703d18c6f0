#include "daemon/cold_start_bound.hpp"

#include <gtest/gtest.h>

namespace ridgeline {
namespace {

TEST(ColdStartBoundTest, AppliesForAMinuteAfterTheFirstFixOnly) {
  ColdStartBound bound;
  for (const HostTimeUs fix_us : {0, 100'000'000}) {
    for (int index = 0; index < 5; ++index) {
      bound.record_missing_fix();
    }
    bound.record_fix(fix_us);
    EXPECT_EQ(bound.get_accuracy_m(fix_us + 59'000'000) > 517, fix_us == 0);
    EXPECT_EQ(bound.get_accuracy_m(fix_us + 60'000'000), 0);
  }
}

}  // namespace
}  // namespace ridgeline
