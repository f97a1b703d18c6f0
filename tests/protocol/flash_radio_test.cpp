// A node whose storage is a log in a model of NOR flash.
#include "protocol/harness/flash_radio.hpp"

#include <gtest/gtest.h>

#include <map>
#include <numeric>
#include <set>
#include <sstream>

#include "protocol/faulty_flash.hpp"
#include "protocol/harness/test_mesh.hpp"
#include "protocol/nonce_recorder.hpp"
#include "protocol/state/track_store.hpp"

namespace ridgeline::harness {
namespace {

using example::FlashModel;

constexpr RadioId flash_radio = 0;

/// Gives `flash_radio` its storage, and makes all radios walk.
void prepare_mesh(TestMesh& mesh, FlashModel& flash, FlashRadioStatistics& statistics,
                  FlashRadio::Options options = {}) {
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    mesh.get_radio(radio).track = make_patrol_track({radio * 10.0, 0}, 20'000);
  }
  mesh.get_radio(flash_radio).create_node = [&, options](const Provisioning& provisioning,
                                                         std::span<const SettingValue> settings,
                                                         Platform& platform) {
    return std::make_unique<FlashRadio>(provisioning, settings, platform, flash, statistics,
                                        options);
  };
}

std::vector<core::StoredRecord> load_records(const Provisioning& provisioning,
                                             FaultyFlash::Content content) {
  FlashModel flash(content.size() / Flash::sector_bytes);
  flash.content = std::move(content);
  Bytes storage(core::get_storage_bytes(provisioning.radio_count));
  LogStore(flash, provisioning.radio_count).read(0, storage);
  MemoryPlatform platform(1);
  platform.replace_storage(std::move(storage));
  const core::Context context(provisioning, core::resolve_settings(provisioning, {}), platform);
  core::TrackStore store(context);
  store.scan_records();
  std::vector<core::StoredRecord> records(provisioning.radio_count);
  for (RadioId subject = 0; subject < static_cast<RadioId>(records.size()); ++subject) {
    records[subject] = store.load_record(subject);
  }
  return records;
}

class FlashPowerLossTest : public testing::Test {
 protected:
  static constexpr std::uint32_t radio_count = 6;

  void SetUp() override { prepare_mesh(mesh, flash, statistics); }
  void TearDown() override { EXPECT_EQ(mesh.format_violations(), ""); }

  /// Requires that `records` have all that the radio shows, and a bound on the times in its nonces.
  void check_records(std::span<const core::StoredRecord> records) {
    const std::vector<MapEntry> view = mesh.get_view(flash_radio);
    for (RadioId subject = 1; subject < mesh.get_radio_count(); ++subject) {
      if (view[subject].status != EntryStatus::unknown) {
        ASSERT_GE(records[subject].track.fix_time_s, view[subject].fix_time_s);
      }
      ASSERT_GE(records[subject].notice.get_version(), view[subject].flag_version);
    }
    if (const NodeStatus status = mesh.get_status(flash_radio); status.is_emergency_acknowledged) {
      ASSERT_EQ(records[flash_radio].notice.is_raised, status.is_emergency_requested);
    }
    if (const auto& reports = mesh.get_radio(flash_radio).platform.get_reports();
        reports.size() > 1) {
      ASSERT_GT(records[flash_radio].clock.reserved_s, reports.back().confirmed_time_s);
    }
  }

