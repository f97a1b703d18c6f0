#include <gtest/gtest.h>

#include "faults/suite_case.hpp"
#include "medium/test_scenario.hpp"

namespace ridgeline {
namespace {

std::uint64_t count_rebuild_violations(double first_fix_s) {
  Scenario scenario =
      make_static_scenario({{0, 0}, {50, 0}, {100, 0}, {150, 0}, {200, 0}, {250, 0}}, 130);
  scenario.gnss_error.first_fix_s = first_fix_s;
  std::uint64_t violation_count = 0;
  for (scenario.seed = 1; scenario.seed <= 10; ++scenario.seed) {
    violation_count += simulate_scenario(scenario).violations.get_count(Check::rebuild);
  }
  return violation_count;
}

TEST(FirstFixTest, MapsAreBuiltAfterTheLatestAcceptedFirstFix) {
  EXPECT_EQ(count_rebuild_violations(30), 0U);
  EXPECT_EQ(count_rebuild_violations(104.5), 0U);
}

}  // namespace
}  // namespace ridgeline
