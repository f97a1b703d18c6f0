#include <fcntl.h>
#include <gtest/gtest-spi.h>
#include <sys/stat.h>

#include <cstdio>
#include <fstream>
#include <thread>

#include "baselines/registry.hpp"
#include "daemon/key_file.hpp"
#include "daemon/state_header.hpp"
#include "daemon/state_store_fixture.hpp"
#include "protocol/harness/test_mesh.hpp"
#include "protocol/platform/position_parameters.hpp"
#include "protocol/state/track_store.hpp"

namespace ridgeline {
namespace {

/// The `errno` with which each call fails, or 0.
struct DiskFaults {
  int read = 0;
  int sync = 0;
  int rename = 0;
  int mkdir = 0;
  /// `fdatasync` throws `ProcessStop`, after `sync_count_before_stop` calls.
  bool stops_in_sync = false;
  int sync_count_before_stop = 0;
  /// If not empty, `rename` copies its target's directory there, as a crash would leave it.
  std::filesystem::path copy_after_rename{};
};

struct ProcessStop : std::exception {};

DiskFaults& get_faults() {
  static DiskFaults faults;
  return faults;
}

int fail_call(int error_number) {
  errno = error_number;
  return -1;
}

}  // namespace

// These replace the C library's functions. The linker option --wrap routes the first two.
ssize_t read_without_fault(int file, void* bytes, std::size_t size) asm("__real_read");
ssize_t read_with_fault(int file, void* bytes, std::size_t size) asm("__wrap_read");
int sync_without_fault(int file) asm("__real_fdatasync");
int sync_with_fault(int file) asm("__wrap_fdatasync");
int rename_with_fault(const char* old_path, const char* new_path) asm("rename");
int mkdir_with_fault(const char* path, mode_t mode) asm("mkdir");

ssize_t read_with_fault(int file, void* bytes, std::size_t size) {
  return get_faults().read != 0 ? fail_call(get_faults().read)
                                : read_without_fault(file, bytes, size);
}

int sync_with_fault(int file) {
  if (get_faults().stops_in_sync && get_faults().sync_count_before_stop-- <= 0) {
    throw ProcessStop();
  }
  return get_faults().sync != 0 ? fail_call(get_faults().sync) : sync_without_fault(file);
}

int rename_with_fault(const char* old_path, const char* new_path) {
  if (get_faults().rename != 0) {
    return fail_call(get_faults().rename);
  }
  const int result = renameat(AT_FDCWD, old_path, AT_FDCWD, new_path);
  if (!get_faults().copy_after_rename.empty()) {
    std::filesystem::copy(std::filesystem::path(new_path).parent_path(),
                          get_faults().copy_after_rename);
  }
  return result;
}

int mkdir_with_fault(const char* path, mode_t mode) {
  return get_faults().mkdir != 0 ? fail_call(get_faults().mkdir) : mkdirat(AT_FDCWD, path, mode);
}

namespace {

/// File times follow the kernel's timer, whose period is at most half of this.
constexpr std::chrono::milliseconds file_time_resolution{20};

class StateStoreFaultTest : public StateStoreTest {
 protected:
  void TearDown() override { faults = {}; }
  void corrupt_header() const { std::fstream(path, std::ios::in | std::ios::out).put('#'); }

  [[nodiscard]] std::string read_first_line() const {
    std::string line;
    std::getline(std::ifstream(path), line);
    return line;
  }

  /// Requires that the store opens and fails to sync, and that it syncs once `faults` have ended.
  void expect_recovery() {
    {
      StateStore store = open_store();
      store.write(0, Bytes{4});
      EXPECT_TRUE(store.sync());
      faults = {};
      EXPECT_FALSE(store.sync());
    }
    EXPECT_EQ(read_after_restart(0, 1), Bytes{4});
  }

