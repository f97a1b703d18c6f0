// The promises and limits that coded gossip is known to miss.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "faults/suite_case.hpp"
#include "fuzz/random_scenario.hpp"

namespace ridgeline {
namespace {

std::uint64_t count_violations(const Scenario& scenario, Check check) {
  return simulate_scenario(scenario).violations.get_count(check);
}

void expect_known_violation(const Scenario& scenario, Check check) {
  const std::uint64_t violation_count = count_violations(scenario, check);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(violation_count, 0), "violation_count");
}

// 100 radios at 30% loss need a margin of 14 dB to capture a frame.
TEST(CollisionTest, SmallRosterStartsWithoutACollisionCollapse) {
  Scenario scenario = draw_scenario(31'000'186);
  scenario.duration_s = 130;
  EXPECT_EQ(count_violations(scenario, Check::rebuild), 0);
}

// All 122 radios raise their flags during a boot loop, and need 14 dB to capture a frame.
TEST(ExpectedFailureCodedTest, FlagsArriveInTimeAfterAMassRestart) {
  Scenario scenario = draw_scenario(45'001'147);
  scenario.duration_s = 340;
  expect_known_violation(scenario, Check::emergency);
}

}  // namespace
}  // namespace ridgeline
