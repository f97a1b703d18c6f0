#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "faults/suite_case.hpp"
#include "scenario/radio_profile.hpp"

namespace ridgeline {
namespace {

/// Simulates 40 radios on a 4 km x 2 km perimeter for five minutes.
Report simulate_small_incident(std::vector<std::string> overrides) {
  overrides.insert(overrides.end(), {"duration_s=300", "generator.radio_count=40",
                                     "generator.crew_size=5", "generator.length_m=4000",
                                     "generator.width_m=2000", "generator.departure_s=150"});
  return simulate_suite_case("reference.toml", overrides);
}

void expect_live_maps(const Report& report) {
  EXPECT_EQ(report.violations.get_failure_count(), 0);
  EXPECT_GT(report.scored_entry_count, 100'000);
  EXPECT_GE(report.accuracy.live_share, 0.99);
}

TEST(HardwareTest, PromisesHoldUnderEachProfile) {
  for (const RadioProfile& profile : list_radio_profiles()) {
    SCOPED_TRACE(profile.name);
    expect_live_maps(simulate_small_incident({"radio.profile=" + std::string(profile.name)}));
  }
}

TEST(HardwareTest, PromisesHoldUnderEachFaultOfTheRadioOrTheBand) {
  for (const std::string keys :
       {"kind='deaf', random=4", "kind='stuck_transmitter', random=1, duration_s=20",
        "kind='foreign_carrier', duty=0.1", "kind='second_incident', radios='all', east_m=1000",
        "kind='airborne', random=2, altitude_m=300"}) {
    SCOPED_TRACE(keys);
    expect_live_maps(simulate_small_incident({"fault=[{at_s=60, " + keys + "}]"}));
  }
}

TEST(ExpectedFailureHardwareTest, RadioThatIsDeafFromItsBootIsOnTheOtherMaps) {
  const std::uint64_t rebuild_count =
      simulate_small_incident({"fault=[{at_s=0, kind='deaf', radios=[3]}]"})
          .violations.get_count(Check::rebuild);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rebuild_count, 0), "rebuild_count");
}

}  // namespace
}  // namespace ridgeline
