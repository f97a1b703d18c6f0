#include "protocol/log_store.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "protocol/faulty_flash.hpp"
#include "protocol/harness/memory_platform.hpp"
#include "protocol/state/storage_layout.hpp"

namespace ridgeline::harness {
namespace {

using example::FlashModel;

constexpr std::size_t block_bytes = LogStore::block_bytes;

bool sync_store(LogStore& store) {
  store.start_sync();
  for (;;) {
    if (const std::optional<bool> is_durable = store.run_step()) {
      return *is_durable;
    }
  }
}

void run_idle_steps(LogStore& store) {
  while (store.get_next_step() != LogStore::Step::none) {
    store.run_step();
  }
}

Bytes read_bytes(const LogStore& store, std::size_t offset, std::size_t byte_count) {
  Bytes bytes(byte_count, 0xee);
  store.read(offset, bytes);
  return bytes;
}

/// 170 blocks in the smallest log. The first 20 change often, and the others rarely.
class LogStoreTest : public testing::Test {
 protected:
  static constexpr std::size_t radio_count = 85;
  static constexpr std::size_t block_count = 170;

  Bytes draw_bytes(std::size_t byte_count) {
    Bytes bytes(byte_count);
    std::ranges::generate(bytes, [this] { return static_cast<std::uint8_t>(random()); });
    return bytes;
  }

  void commit_blocks(LogStore& store, std::size_t first_index, std::size_t count) {
    for (std::size_t index = first_index; index < first_index + count; ++index) {
      store.write(index * block_bytes, unsynced_blocks[index] = draw_bytes(block_bytes));
    }
    ASSERT_TRUE(sync_store(store));
    for (auto& [index, bytes] : std::exchange(unsynced_blocks, {})) {
      synced_blocks[index] = std::move(bytes);
    }
  }

  void commit_random_blocks(LogStore& store) {
    commit_blocks(store, random() % (random() % 20 == 0 ? block_count - 10 : 10), random() % 10);
    if (random() % 2 == 0) {
      run_idle_steps(store);
    }
  }

  /// Requires that each block of `store` has its synced or its unsynced value.
  void check_blocks(const LogStore& store) const {
    for (std::size_t index = 0; index < block_count; ++index) {
      const Bytes bytes = read_bytes(store, index * block_bytes, block_bytes);
      const auto unsynced = unsynced_blocks.find(index);
      if (unsynced == unsynced_blocks.end() || bytes != unsynced->second) {
        ASSERT_EQ(bytes, synced_blocks[index]) << "index=" << index;
      }
    }
  }

