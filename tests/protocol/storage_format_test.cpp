// Storage that an earlier build wrote must stay readable. Never regenerate these bytes: a new
// format gets a new version and an image of its own.
#include <gtest/gtest.h>

#include <array>

#include "protocol/harness/node_driver.hpp"
#include "protocol/harness/test_mesh.hpp"
#include "protocol/state/track_store.hpp"

namespace ridgeline::harness {
namespace {

/// The storage of radio 0 of 3. Radio 1 was walking; radio 2 was aboard, with its flag raised.
const Bytes version_1_image = {
    0x01, 0x00, 0x00, 0x1f, 0x00, 0x00, 0x00, 0x00, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff,
    0x00, 0x00, 0x00, 0x00, 0x00, 0x00, 0x00, 0x00, 0x00, 0x00, 0x00, 0x00, 0x00, 0x00, 0x00, 0x00,
    0x5a, 0x23, 0x6a, 0x76, 0xf0, 0xfe, 0xec, 0x96, 0x01, 0x00, 0x00, 0x1f, 0x00, 0x00, 0x00, 0x00,
    0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x00, 0x00, 0x00, 0x00, 0x00, 0x00, 0x00, 0x00,
    0x00, 0x00, 0x00, 0x00, 0x00, 0x00, 0x00, 0x00, 0x5a, 0x23, 0x6a, 0x76, 0xf0, 0xfe, 0xec, 0x96,
    0x01, 0x00, 0x00, 0x00, 0x80, 0x00, 0x00, 0x00, 0x50, 0x00, 0x00, 0x00, 0x5f, 0x00, 0x00, 0x00,
    0xc9, 0xff, 0x2f, 0x00, 0x01, 0x00, 0x03, 0x00, 0x00, 0x00, 0x00, 0x00, 0x00, 0x00, 0x00, 0x00,
    0x86, 0x90, 0x03, 0x3b, 0xfc, 0x8f, 0xfa, 0x81, 0x01, 0x00, 0x00, 0x00, 0x80, 0x00, 0x00, 0x00,
    0x6e, 0x00, 0x00, 0x00, 0x6e, 0x00, 0x00, 0x00, 0xca, 0xff, 0x34, 0x00, 0x00, 0x00, 0x03, 0x00,
    0x00, 0x00, 0x00, 0x00, 0x00, 0x00, 0x00, 0x00, 0xc0, 0x2a, 0x1d, 0x1c, 0xf3, 0xda, 0xf6, 0x7d,
    0x01, 0x01, 0x00, 0x1f, 0x00, 0x00, 0x00, 0x00, 0x0a, 0x00, 0x00, 0x00, 0x73, 0x00, 0x00, 0x00,
    0x83, 0x00, 0x8b, 0xff, 0x00, 0x00, 0x00, 0x00, 0x5a, 0x00, 0x00, 0x00, 0x01, 0x00, 0x00, 0x00,
    0x4f, 0xff, 0x35, 0xcc, 0x63, 0x96, 0xf0, 0x9a, 0x01, 0x01, 0x00, 0x1f, 0x00, 0x00, 0x00, 0x00,
    0x0a, 0x00, 0x00, 0x00, 0x64, 0x00, 0x00, 0x00, 0x83, 0x00, 0x8b, 0xff, 0x00, 0x00, 0x00, 0x00,
    0x5a, 0x00, 0x00, 0x00, 0x01, 0x00, 0x00, 0x00, 0xc8, 0x75, 0x79, 0x24, 0xee, 0xe8, 0xf1, 0x2e};

TEST(StorageFormatTest, Version1ImageIsRecovered) {
  MemoryPlatform platform(1);
  platform.replace_storage(version_1_image);
  NodeDriver driver(make_provisioning(3), platform, /*boot_s=*/200);
  driver.run_until(320 * microseconds_per_second);
  const std::span<const MapEntry> view = driver.get_view();

  EXPECT_EQ(view[1].status, EntryStatus::recovered);
  EXPECT_EQ(view[1].fix_time_s, 110);
  EXPECT_EQ(view[1].fix_position, (Position{-19'320, 31'044}));
  EXPECT_EQ(view[1].age_ms / 1000, 320U - 110);
  EXPECT_FALSE(view[1].motion.is_aboard);
  EXPECT_FALSE(view[1].has_emergency);

  EXPECT_EQ(view[2].status, EntryStatus::recovered);
  EXPECT_EQ(view[2].fix_time_s, 10);
  EXPECT_EQ(view[2].fix_position, (Position{50'025, -69'849}));
  EXPECT_EQ(view[2].age_ms / 1000, 320U - 115);
  EXPECT_TRUE(view[2].motion.is_aboard);
  EXPECT_TRUE(view[2].has_emergency);
}

TEST(StorageFormatTest, MigrationSurvivesTornWritesInEachOfItsSyncs) {
  for (std::uint64_t seed = 0; seed < 90; ++seed) {
    MemoryPlatform platform(seed);
    platform.replace_storage(version_1_image);
    // Two boots end in their first, second or third sync. Later syncs overwrite version 1.
    for (const std::uint64_t completed_count : {seed % 3, seed / 3 % 3}) {
      const auto node = create_node(make_provisioning(3), {}, platform);
      node->handle_boot(0);
      for (std::uint64_t index = 0; index < completed_count; ++index) {
        node->handle_emergency(0, index == 0);
        node->handle_sync_result(0, platform.complete_sync());
      }
      ASSERT_TRUE(platform.is_sync_pending());
      platform.lose_power(/*is_torn=*/true);
    }
    NodeDriver driver(make_provisioning(3), platform, /*boot_s=*/200);
    driver.run_until(320 * microseconds_per_second);
    const std::span<const MapEntry> view = driver.get_view();
    EXPECT_EQ(view[1].age_ms / 1000, 320U - 110) << "seed=" << seed;
    EXPECT_EQ(view[2].age_ms / 1000, 320U - 115) << "seed=" << seed;
    EXPECT_TRUE(view[2].has_emergency) << "seed=" << seed;
  }
}

TEST(StorageFormatTest, BothCopiesOfTheLargestRosterFit) {
  MemoryPlatform platform(1);
  const Provisioning provisioning = make_provisioning(max_radio_count);
  const core::Context context(provisioning, core::resolve_settings(provisioning, {}), platform);
  for (const IncidentTimeS time_s : {3, 2, 1}) {
    core::TrackStore store(context);
    store.scan_records();
    store.write_record(max_radio_count - 1, {.track = {time_s, time_s}});
    store.scan_records();
    EXPECT_EQ(store.load_record(max_radio_count - 1).track.fix_time_s, time_s);
  }
}

/// Returns the track of `subject` that a radio of a large roster loads from `platform`.
core::Track load_track(MemoryPlatform& platform, RadioId subject, double error_bound_m) {
  const Provisioning provisioning = make_provisioning(2000);
  const std::array settings = {SettingValue{"error_bound_m", error_bound_m}};
  const core::Context context(provisioning, core::resolve_settings(provisioning, settings),
                              platform);
  core::TrackStore store(context);
  store.scan_records();
  store.migrate_records();
  return store.load_record(subject).track;
}

TEST(StorageFormatTest, ConfirmationUnderAWiderBoundKeepsItsSlack) {
  MemoryPlatform platform(1);
  platform.replace_storage(version_1_image);
  // Radio 1's newest report is a fix, and radio 2's a confirmation under a bound of up to 40 m.
  EXPECT_EQ(load_track(platform, 1, 26).attributes.slack_level, 0);
  EXPECT_EQ(load_track(platform, 2, 26).attributes.slack_level, 2);
  EXPECT_EQ(load_track(platform, 2, 26).attributes.slack_level, 2);

  platform.replace_storage(version_1_image);
  EXPECT_EQ(load_track(platform, 2, 40).attributes.slack_level, 0);
}

}  // namespace
}  // namespace ridgeline::harness