  DiskFaults& faults = get_faults();
};

TEST_F(StateStoreFaultTest, UnreadableFileIsNeverOverwritten) {
  store_durably(0, {9, 8});
  {
    faults.read = EIO;
    StateStore store = open_store();
    faults = {};
    store.write(0, Bytes{4});
    EXPECT_EQ(store.sync(), std::errc::io_error);
  }
  EXPECT_EQ(read_after_restart(0, 2), (Bytes{9, 8}));
}

TEST_F(StateStoreFaultTest, FixTimeThatIsShownAfterAReadErrorReachesTheNextProcess) {
  store_durably(0, {9});
  EXPECT_TRUE(open_store().store_shown_fix_time(0, 300));
  for (const RadioId subject : {0, 1}) {
    faults.read = EIO;
    StateStore store = open_store();
    faults = {};
    EXPECT_FALSE(store.store_shown_fix_time(subject, 200 + subject));
    EXPECT_TRUE(store.sync());
    EXPECT_TRUE(store.store_shown_fix_time(subject, 200 + subject));
  }
  EXPECT_EQ(open_store().get_shown_fix_time_s(0), 200);
  EXPECT_EQ(open_store().get_shown_fix_time_s(1), 201);
  std::filesystem::remove(path);
  ++provisioning.incident_start_unix_s;
  EXPECT_EQ(open_store().get_shown_fix_time_s(0), 0);
}

TEST_F(StateStoreFaultTest, UnreadableAndUnwritableDiskDelaysAFixByOneSync) {
  store_durably(0, {9});
  faults = {.read = EIO, .rename = EIO};
  StateStore store = open_store();
  EXPECT_FALSE(store.store_shown_fix_time(1, 200));
  EXPECT_TRUE(store.sync());
  EXPECT_TRUE(store.store_shown_fix_time(1, 200));
}

TEST_F(StateStoreFaultTest, UpgradeNeedsNoSpaceForASecondFile) {
  for (const int version : {2, 3}) {
    write_in_place_file(version, {9, 8});
    faults.rename = ENOSPC;
    store_durably(0, {4});
    EXPECT_EQ(read_after_restart(0, 2), (Bytes{4, 8}));
    EXPECT_EQ(read_first_line(), "ridgeline_state_version=3");
    EXPECT_EQ(std::filesystem::file_size(path), 2 * StateStore::page_bytes);
  }
}

TEST_F(StateStoreFaultTest, UpgradeOfEachReleasedStateSurvivesEachInterruption) {
  const std::filesystem::path fixture_directory = FIXTURE_DIRECTORY;
  int upgrade_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(fixture_directory)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with("state-") || name == "state-version-4") {
      continue;
    }
    SCOPED_TRACE(entry.path());
    const auto restore_state = [&] {
      std::filesystem::remove_all(directory);
      std::filesystem::create_directories(directory);
      std::filesystem::copy(entry.path() / "0", directory);
    };
    faults = {};
    restore_state();
    const std::string content = read_file();
    const std::string_view start_key = "incident_start_unix_s=";
    provisioning =
        make_provisioning(load_scenario(fixture_directory / "scenario.toml"), 0,
                          read_key_file(fixture_directory / "test.key"),
                          std::stoll(content.substr(content.find(start_key) + start_key.size())));
    const auto parameters = Protocol(default_protocol_name).list_stored_parameters(provisioning);
    const auto open_released_store = [&] {
      return StateStore(directory, provisioning, default_protocol_name, parameters);
    };
    const auto read_storage = [&] {
      Bytes storage(2 * StateStore::page_bytes);
      open_released_store().read(0, storage);
      return storage;
    };
    const Bytes expected_storage = read_storage();
    ASSERT_GT(std::ranges::max(expected_storage), 0);
    const OutdatedMarker expected_marker =
        open_released_store().get_outdated_marker_file().get_marker();
    for (const DiskFaults& fault :
         {DiskFaults{.sync = EIO}, DiskFaults{.rename = EIO}, DiskFaults{.stops_in_sync = true},
          DiskFaults{.copy_after_rename = parent_directory.get_path() / "copy"}}) {
      restore_state();
      faults = fault;
      const bool is_replaced = !fault.copy_after_rename.empty();
      if (fault.stops_in_sync) {
        EXPECT_THROW(std::ignore = open_released_store().sync(), ProcessStop);
      } else {
        EXPECT_EQ(!open_released_store().sync(), is_replaced);
      }
      faults = {};
      if (is_replaced) {
        std::filesystem::remove_all(directory);
        std::filesystem::rename(fault.copy_after_rename, directory);
      }
      EXPECT_EQ(read_file() != content, is_replaced);
      EXPECT_EQ(read_storage(), expected_storage);
      EXPECT_FALSE(open_released_store().sync());
      EXPECT_EQ(read_first_line(), "ridgeline_state_version=4");
      EXPECT_EQ(read_storage(), expected_storage);
      EXPECT_EQ(open_released_store().get_outdated_marker_file().get_marker(), expected_marker);
    }
    ++upgrade_count;
  }
  EXPECT_GE(upgrade_count, 10);
}

