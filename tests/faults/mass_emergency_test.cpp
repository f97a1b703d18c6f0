#include <gtest/gtest.h>

#include "fuzz/random_scenario.hpp"
#include "simulator/simulation.hpp"

namespace ridgeline {
namespace {

/// 83 of 84 radios raise their flags, and 83 then restart with empty storage.
TEST(MassEmergencyTest, SoleHolderReturnsAllFlagsToEveryMap) {
  SimulationOptions options;
  options.thread_count = 1;
  const Report report =
      run_simulation(draw_scenario(131'679), Protocol(default_protocol_name), options);
  EXPECT_EQ(report.violations.counts.at(static_cast<std::size_t>(Check::emergency)), 0);
}

}  // namespace
}  // namespace ridgeline