  FaultyFlash flash{LogStore::get_min_sector_count(radio_count), 1};
  FlashRadioStatistics statistics;
  TestMesh mesh{make_listen_before_talk_provisioning(radio_count)};
};

TEST_F(FlashPowerLossTest, EachOperationKeepsTheShownFixesTheFlagsAndTheReservedTime) {
  int operation_count = 0;
  flash.on_operation = [&](FaultyFlash::Content torn) {
    ++operation_count;
    SCOPED_TRACE(testing::Message() << "time_s=" << mesh.get_time_s());
    check_records(load_records(mesh.get_radio(flash_radio).provisioning, std::move(torn)));
  };
  for (int step = 1; std::ranges::min(flash.erase_counts) < 2 && !HasFailure(); ++step) {
    mesh.run_until(20 * step);
    mesh.set_emergency(step % 2, step % 4 < 2);
  }
  EXPECT_GT(operation_count, 1000);
}

TEST_F(FlashPowerLossTest, RestartsBreakNoPromiseAndRepeatNoNonce) {
  clear_recorded_nonces();
  std::mt19937_64 random(1);
  mesh.run_until(60);
  mesh.set_emergency(flash_radio, true);
  mesh.run_until(61);
  for (int restart_count = 0; restart_count < 60; ++restart_count) {
    // Every third power loss is in an erase, which alone changes a whole sector.
    std::uint64_t operation_count = random() % 60;
    flash.on_operation = [&](FaultyFlash::Content torn) {
      const auto first_change = std::ranges::mismatch(torn, flash.content).in1;
      const auto last_change =
          std::mismatch(torn.rbegin(), torn.rend(), flash.content.rbegin()).first.base();
      if (restart_count % 3 == 0 ? last_change - first_change > 1000 : operation_count-- == 0) {
        flash.lose_power(std::move(torn));
      }
    };
    ASSERT_THROW(mesh.run_until(mesh.get_time_s() + 1000), PowerLoss);
    mesh.crash_radio(flash_radio);
    mesh.boot_radio(flash_radio);
    EXPECT_TRUE(mesh.get_status(flash_radio).is_emergency_requested);
  }
  flash.on_operation = {};
  mesh.run_until(mesh.get_time_s() + 120);
  EXPECT_EQ(mesh.count_entries_not_live(), 0);
  expect_unique_nonces(mesh.get_frames().size());
}

TEST(FlashCommitTest, HostLimitsTheRecordsOfACommitAndAllBecomeDurable) {
  constexpr std::uint32_t radio_count = 70;
  TestMesh mesh(make_provisioning(radio_count), 10);
  FlashModel flash(LogStore::get_min_sector_count(radio_count));
  FlashRadioStatistics statistics;
  prepare_mesh(mesh, flash, statistics);
  mesh.run_until(60);
  // After a restart on a damaged disk, the first commit has all subjects.
  mesh.crash_radio(flash_radio);
  LogStore store(flash, radio_count);
  store.write(0, Bytes(radio_count * LogStore::block_bytes, 1));
  store.start_sync();
  while (!store.run_step().has_value()) {
  }
  std::stringstream write_log;
  prepare_mesh(mesh, flash, statistics, {.write_log = &write_log});
  mesh.record_event(flash_radio, RadioEvent::storage_lost);
  mesh.boot_radio(flash_radio);
  mesh.run_until(62);

  std::map<std::size_t, std::size_t> write_counts;
  std::set<std::size_t> offsets;
  for (std::size_t sync = 0, offset = 0, size = 0; write_log >> sync >> offset >> size;) {
    ++write_counts[sync];
    offsets.insert(offset);
  }
  EXPECT_GE(offsets.size(), radio_count);
  for (const auto& [sync, write_count] : write_counts) {
    EXPECT_LE(write_count, LogStore::max_commit_record_count + 1) << "sync=" << sync;
  }
  EXPECT_EQ(statistics.late_timeout_count, 0U);
}

struct StallResult {
  FlashRadioStatistics statistics;
  std::uint32_t erase_count = 0;
};

StallResult measure_stalls(std::int64_t erase_slice_us, bool schedules_steps) {
  constexpr std::uint32_t radio_count = 40;
  TestMesh mesh(make_listen_before_talk_provisioning(radio_count), 10);
  FlashModel flash(LogStore::get_min_sector_count(radio_count), erase_slice_us);
  StallResult result;
  prepare_mesh(mesh, flash, result.statistics, {.schedules_steps = schedules_steps});
  mesh.run_until(300);
  EXPECT_EQ(mesh.format_violations(), "");
  EXPECT_EQ(mesh.count_entries_not_live(), 0);
  result.erase_count = std::reduce(flash.erase_counts.begin(), flash.erase_counts.end());
  return result;
}

TEST(FlashStallTest, ScheduledErasesDelayNoTimeoutAndNoOwnFrame) {
  for (const std::int64_t erase_slice_us :
       {FlashModel::default_erase_slice_us, FlashModel::sector_erase_us}) {
    SCOPED_TRACE(testing::Message() << "erase_slice_us=" << erase_slice_us);
    const auto [statistics, erase_count] = measure_stalls(erase_slice_us, true);
    EXPECT_GE(erase_count, 10U);
    EXPECT_GE(statistics.sent_frame_count, 15U);
    EXPECT_EQ(statistics.late_timeout_count, 0U);
    EXPECT_EQ(statistics.late_frame_count, 0U);
    EXPECT_LE(statistics.max_delay_us, erase_slice_us);
    // A later sync would count as overdue.
    EXPECT_LT(statistics.max_sync_us, 2'000'000);
  }
}

TEST(FlashStallTest, UnscheduledErasesDelayTimeouts) {
  EXPECT_GT(measure_stalls(FlashModel::sector_erase_us, false).statistics.late_timeout_count, 0U);
}

}  // namespace
}  // namespace ridgeline::harness