TEST_F(StateStoreFaultTest, NoRecordIsWrittenBeforeTheUpgradedHeaderIsDurable) {
  write_in_place_file(2, {9});
  faults.sync = ENOSPC;
  StateStore store = open_store();
  store.write(0, Bytes{4});
  EXPECT_TRUE(store.sync());
  EXPECT_EQ(std::ifstream(path).seekg(StateStore::page_bytes).get(), 9);
  faults = {.rename = ENOSPC};
  EXPECT_FALSE(store.sync());
  EXPECT_EQ(std::ifstream(path).seekg(StateStore::page_bytes).get(), 4);
}

TEST_F(StateStoreFaultTest, ClearMarkerLastsFromAFailedSyncAfterAClearUntilTheNextRaise) {
  const auto has_marker_after_sync = [&](std::optional<bool> is_raised, int sync_error) {
    StateStore store = open_store();
    if (is_raised) {
      store.record_request(*is_raised);
    }
    faults.sync = sync_error;
    store.write(0, Bytes{4});
    EXPECT_EQ(store.sync().value(), sync_error);
    return std::filesystem::exists(directory / "unsynced-clear");
  };
  EXPECT_FALSE(has_marker_after_sync(false, 0));
  EXPECT_FALSE(has_marker_after_sync(std::nullopt, ENOSPC));
  EXPECT_TRUE(has_marker_after_sync(false, ENOSPC));
  EXPECT_TRUE(has_marker_after_sync(std::nullopt, 0));
  EXPECT_FALSE(has_marker_after_sync(true, ENOSPC));
}

TEST_F(StateStoreFaultTest, ClearMarkerEndsWithTheSyncOfTheClear) {
  store_durably(0, {9});
  StateStore store = open_store();
  store.record_request(false);
  const auto has_marker_after_sync = [&](int sync_error) {
    faults.sync = sync_error;
    EXPECT_EQ(store.sync().value(), sync_error);
    return std::filesystem::exists(directory / "unsynced-clear");
  };
  EXPECT_TRUE(has_marker_after_sync(EIO));
  EXPECT_TRUE(has_marker_after_sync(0));
  store.write(0, Bytes{4});
  EXPECT_FALSE(has_marker_after_sync(0));
  EXPECT_FALSE(has_marker_after_sync(EIO));
}

TEST_F(StateStoreFaultTest, ClearAfterAReadErrorCreatesTheClearMarker) {
  store_durably(0, {9});
  faults.read = EIO;
  StateStore store = open_store();
  store.record_request(false);
  EXPECT_TRUE(store.sync());
  EXPECT_TRUE(std::filesystem::exists(directory / "unsynced-clear"));
}

using ExpectedFailureShownFixTest = StateStoreFaultTest;

TEST_F(ExpectedFailureShownFixTest, ShownFixTimesEndWithADeletedState) {
  store_durably(0, {9});
  {
    faults.read = EIO;
    StateStore store = open_store();
    faults = {};
    store.store_shown_fix_time(1, 200);
    EXPECT_TRUE(store.sync());
  }
  ASSERT_TRUE(std::filesystem::remove(directory / "state.bin"));
  const IncidentTimeS fix_time_s = open_store().get_shown_fix_time_s(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(fix_time_s, 0), "fix_time_s");
}

TEST_F(StateStoreFaultTest, KeyChangeAppliesTheShownFixTimesOnce) {
  harness::TestMesh mesh(harness::make_provisioning(3));
  mesh.run_until(100);
  provisioning = mesh.get_radio(0).provisioning;
  Bytes storage = mesh.get_radio(0).platform.get_durable_storage();
  store_durably(0, storage);
  {
    faults.read = EIO;
    StateStore store = open_store();
    faults = {};
    store.store_shown_fix_time(1, 200);
    EXPECT_TRUE(store.sync());
  }
  Provisioning changed = provisioning;
  ++changed.key[0];
  const StateStore store(directory, changed, "ridgeline", {}, KeyChange{provisioning.key});
  EXPECT_EQ(store.get_shown_fix_time_s(1), 0);
  store.read(0, storage);
  harness::MemoryPlatform platform(1);
  platform.replace_storage(storage);
  const core::Context context(changed, core::resolve_settings(changed, {}), platform);
  core::TrackStore tracks(context);
  tracks.scan_records();
  EXPECT_EQ(tracks.load_record(1).track, core::Track{});
  EXPECT_NE(tracks.load_record(2).track, core::Track{});
}

