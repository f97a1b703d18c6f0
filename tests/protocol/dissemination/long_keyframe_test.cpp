// In a large roster, most reports have a short slot, which holds only the common keyframes.
#include <gtest/gtest.h>

#include "protocol/harness/test_mesh.hpp"

namespace ridgeline::harness {
namespace {

/// The parameter is the distance east of the origin.
using LongKeyframeTest = testing::TestWithParam<double>;

TEST_P(LongKeyframeTest, RadiosWithAWideGnssBoundAreLiveWithinTwoMinutes) {
  const double east_m = GetParam();
  constexpr int running_count = 9;
  TestMesh mesh(make_provisioning(700));
  mesh.run_until(0);
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    mesh.crash_radio(radio);
  }
  for (int index = 0; index < running_count; ++index) {
    const auto radio = static_cast<RadioId>(index * 71);
    mesh.get_radio(radio).track = make_patrol_track({east_m + index * 600, 0}, 300);
    mesh.get_radio(radio).filter_sample = [](GnssSample sample) {
      sample.accuracy_cm = 2000;
      return sample;
    };
    mesh.boot_radio(radio, Bytes{});
  }
  mesh.run_until(120);
  EXPECT_EQ(mesh.count_entries_not_live(), 0);
  EXPECT_EQ(mesh.format_violations(), "");
}

INSTANTIATE_TEST_SUITE_P(Distances, LongKeyframeTest, testing::Values(0, 90'000));

}  // namespace
}  // namespace ridgeline::harness
