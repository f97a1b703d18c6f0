#include <gtest/gtest.h>

#include "faults/suite_case.hpp"
#include "medium/test_scenario.hpp"
#include "simulator/simulation.hpp"

namespace ridgeline {
namespace {

TEST(EmergencyWithoutFixTest, FlagOfARadioThatRestartsDuringAGnssOutageReachesEveryMap) {
  for (const CrashStorage storage : {CrashStorage::kept, CrashStorage::empty}) {
    Scenario scenario = make_static_scenario(make_star_positions(5, 200), 260);
    scenario.faults = {make_fault(FaultKind::gnss_outage, {0}, 200, 100),
                       make_fault(FaultKind::crash, {0}, 210, 0),
                       make_fault(FaultKind::emergency, {0}, 220, 100)};
    scenario.faults[1].storage = storage;
    const Report report = run_simulation(scenario, make_protocol(), {});
    EXPECT_TRUE(report.everyone.undelivered_flags.empty());
  }
}

}  // namespace
}  // namespace ridgeline
