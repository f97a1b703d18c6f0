#include <gtest/gtest.h>

#include <algorithm>

#include "protocol/mesh_test.hpp"

namespace ridgeline::harness {
namespace {

/// Returns the largest share of an hour in which one of 4 walking radios transmitted.
double measure_hourly_airtime(double limit, bool has_crash_loop) {
  Provisioning provisioning = make_provisioning(4);
  provisioning.budget.hourly_airtime = limit;
  TestMesh mesh(provisioning);
  for (RadioId radio = 0; radio < 4; ++radio) {
    mesh.get_radio(radio).track = make_patrol_track({radio * 1500.0, 0}, 3600);
  }
  for (int time_s = 100; time_s <= 3600; time_s += 100) {
    mesh.run_until(time_s);
    for (RadioId radio = 0; has_crash_loop && radio < 4; ++radio) {
      mesh.crash_radio(radio);
      mesh.boot_radio(radio, Bytes{});
    }
  }
  std::vector<double> shares(4);
  for (const AirFrame& frame : mesh.get_frames()) {
    shares.at(frame.sender) += static_cast<double>(frame.end_us - frame.start_us) / 3600e6;
  }
  return std::ranges::max(shares);
}

/// The parameter is true if all radios restart with empty storage every 100 s.
using HourlyAirtimeTest = testing::TestWithParam<bool>;

TEST_P(HourlyAirtimeTest, LimitBelowTheDemandHoldsAndIsUsed) {
  const double limit = measure_hourly_airtime(1, GetParam()) / 2;
  const double share = measure_hourly_airtime(limit, GetParam());
  EXPECT_LE(share, limit);
  EXPECT_GT(share, limit / 2);
}

INSTANTIATE_TEST_SUITE_P(CrashLoop, HourlyAirtimeTest, testing::Bool());

}  // namespace
}  // namespace ridgeline::harness
