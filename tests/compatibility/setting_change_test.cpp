// Stored tracks under other values of the settings that give them their meaning.
#include <gtest/gtest.h>

#include "daemon/storage_conversion.hpp"
#include "protocol/harness/node_driver.hpp"
#include "protocol/harness/test_mesh.hpp"
#include "protocol/platform/position_parameters.hpp"
#include "protocol/state/track_store.hpp"

namespace ridgeline::harness {
namespace {

using SettingList = std::vector<SettingValue>;

constexpr IncidentTimeS fix_time_s = 100;
constexpr std::int64_t boot_s = 200;

/// Returns a storage with a track for each combination of levels, drifts and spans.
Bytes make_storage(const Provisioning& provisioning, const SettingList& settings) {
  MemoryPlatform platform(1);
  const core::Context context(provisioning, core::resolve_settings(provisioning, settings),
                              platform);
  core::TrackStore store(context);
  store.scan_records();
  constexpr std::array<core::Cell, 4> drifts = {{{0, 0}, {1, 0}, {-3, 7}, {50, 20}}};
  for (RadioId subject = 1; subject < provisioning.radio_count; ++subject) {
    const IncidentTimeS round_count = subject / 64 % 4;
    store.write_record(
        subject,
        {.track = {.fix_time_s = fix_time_s,
                   .confirmed_time_s = fix_time_s + round_count * context.schedule.get_round_s(),
                   .cell = core::make_cell(subject, -subject),
                   .drift = drifts.at(subject / 16 % 4),
                   .attributes = {.slack_level = static_cast<std::uint8_t>(subject % 16)}}});
  }
  platform.start_sync();
  EXPECT_TRUE(platform.complete_sync());
  return platform.get_durable_storage();
}

std::vector<MapEntry> get_recovered_view(const Provisioning& provisioning,
                                         const SettingList& settings, const Bytes& storage) {
  MemoryPlatform platform(1);
  platform.replace_storage(storage);
  NodeDriver driver(provisioning, platform, boot_s, settings);
  driver.run_until((boot_s + 130) * microseconds_per_second);
  const std::span<const MapEntry> view = driver.get_view();
  return {view.begin(), view.end()};
}

/// Without `is_reencoded`, the core opens the storage as it is, as in an embedder's radio.
void expect_covering_entries(const SettingList& previous_settings, const SettingList& settings,
                             std::uint32_t radio_count = 256, bool is_reencoded = true) {
  const Provisioning provisioning = make_provisioning(radio_count);
  const Bytes storage = make_storage(provisioning, previous_settings);
  const std::vector<MapEntry> previous_view =
      get_recovered_view(provisioning, previous_settings, storage);
  const std::vector<MapEntry> view = get_recovered_view(
      provisioning, settings,
      is_reencoded
          ? reencode_storage(provisioning, settings, provisioning.key, storage, {}, false, {},
                             core::list_track_parameters(
                                 core::resolve_settings(provisioning, previous_settings)))
          : storage);
  for (RadioId subject = 1; subject < provisioning.radio_count; ++subject) {
    SCOPED_TRACE(testing::Message() << "subject=" << subject);
    const MapEntry& previous = previous_view[subject];
    const MapEntry& entry = view[subject];
    ASSERT_EQ(previous.status, EntryStatus::recovered);
    ASSERT_EQ(entry.status, EntryStatus::recovered);
    EXPECT_EQ(entry.fix_time_s, previous.fix_time_s);
    EXPECT_EQ(entry.estimate, previous.estimate);
    // Beyond the highest slack level, the entry goes back to its fix, whose radius always holds.
    if (entry.age_ms == previous.age_ms) {
      EXPECT_GE(entry.radius_cm + 1, previous.radius_cm);
      EXPECT_LE(entry.radius_cm, previous.radius_cm * 3 / 2);
    } else {
      EXPECT_GE(subject % 16, 11);
      EXPECT_EQ(entry.age_ms / 1000, boot_s + 130 - fix_time_s);
    }
  }
}

TEST(SettingChange, NarrowerErrorBoundAndShorterRoundKeepEachRadius) {
  expect_covering_entries({{"cycle_s", 6}, {"shard_count", 5}, {"error_bound_m", 42.45}}, {});
}

TEST(SettingChange, WiderErrorBoundAndLongerRoundKeepEachRadius) {
  expect_covering_entries({}, {{"cycle_s", 4}, {"shard_count", 7}, {"error_bound_m", 28}});
}

// Commit 6108c66c had an error bound of 28 m from 616 radios on, and of 40 m from 2,017 on.
TEST(SettingChange, PreviousDefaultErrorBoundKeepsEachRadius) {
  for (const bool is_reencoded : {false, true}) {
    expect_covering_entries({{"error_bound_m", 28}}, {}, 616, is_reencoded);
    expect_covering_entries({{"error_bound_m", 40}}, {}, 2017, is_reencoded);
  }
}

TEST(SettingChange, OtherRoundOrDelayKeepsEachRadius) {
  expect_covering_entries({{"cycle_s", 5}, {"shard_count", 5}}, {});
  expect_covering_entries({}, {{"velocity_delay", 0}});
}

}  // namespace
}  // namespace ridgeline::harness