  std::mt19937_64 random{1};
  FaultyFlash flash{LogStore::get_min_sector_count(radio_count), 1};
  std::vector<Bytes> synced_blocks{block_count, Bytes(block_bytes)};
  std::map<std::size_t, Bytes> unsynced_blocks;
};

TEST_F(LogStoreTest, BehavesAsByteAddressedStorageAcrossBoots) {
  Bytes expected(core::get_storage_bytes(radio_count));
  for (int boot = 0; boot < 40; ++boot) {
    LogStore store(flash, radio_count);
    ASSERT_EQ(read_bytes(store, 0, expected.size()), expected);
    EXPECT_FALSE(store.has_found_damage());
    for (int write_count = 0; write_count < 20; ++write_count) {
      const std::size_t offset = random() % expected.size();
      const Bytes bytes =
          draw_bytes(std::min<std::size_t>(random() % 700, expected.size() - offset));
      store.write(offset, bytes);
      std::ranges::copy(bytes, &expected[offset]);
      ASSERT_EQ(read_bytes(store, 0, expected.size()), expected);
    }
    ASSERT_TRUE(sync_store(store));
  }
}

TEST_F(LogStoreTest, ProgramsOneEntryForEachChangedRecord) {
  LogStore store(flash, radio_count);
  commit_blocks(store, 0, 1);
  const std::uint64_t byte_count = flash.programmed_byte_count;
  store.write(0, synced_blocks[0]);
  store.write(block_bytes, draw_bytes(block_bytes));
  store.write(core::get_copy_0_offset(radio_count) + block_bytes, draw_bytes(block_bytes));
  EXPECT_EQ(flash.programmed_byte_count, byte_count);
  ASSERT_TRUE(sync_store(store));
  EXPECT_EQ(flash.programmed_byte_count, byte_count + 2 * 56);
  EXPECT_EQ(store.get_used_bytes(), core::get_copy_0_offset(radio_count) + 2 * block_bytes);
}

TEST_F(LogStoreTest, PowerLossInAnyOperationLosesNoSyncedWrite) {
  LogStore store(flash, radio_count);
  int damaged_count = 0;
  flash.on_operation = [&](FaultyFlash::Content torn) {
    FaultyFlash restarted_flash(flash.get_sector_count(), 1);
    restarted_flash.content = std::move(torn);
    LogStore restarted_store(restarted_flash, radio_count);
    damaged_count += restarted_store.has_found_damage() ? 1 : 0;
    check_blocks(restarted_store);
    const Bytes bytes = draw_bytes(block_bytes);
    restarted_store.write(0, bytes);
    ASSERT_TRUE(sync_store(restarted_store));
    ASSERT_EQ(read_bytes(LogStore(restarted_flash, radio_count), 0, block_bytes), bytes);
  };
  commit_blocks(store, 0, block_count);
  while (std::ranges::min(flash.erase_counts) < 3 && !HasFailure()) {
    commit_random_blocks(store);
  }
  EXPECT_GT(damaged_count, 1000);
}

TEST_F(LogStoreTest, RepeatedPowerLossesNeitherLoseAWriteNorFillTheLog) {
  {
    LogStore store(flash, radio_count);
    commit_blocks(store, 0, block_count);
  }
  for (int boot = 0; boot < 3000 && !HasFailure(); ++boot) {
    LogStore store(flash, radio_count);
    check_blocks(store);
    for (const auto& [index, bytes] : std::exchange(unsynced_blocks, {})) {
      synced_blocks[index] = read_bytes(store, index * block_bytes, block_bytes);
    }
    // In the middle third, as with a weak battery, at most an erase and a header get through.
    std::uint64_t operation_count = boot / 1000 == 1 ? 0 : random() % 12;
    flash.on_operation = [&, is_first = true](FaultyFlash::Content torn) mutable {
      if (std::exchange(is_first, false) && store.get_next_step() == LogStore::Step::erase) {
        operation_count += 3;
      }
      if (operation_count-- == 0) {
        flash.lose_power(std::move(torn));
      }
    };
    EXPECT_THROW(
        while (!HasFailure()) { commit_random_blocks(store); }, PowerLoss);
  }
  flash.on_operation = {};
  LogStore store(flash, radio_count);
  commit_blocks(store, 0, block_count);
  check_blocks(LogStore(flash, radio_count));
}

/// A disk's write cache: a power loss keeps any of the pages since the last flush.
TEST_F(LogStoreTest, ErasesNoEntryBeforeItsSuccessorIsFlushed) {
  struct CachedFlash final : FlashModel {
    using FlashModel::FlashModel;
    bool flush() override {
      on_flush();
      flushed_content = content;
      return true;
    }
    std::function<void()> on_flush;
    Bytes flushed_content = content;
  } cached_flash(flash.get_sector_count());
  cached_flash.on_flush = [&] {
    FlashModel restarted_flash(cached_flash.get_sector_count());
    for (std::size_t offset = 0; offset < cached_flash.content.size(); offset += 512) {
      const Bytes& source = random() % 2 == 0 ? cached_flash.content : cached_flash.flushed_content;
      std::copy_n(&source[offset], 512, &restarted_flash.content[offset]);
    }
    check_blocks(LogStore(restarted_flash, radio_count));
  };
  LogStore store(cached_flash, radio_count);
  commit_blocks(store, 0, block_count);
  while (std::ranges::min(cached_flash.erase_counts) < 10 && !HasFailure()) {
    commit_blocks(store, 0, random() % 20);
  }
}

TEST_F(LogStoreTest, StartsEmptyOnRandomContent) {
  flash.content = draw_bytes(flash.content.size());
  LogStore store(flash, radio_count);
  EXPECT_TRUE(store.has_found_damage());
  check_blocks(store);
  commit_blocks(store, 0, block_count);
  check_blocks(LogStore(flash, radio_count));
}

TEST_F(LogStoreTest, SkipsAWornEntryAndAWornSector) {
  flash.worn_addresses = {8 + 56, Flash::sector_bytes};
  LogStore store(flash, radio_count);
  commit_blocks(store, 0, block_count);
  while (std::ranges::min(flash.erase_counts) < 3 && !HasFailure()) {
    commit_random_blocks(store);
  }
  check_blocks(LogStore(flash, radio_count));
}

TEST_F(LogStoreTest, FailsEachSyncWhileProgrammingFails) {
  LogStore store(flash, radio_count);
  commit_blocks(store, 0, block_count);
  flash.is_dead = true;
  for (int sync_count = 0; sync_count < 200; ++sync_count) {
    store.write(0, draw_bytes(block_count * block_bytes));
    EXPECT_FALSE(sync_store(store));
    EXPECT_EQ(store.get_next_step(), LogStore::Step::none);
  }
  check_blocks(LogStore(flash, radio_count));
  flash.is_dead = false;
  commit_blocks(store, 0, block_count);
  check_blocks(LogStore(flash, radio_count));
}

/// Each subject reports once in 15 s, and the radio stores its clock and its sample every 3 s.
TEST(LogStoreWearTest, ShiftOf400RadiosErasesNoSectorOfOneMebibyteOver100Times) {
  constexpr std::size_t radio_count = 400;
  constexpr std::size_t round_s = 15;
  FlashModel flash(256, FlashModel::sector_erase_us);
  LogStore store(flash, radio_count);
  for (std::size_t time_s = 0; time_s < 50'400; ++time_s) {
    const Bytes record(block_bytes, time_s % 251 + 1);
    const std::size_t copy_offset = time_s / round_s % 2 * core::get_copy_0_offset(radio_count);
    for (std::size_t subject = time_s % round_s; subject < radio_count; subject += round_s) {
      store.write(copy_offset + subject * block_bytes, record);
    }
    if (time_s % 3 == 0) {
      store.write(copy_offset, record);
      store.write(radio_count * block_bytes, record);
    }
    ASSERT_TRUE(sync_store(store));
    run_idle_steps(store);
  }
  EXPECT_GE(std::ranges::min(flash.erase_counts), 70U);
  EXPECT_LE(std::ranges::max(flash.erase_counts), 100U);
}

/// The subjects fall silent one by one, so that their records would pin ever more sectors.
TEST(LogStoreWearTest, AllSectorsWearEqually) {
  constexpr std::size_t radio_count = 400;
  FlashModel flash(64, FlashModel::sector_erase_us);
  LogStore store(flash, radio_count);
  for (std::size_t round = 0; round < radio_count; ++round) {
    for (std::size_t subject = round; subject < radio_count; ++subject) {
      store.write(subject * block_bytes, Bytes(block_bytes, round % 255 + 1));
    }
    ASSERT_TRUE(sync_store(store));
    run_idle_steps(store);
  }
  const auto [min_erase_count, max_erase_count] = std::ranges::minmax(flash.erase_counts);
  EXPECT_LE(max_erase_count, min_erase_count + 1);
  // The 80,200 records alone fill each sector 17.2 times.
  EXPECT_LE(max_erase_count, 19U);
}

}  // namespace
}  // namespace ridgeline::harness
