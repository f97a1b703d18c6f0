// A spare device runs for a while with the number of a radio that is in use. The maps near it take
// its keyframe, and then apply the steps of the original device to that base.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "protocol/harness/test_mesh.hpp"

namespace ridgeline::harness {
namespace {

constexpr RadioId radio_count = 7;
constexpr RadioId spare_device = radio_count - 1;
constexpr double spacing_m = 300;
constexpr int spare_boot_s = 60;
constexpr int spare_stop_s = 200;
constexpr int duration_s = 900;

/// Returns the number of maps on which radio 0 is live outside its radius.
int count_wrong_maps(const TestMesh& mesh) {
  int wrong_map_count = 0;
  for (RadioId observer = 1; observer < spare_device; ++observer) {
    const MapEntry entry = mesh.get_entry(observer, 0);
    if (entry.status == EntryStatus::live &&
        mesh.get_error_m(observer, 0) > entry.radius_cm / 100.0) {
      ++wrong_map_count;
    }
  }
  return wrong_map_count;
}

/// Runs until `spare_stop_s`. From `spare_boot_s` on, `spare_device` has the number 0.
void run_with_spare_device(TestMesh& mesh) {
  mesh.settings.assign(coded_settings.begin(), coded_settings.end());
  for (RadioId radio = 0; radio < radio_count; ++radio) {
    mesh.get_radio(radio).track = make_patrol_track({radio * spacing_m, 0}, duration_s);
    // The scorer assumes one device per number.
    mesh.get_radio(radio).is_view_checked = false;
  }
  mesh.get_radio(spare_device).provisioning.radio_id = 0;
  mesh.run_until(0);
  mesh.crash_radio(spare_device);
  mesh.run_until(spare_boot_s);
  ASSERT_EQ(count_wrong_maps(mesh), 0);

  mesh.boot_radio(spare_device);
  mesh.run_until(spare_stop_s);
  ASSERT_GT(count_wrong_maps(mesh), 0);
  mesh.crash_radio(spare_device);
}

TEST(DuplicateNumberTest, RestartOfTheRemainingDeviceRepairsTheMaps) {
  TestMesh mesh(make_provisioning(radio_count), spacing_m);
  ASSERT_NO_FATAL_FAILURE(run_with_spare_device(mesh));
  mesh.crash_radio(0);
  mesh.boot_radio(0);
  mesh.run_until(spare_stop_s + 60);
  EXPECT_EQ(count_wrong_maps(mesh), 0);
  EXPECT_EQ(mesh.get_entry(spare_device - 1, 0).status, EntryStatus::live);
}

TEST(ExpectedFailureDuplicateNumberTest, MapsRecoverAfterTheSpareDeviceStops) {
  TestMesh mesh(make_provisioning(radio_count), spacing_m);
  ASSERT_NO_FATAL_FAILURE(run_with_spare_device(mesh));
  mesh.run_until(duration_s);
  const int wrong_map_count = count_wrong_maps(mesh);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(wrong_map_count, 0), "wrong_map_count");
}

}  // namespace
}  // namespace ridgeline::harness