TEST_F(StateStoreFaultTest, KeyChangeThatCannotWriteKeepsTheFileOfThePreviousKey) {
  write_in_place_file(2, {9});
  faults.sync = ENOSPC;
  Provisioning changed = provisioning;
  ++changed.key[0];
  EXPECT_TRUE(StateStore(directory, changed, "ridgeline", {}, KeyChange{provisioning.key}).sync());
  EXPECT_EQ(read_after_restart(0, 1), Bytes{9});
}

/// What differs from the start that wrote the state.
enum class StateChange : std::uint8_t { key, protocol_name, settings };

/// The second parameter is the version of the state.
class StateChangeFaultTest : public StateStoreFaultTest,
                             public testing::WithParamInterface<std::tuple<StateChange, int>> {};

TEST_P(StateChangeFaultTest, NeedsNoFreeSpaceAndSurvivesEachInterruption) {
  const auto [change, version] = GetParam();
  harness::TestMesh mesh(harness::make_provisioning(6));
  if (change == StateChange::settings) {
    mesh.settings = {{"cycle_s", 4}, {"shard_count", 5}};
  }
  mesh.run_until(60);
  mesh.set_emergency(1, true);
  mesh.run_until(100);
  provisioning = mesh.get_radio(0).provisioning;
  const Bytes storage = mesh.get_radio(0).platform.get_durable_storage();
  const auto list_parameters = [&](std::span<const SettingValue> settings) {
    return core::list_track_parameters(core::resolve_settings(provisioning, settings));
  };
  Provisioning changed = provisioning;
  changed.key[0] += change == StateChange::key ? 1 : 0;
  const auto open_changed_store = [&] {
    return StateStore(directory, changed, "ridgeline", list_parameters({}),
                      KeyChange{provisioning.key});
  };
  const auto load_records = [&](const Provisioning& owner, std::span<const SettingValue> settings,
                                const Bytes& bytes) {
    harness::MemoryPlatform platform(1);
    platform.replace_storage(bytes);
    const core::Context context(owner, core::resolve_settings(owner, settings), platform);
    core::TrackStore store(context);
    store.scan_records();
    std::vector<std::pair<core::Track, core::Notice>> records;
    for (RadioId subject = 1; subject < mesh.get_radio_count(); ++subject) {
      records.emplace_back(store.load_record(subject).track, store.load_record(subject).notice);
    }
    return records;
  };
  const auto expected_records = load_records(provisioning, mesh.settings, storage);
  ASSERT_TRUE(expected_records[0].second.is_raised);
  ASSERT_NE(expected_records.back().first, core::Track{});
  // The syncs are those of the second file, the combined records, the header and the new records.
  const int total_sync_count = change == StateChange::protocol_name ? 3 : 4;
  for (int sync_count = 0; sync_count <= total_sync_count; ++sync_count) {
    SCOPED_TRACE(testing::Message() << "sync_count=" << sync_count);
    faults = {};
    std::filesystem::remove_all(directory);
    const std::string_view name = change == StateChange::key ? "ridgeline" : "slotted";
    if (version == StateHeader::current_version) {
      StateStore store(directory, provisioning, name, list_parameters(mesh.settings));
      store.write(0, storage);
      ASSERT_FALSE(store.sync());
    } else {
      write_in_place_file(version, storage, name, list_parameters(mesh.settings));
    }
    const std::uintmax_t file_bytes = std::filesystem::file_size(path);
    faults = {.rename = ENOSPC, .stops_in_sync = true, .sync_count_before_stop = sync_count};
    if (sync_count < total_sync_count) {
      EXPECT_THROW(std::ignore = open_changed_store().sync(), ProcessStop);
    } else {
      EXPECT_FALSE(open_changed_store().sync());
      std::string header;
      std::getline(std::ifstream(path), header, '\0');
      EXPECT_EQ(
          header,
          StateHeader(changed, "ridgeline", list_parameters({})).format_text(std::max(version, 3)));
    }
    EXPECT_EQ(std::filesystem::file_size(path), file_bytes);
    Bytes converted(storage.size());
    open_changed_store().read(0, converted);
    EXPECT_EQ(load_records(changed, {}, converted), expected_records);
  }
}

