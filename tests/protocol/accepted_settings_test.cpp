// Settings and conditions that the core accepts, but under which it breaks a promise.
#include <gtest/gtest-spi.h>

#include "protocol/emergency_fixture.hpp"
#include "protocol/sole_holder.hpp"

namespace ridgeline::harness {
namespace {

/// Returns how many of 10 runs deliver a missed flag late, to a radio that returns to its holder.
int count_late_flags(IncidentTimeS shift_s) {
  int late_count = 0;
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Provisioning provisioning = make_provisioning(3);
    provisioning.budget.shift_s = shift_s;
    TestMesh mesh(provisioning, 50, seed);
    start_without_gnss(mesh);
    mesh.get_radio(0).is_isolated = true;
    mesh.set_emergency(2, true);
    mesh.run_until(30);
    EXPECT_TRUE(mesh.get_entry(1, 2).has_emergency);
    mesh.crash_radio(2);
    mesh.run_until(1800);
    mesh.get_radio(0).is_isolated = false;
    mesh.run_until(1920);
    late_count += mesh.get_entry(0, 2).has_emergency ? 0 : 1;
  }
  return late_count;
}

TEST(LongShiftTest, MissedFlagArrivesWithin120Seconds) {
  EXPECT_EQ(count_late_flags(50'400), 0);
  EXPECT_EQ(count_late_flags(59'760), 0);
}

using ExpectedFailureNoTimeTest = EmergencyTest;

TEST_F(ExpectedFailureNoTimeTest, RestartWithoutGnssShowsTheStoredPositions) {
  warm_up_mesh();
  mesh.crash_radio(subject);
  disable_gnss(observer);
  restart_radio(observer, 1);
  run_for(700);
  const EntryStatus status = get_subject_entry().status;
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(status, EntryStatus::unknown), "status");
  enable_gnss(observer);
  run_for(120);
  EXPECT_EQ(get_subject_entry().status, EntryStatus::recovered);
}

}  // namespace
}  // namespace ridgeline::harness
