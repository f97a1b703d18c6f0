#include "daemon/state_store.hpp"

#include <sys/resource.h>

#include <csignal>
#include <fstream>

#include "daemon/state_store_fixture.hpp"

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

TEST_F(StateStoreTest, FileGrowsOnlyToTheHighestWrite) {
  store_durably(100, {1});
  EXPECT_EQ(std::filesystem::file_size(path), 2 * StateStore::page_bytes);
  EXPECT_EQ(read_after_restart(500'000, 2), (Bytes{0, 0}));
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

TEST_F(StateStoreTest, TruncatedStorageReadsAsZero) {
  store_durably(0, {1, 2, 3});
  std::filesystem::resize_file(path, StateStore::page_bytes + 1);
  EXPECT_EQ(read_after_restart(0, 3), (Bytes{1, 0, 0}));
}

TEST_F(StateStoreTest, AFullDiskFailsTheSyncAndTheNextOneRepeatsItsWrites) {
  {
    StateStore store = open_store();
    store.write(0, Bytes(3 * StateStore::page_bytes, 5));
    {
      const FileSizeLimit limit(2 * StateStore::page_bytes + 100);
      EXPECT_TRUE(store.sync());
    }
    EXPECT_FALSE(store.sync());
  }
  EXPECT_EQ(read_after_restart(3 * StateStore::page_bytes - 1, 2), (Bytes{5, 0}));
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
