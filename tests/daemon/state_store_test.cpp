#include "daemon/state_store.hpp"

#include <sys/resource.h>

#include <csignal>
#include <fstream>

#include "daemon/state_store_fixture.hpp"
#include "protocol/state/storage_layout.hpp"

namespace ridgeline {
namespace {

/// Makes writes beyond `byte_count` fail, as a full disk does.
class FileSizeLimit {
 public:
  explicit FileSizeLimit(rlim_t byte_count) {
    std::signal(SIGXFSZ, SIG_IGN);
    getrlimit(RLIMIT_FSIZE, &original_limit_);
    const rlimit limit{byte_count, original_limit_.rlim_max};
    setrlimit(RLIMIT_FSIZE, &limit);
  }
  ~FileSizeLimit() { setrlimit(RLIMIT_FSIZE, &original_limit_); }

 private:
  rlimit original_limit_{};
};

TEST_F(StateStoreTest, KeepsSyncedWritesAndReadsZeroElsewhere) {
  store_durably(StateStore::page_bytes - 1, {1, 2});
  store_durably(storage_capacity_bytes - 1, {3});
  EXPECT_EQ(read_after_restart(StateStore::page_bytes - 2, 4), (Bytes{0, 1, 2, 0}));
  EXPECT_EQ(read_after_restart(storage_capacity_bytes - 2, 2), (Bytes{0, 3}));
}

TEST_F(StateStoreTest, FileGrowsOnlyForWritesBeyondTheStorageOfANode) {
  store_durably(100, {1});
  const std::uintmax_t file_bytes = std::filesystem::file_size(path);
  EXPECT_EQ(file_bytes, (1 + LogStore::get_min_sector_count(provisioning.radio_count)) *
                            StateStore::page_bytes);
  const std::size_t storage_bytes = core::get_storage_bytes(provisioning.radio_count);
  for (std::uint8_t value = 1; value < 30; ++value) {
    store_durably(0, Bytes(storage_bytes, value));
  }
  EXPECT_EQ(std::filesystem::file_size(path), file_bytes);
  EXPECT_EQ(read_after_restart(0, storage_bytes), Bytes(storage_bytes, 29));
  EXPECT_EQ(read_after_restart(500'000, 2), (Bytes{0, 0}));
}

TEST_F(StateStoreTest, SyncOfScatteredRecordsChangesOnePage) {
  provisioning.radio_count = 400;
  store_durably(0, {1});
  const std::string previous_content = read_file();
  {
    StateStore store = open_store();
    for (std::size_t subject = 0; subject < 400; subject += 15) {
      store.write(subject * core::stored_record_bytes, Bytes(core::stored_record_bytes, 2));
    }
    ASSERT_FALSE(store.sync());
  }
  EXPECT_EQ(read_file().substr(2 * StateStore::page_bytes),
            previous_content.substr(2 * StateStore::page_bytes));
  EXPECT_EQ(read_after_restart(390 * core::stored_record_bytes, 1), Bytes{2});
}

TEST_F(StateStoreTest, WritesReachTheDiskOnlyWithASync) {
  {
    StateStore store = open_store();
    store.write(0, Bytes{7});
    Bytes bytes(1);
    store.read(0, bytes);
    EXPECT_EQ(bytes, Bytes{7});
  }
  EXPECT_EQ(read_after_restart(0, 1), Bytes{0});
}

TEST_F(StateStoreTest, RefusesAccessBeyondTheCapacity) {
  EXPECT_THROW(open_store().write(storage_capacity_bytes - 1, Bytes{1, 2}), std::out_of_range);
}

TEST_F(StateStoreTest, RefusesASecondUser) {
  const StateStore store = open_store();
  EXPECT_THAT([&] { return open_store(); }, throws_input_error("another radio process"));
}

TEST_F(StateStoreTest, RefusesAndKeepsTheStateOfAnotherRadioOrIncident) {
  store_durably(0, {9});
  const auto expect_refusal = [&](const std::string& text, const auto& change,
                                  const char* protocol_name = "ridgeline") {
    Provisioning other = provisioning;
    change(other);
    EXPECT_THAT([&] { return StateStore(directory, other, protocol_name); },
                throws_input_error(text));
  };
  expect_refusal("radio_id=3, but this radio has radio_id=4",
                 [](auto& other) { ++other.radio_id; });
  expect_refusal("radio_count=10", [](auto& other) { ++other.radio_count; });
  expect_refusal("key_fingerprint", [](auto& other) { ++other.key[15]; });
  expect_refusal("incident_start_unix_s", [](auto& other) { ++other.incident_start_unix_s; });
  expect_refusal(
      "protocol=flood", [](auto& /*other*/) {}, "flood");
  EXPECT_EQ(read_after_restart(0, 1), Bytes{9});
}

TEST_F(StateStoreTest, RefusesOtherParameters) {
  const auto open_with_origin = [&](double latitude_deg) {
    const std::array parameters = {SettingValue{"origin.latitude_deg", latitude_deg}};
    StateStore store(directory, provisioning, "ridgeline", parameters);
    Bytes bytes(1);
    store.read(0, bytes);
    store.write(0, Bytes{9});
    EXPECT_FALSE(store.sync());
    return bytes;
  };
  open_with_origin(39.5);
  EXPECT_THAT([&] { open_with_origin(39.51); },
              throws_input_error("the state has origin.latitude_deg=39.5, but this radio has "
                                 "origin.latitude_deg=39.51"));
  EXPECT_EQ(open_with_origin(39.5), Bytes{9});
}

TEST_F(StateStoreTest, AnyCorruptHeaderByteGivesEmptyStorageAndABackup) {
  for (std::streamoff offset = 0; offset < 144; offset += 11) {
    store_durably(0, {9});
    std::fstream(path, std::ios::in | std::ios::out).seekp(offset).put('#');
    EXPECT_EQ(read_after_restart(0, 1), Bytes{0}) << "offset=" << offset;
    EXPECT_TRUE(std::filesystem::remove(path.string() + ".corrupt")) << "offset=" << offset;
  }
}

TEST_F(StateStoreTest, TruncatedStorageReadsAsZeroAndIsExtendedAgain) {
  store_durably(0, {1});
  store_durably(100, {2});
  // The sector's header, the first entry and one byte of the second remain.
  std::filesystem::resize_file(path, StateStore::page_bytes + 8 + 56 + 1);
  EXPECT_EQ(read_after_restart(0, 1), Bytes{1});
  EXPECT_EQ(read_after_restart(100, 1), Bytes{0});
  store_durably(100, {3});
  EXPECT_EQ(read_after_restart(0, 1), Bytes{1});
  EXPECT_EQ(read_after_restart(100, 1), Bytes{3});
}

TEST_F(StateStoreTest, AnyCorruptByteOfTheLogIsReported) {
  for (std::streamoff offset = 0; offset < 8 + 2 * 56; ++offset) {
    std::filesystem::remove(path);
    store_durably(0, {1});
    store_durably(0, {2});
    ASSERT_FALSE(open_store().has_loaded_damaged_file());
    const auto file_offset = static_cast<std::streamoff>(StateStore::page_bytes) + offset;
    const auto corrupt_byte = static_cast<char>(read_file()[file_offset] ^ 0x10);
    std::fstream(path, std::ios::in | std::ios::out).seekp(file_offset).put(corrupt_byte);
    EXPECT_TRUE(open_store().has_loaded_damaged_file()) << "offset=" << offset;
    const std::uint8_t expected = offset < 8 ? 0 : offset < 8 + 56 ? 2 : 1;
    EXPECT_EQ(read_after_restart(0, 2), (Bytes{expected, 0})) << "offset=" << offset;
  }
}

TEST_F(StateStoreTest, RefusesAndKeepsALaterVersion) {
  write_in_place_file(StateHeader::current_version + 1, {9});
  const std::string content = read_file();
  EXPECT_THAT([&] { return open_store(); }, throws_input_error("ridgeline_state_version=5"));
  EXPECT_EQ(read_file(), content);
}

TEST_F(StateStoreTest, AFullDiskFailsTheSyncAndTheNextOneRepeatsItsWrites) {
  // The first sync creates the file, and the second extends it.
  for (const std::size_t byte_count : {3 * StateStore::page_bytes, 6 * StateStore::page_bytes}) {
    {
      StateStore store = open_store();
      store.write(0, Bytes(byte_count, 5));
      {
        const FileSizeLimit limit(2 * StateStore::page_bytes + 100);
        EXPECT_TRUE(store.sync());
      }
      EXPECT_FALSE(store.sync());
    }
    EXPECT_EQ(read_after_restart(byte_count - 1, 2), (Bytes{5, 0}));
  }
}

TEST_F(StateStoreTest, EarlierVersionKeepsItsLayoutUntilTheDiskHasRoomForTheLog) {
  write_in_place_file(3, {9, 8});
  {
    const FileSizeLimit limit(std::filesystem::file_size(path));
    store_durably(0, {4});
  }
  EXPECT_THAT(read_file(), testing::StartsWith("ridgeline_state_version=3"));
  EXPECT_EQ(read_after_restart(0, 2), (Bytes{4, 8}));
  store_durably(0, {5});
  EXPECT_THAT(read_file(), testing::StartsWith("ridgeline_state_version=4"));
  EXPECT_EQ(read_after_restart(0, 2), (Bytes{5, 8}));
}

TEST_F(StateStoreTest, StartsOnAFullDisk) {
  {
    std::optional<FileSizeLimit> limit(0);
    StateStore store = open_store();
    store.write(0, Bytes{4});
    const bool has_failed = static_cast<bool>(store.sync());
    limit.reset();
    EXPECT_TRUE(has_failed);
    EXPECT_FALSE(store.sync());
  }
  EXPECT_EQ(read_after_restart(0, 1), Bytes{4});
}

}  // namespace
}  // namespace ridgeline
