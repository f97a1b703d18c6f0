#include "daemon/vehicle_signal.hpp"

#include <gtest/gtest.h>

namespace ridgeline {
namespace {

TEST(VehicleSignalTest, FasterKindAppliesAtOnceAndSlowerKindAfterTheLargestLag) {
  VehicleSignal signal(RadioKind::foot);
  signal.set_kind(100'000'000, RadioKind::aircraft);
  EXPECT_EQ(signal.get_sample_kind(100'000'000), RadioKind::aircraft);
  signal.set_kind(200'000'000, RadioKind::vehicle);
  signal.set_kind(201'000'000, RadioKind::foot);
  // A repeated request does not extend the wait.
  signal.set_kind(205'000'000, RadioKind::foot);
  EXPECT_EQ(signal.get_sample_kind(207'000'000), RadioKind::aircraft);
  EXPECT_EQ(signal.get_sample_kind(208'100'000), RadioKind::foot);
}

}  // namespace
}  // namespace ridgeline