INSTANTIATE_TEST_SUITE_P(Changes, StateChangeFaultTest,
                         testing::Combine(testing::Values(StateChange::key,
                                                          StateChange::protocol_name,
                                                          StateChange::settings),
                                          testing::Values(2, 3, 4)));

TEST_F(StateStoreFaultTest, FailedSyncReportsWhetherItHasChangedTheFile) {
  faults.rename = ENOSPC;
  StateStore store = open_store();
  store.write(0, Bytes{4});
  EXPECT_TRUE(store.sync());
  EXPECT_FALSE(store.has_last_sync_written());
  faults = {};
  EXPECT_FALSE(store.sync());
  faults.sync = EIO;
  EXPECT_TRUE(store.sync());
  EXPECT_FALSE(store.has_last_sync_written());
  store.write(0, Bytes{5});
  EXPECT_TRUE(store.sync());
  EXPECT_TRUE(store.has_last_sync_written());
}

TEST_F(StateStoreFaultTest, WritesOfAFailedSyncAreNotReadAfterARestart) {
  store_durably(0, {9});
  {
    StateStore store = open_store();
    faults.sync = EIO;
    store.write(0, Bytes{4});
    store.write(50'000, Bytes{4});
    EXPECT_TRUE(store.sync());
  }
  EXPECT_EQ(read_after_restart(0, 1), Bytes{9});
  EXPECT_EQ(read_after_restart(50'000, 1), Bytes{0});
  EXPECT_FALSE(open_store().has_loaded_unsynced_writes());
}

TEST_F(StateStoreFaultTest, InterruptedSyncIsReportedUntilOneSucceeds) {
  store_durably(0, {9});
  faults.stops_in_sync = true;
  EXPECT_THROW(store_durably(0, {4}), ProcessStop);
  faults = {.sync = EIO};
  EXPECT_TRUE(open_store().sync());
  EXPECT_TRUE(open_store().has_loaded_unsynced_writes());
  faults = {};
  EXPECT_FALSE(open_store().sync());
  EXPECT_FALSE(open_store().has_loaded_unsynced_writes());
}

TEST_F(StateStoreFaultTest, FileStaysOriginalAcrossFailedAndInterruptedSyncs) {
  store_durably(0, {9});
  faults.sync = EIO;
  {
    StateStore store = open_store();
    EXPECT_TRUE(store.has_loaded_original_file());
    store.write(0, Bytes{4});
    EXPECT_TRUE(store.sync());
  }
  faults.stops_in_sync = true;
  EXPECT_THROW(store_durably(0, {4}), ProcessStop);
  EXPECT_TRUE(open_store().has_loaded_original_file());
}

TEST_F(StateStoreFaultTest, BackupIsNotOriginalUntilAWriteIsSynced) {
  store_durably(0, {9});
  const std::filesystem::path backup_path = parent_directory.get_path() / "backup.bin";
  std::filesystem::copy_file(path, backup_path);
  std::this_thread::sleep_for(file_time_resolution);
  std::filesystem::copy_file(backup_path, path, std::filesystem::copy_options::overwrite_existing);
  faults.sync = EIO;
  EXPECT_TRUE(open_store().sync());
  EXPECT_FALSE(open_store().has_loaded_original_file());
  faults = {};
  EXPECT_FALSE(open_store().sync());
  EXPECT_FALSE(open_store().has_loaded_original_file());
  store_durably(0, {4});
  EXPECT_TRUE(open_store().has_loaded_original_file());
}

TEST_F(StateStoreFaultTest, CopiedOrMovedDirectoryIsNotOriginal) {
  store_durably(0, {9});
  const std::filesystem::path backup_path = parent_directory.get_path() / "backup";
  std::this_thread::sleep_for(file_time_resolution);
  std::filesystem::rename(directory, backup_path);
  std::filesystem::copy(backup_path, directory);
  EXPECT_FALSE(open_store().has_loaded_original_file());
  std::filesystem::remove_all(directory);
  std::filesystem::rename(backup_path, directory);
  EXPECT_FALSE(open_store().has_loaded_original_file());
}

TEST_F(StateStoreFaultTest, StartsWithACorruptHeaderOnAReadOnlyDisk) {
  store_durably(0, {9});
  corrupt_header();
  faults.rename = EROFS;
  expect_recovery();
  EXPECT_TRUE(std::filesystem::exists(path.string() + ".corrupt"));
}

TEST_F(StateStoreFaultTest, StartsWithoutADirectoryOnAFullDisk) {
  faults.mkdir = ENOSPC;
  expect_recovery();
}

TEST_F(StateStoreFaultTest, SecondCorruptionKeepsTheFirstBackup) {
  std::vector<std::string> contents;
  for (const std::size_t offset : {10'000, 0}) {
    store_durably(offset, {9});
    corrupt_header();
    contents.push_back(read_file());
  }
  EXPECT_EQ(read_after_restart(0, 1), Bytes{0});
  std::filesystem::rename(path.string() + ".corrupt", path);
  EXPECT_EQ(read_file(), contents.front());
  EXPECT_TRUE(std::filesystem::exists(path.string() + ".corrupt.2"));
}

TEST_F(StateStoreFaultTest, SyncRestoresADeletedFileOrDirectory) {
  for (const std::filesystem::path& deleted_path : {path, directory}) {
    store_durably(0, {9, 0});
    {
      StateStore store = open_store();
      ASSERT_FALSE(store.sync());
      std::filesystem::remove_all(deleted_path);
      store.write(1, Bytes{4});
      EXPECT_FALSE(store.sync());
    }
    EXPECT_EQ(read_after_restart(0, 2), (Bytes{9, 4})) << deleted_path;
  }
}

TEST_F(StateStoreFaultTest, SyncRestoresAFileThatWasOverwrittenInPlace) {
  for (const std::size_t byte_count : {std::size_t{0}, 2 * StateStore::page_bytes}) {
    store_durably(0, {9, 0});
    {
      StateStore store = open_store();
      ASSERT_FALSE(store.sync());
      std::this_thread::sleep_for(file_time_resolution);
      std::ofstream(path) << std::string(byte_count, '#');
      store.write(1, Bytes{4});
      EXPECT_FALSE(store.sync());
    }
    EXPECT_EQ(read_after_restart(0, 2), (Bytes{9, 4})) << "byte_count=" << byte_count;
  }
}

TEST_F(StateStoreFaultTest, LinkToAnUnmountedFileIsKeptAndItsTargetIsNotOverwritten) {
  const std::filesystem::path mount_path = parent_directory.get_path() / "mount";
  const std::filesystem::path unmounted_path = parent_directory.get_path() / "unmounted";
  std::filesystem::create_directories(directory);
  std::filesystem::create_directories(mount_path);
  std::filesystem::create_symlink(mount_path / "target.bin", path);
  store_durably(0, {9});
  ASSERT_TRUE(std::filesystem::is_symlink(path));
  std::filesystem::rename(mount_path, unmounted_path);
  {
    StateStore store = open_store();
    store.write(0, Bytes{4});
    EXPECT_TRUE(store.sync());
    std::filesystem::rename(unmounted_path, mount_path);
    EXPECT_EQ(store.sync(), std::errc::file_exists);
  }
  EXPECT_EQ(read_after_restart(0, 1), Bytes{9});
}

TEST_F(StateStoreFaultTest, SyncFailsInADirectoryThatWasReplacedWithAnotherState) {
  StateStore store = open_store();
  ASSERT_FALSE(store.sync());
  std::filesystem::remove_all(directory);
  store_durably(0, {9});
  store.write(0, Bytes{4});
  EXPECT_EQ(store.sync(), std::errc::file_exists);
}

TEST_F(StateStoreFaultTest, RestoredFileBecomesPrivate) {
  using std::filesystem::perms;
  store_durably(0, {9});
  std::filesystem::permissions(path, perms::others_read, std::filesystem::perm_options::add);
  store_durably(0, {4});
  EXPECT_EQ(std::filesystem::status(path).permissions(), perms::owner_read | perms::owner_write);
}

}  // namespace
}  // namespace ridgeline
