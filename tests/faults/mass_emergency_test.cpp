#include <gtest/gtest.h>

#include "fuzz/random_scenario.hpp"
#include "simulator/simulation.hpp"

namespace ridgeline {
namespace {

/// 83 of 84 radios raise their flags, and 83 then restart with empty storage.
TEST(MassEmergencyTest, SoleHolderReturnsAllFlagsToEveryMap) {
  SimulationOptions options;
  options.thread_count = 1;
  for (const std::string_view name : {default_protocol_name, std::string_view("slotted")}) {
    const Report report = run_simulation(draw_scenario(131'679), Protocol(name), options);
    EXPECT_EQ(report.violations.get_count(Check::emergency), 0) << name;
  }
}

}  // namespace
}  // namespace ridgeline
