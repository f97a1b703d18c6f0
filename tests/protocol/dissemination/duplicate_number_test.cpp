// A spare device runs for a while with the number of a radio that is in use. The maps near it take
// its keyframe, until the radios between the two devices have found the conflict.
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

/// Runs until `spare_stop_s`. From `spare_boot_s` on, `spare_device` has the number 0. Returns the
/// largest `count_wrong_maps` of that time.
int run_with_spare_device(TestMesh& mesh) {
  for (RadioId radio = 0; radio < radio_count; ++radio) {
    mesh.get_radio(radio).track = make_patrol_track({radio * spacing_m, 0}, duration_s);
    // The scorer assumes one device per number.
    mesh.get_radio(radio).is_view_checked = false;
  }
  mesh.get_radio(spare_device).provisioning.radio_id = 0;
  mesh.run_until(0);
  mesh.crash_radio(spare_device);
  mesh.run_until(spare_boot_s);
  EXPECT_EQ(count_wrong_maps(mesh), 0);

  mesh.boot_radio(spare_device);
  int wrong_map_count = 0;
  mesh.run_until(spare_stop_s,
                 [&] { wrong_map_count = std::max(wrong_map_count, count_wrong_maps(mesh)); });
  mesh.crash_radio(spare_device);
  return wrong_map_count;
}

void expect_live_entries(const TestMesh& mesh) {
  for (RadioId observer = 1; observer < spare_device; ++observer) {
    EXPECT_EQ(mesh.get_entry(observer, 0).status, EntryStatus::live) << "observer=" << observer;
  }
}

TEST(DuplicateNumberTest, MapsRecoverAfterTheSpareDeviceStops) {
  TestMesh mesh(make_provisioning(radio_count), spacing_m);
  ASSERT_GT(run_with_spare_device(mesh), 0);
  mesh.run_until(duration_s, [&] { ASSERT_EQ(count_wrong_maps(mesh), 0); });
  expect_live_entries(mesh);
}

/// Returns the number of running radios that report `subject` as duplicated.
int count_alarms(TestMesh& mesh, RadioId subject) {
  int alarm_count = 0;
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    const std::unique_ptr<Node>& node = mesh.get_radio(radio).node;
    alarm_count += node && node->is_number_duplicated(subject) ? 1 : 0;
  }
  return alarm_count;
}

TEST(DuplicateNumberTest, AllRadiosRaiseAnAlarmUntilTheNumberIsUniqueAgain) {
  TestMesh mesh(make_provisioning(radio_count), spacing_m);
  run_with_spare_device(mesh);
  for (RadioId subject = 0; subject < radio_count; ++subject) {
    EXPECT_EQ(count_alarms(mesh, subject), subject == 0 ? radio_count - 1 : 0);
  }
  mesh.run_until(duration_s);
  EXPECT_EQ(count_alarms(mesh, 0), 0);
}

// The frames of both devices collide, so the only other radio holds at most one variant.
TEST(ExpectedFailureDuplicateNumberTest, SingleOtherRadioRaisesAnAlarm) {
  TestMesh mesh(make_provisioning(3), spacing_m);
  mesh.get_radio(2).provisioning.radio_id = 0;
  for (RadioId radio = 0; radio < 3; ++radio) {
    mesh.get_radio(radio).is_view_checked = false;
  }
  mesh.run_until(spare_stop_s);
  const int alarm_count = count_alarms(mesh, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(alarm_count, 0), "alarm_count");
}

TEST(ExpectedFailureDuplicateNumberTest, NoMapShowsTheSpareDeviceAsLive) {
  TestMesh mesh(make_provisioning(radio_count), spacing_m);
  const int wrong_map_count = run_with_spare_device(mesh);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(wrong_map_count, 0), "wrong_map_count");
}

// The devices move alike, so their recent steps are equal and only the tracks differ.
TEST(DuplicateNumberTest, MapsRecoverIfTheGroupsMergeAfterTheSpareDeviceStops) {
  constexpr int max_recovery_s = 120;
  for (int merge_s = spare_stop_s - 30; merge_s <= spare_stop_s + 60; merge_s += 5) {
    SCOPED_TRACE(testing::Message() << "merge_s=" << merge_s);
    TestMesh mesh(make_provisioning(radio_count), spacing_m, merge_s);
    mesh.filter_frame = [&](const AirFrame& frame, RadioId receiver) {
      return mesh.get_time_s() > merge_s ||
             (frame.sender < radio_count / 2) == (receiver < radio_count / 2);
    };
    ASSERT_GT(run_with_spare_device(mesh), 0);
    mesh.run_until(merge_s + max_recovery_s);
    mesh.run_until(duration_s, [&] { ASSERT_EQ(count_wrong_maps(mesh), 0); });
    expect_live_entries(mesh);
  }
}

}  // namespace
}  // namespace ridgeline::harness
