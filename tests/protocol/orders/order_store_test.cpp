#include "protocol/orders/order_store.hpp"

#include <gtest/gtest.h>

#include "protocol/harness/test_mesh.hpp"
#include "protocol/orders/random_order_entry.hpp"

namespace ridgeline::core {
namespace {

using harness::make_provisioning;
using harness::MemoryPlatform;

/// The table and its store between a boot and a crash.
struct Boot {
  Boot(const Provisioning& provisioning, MemoryPlatform& host)
      : platform(host),
        context(provisioning, resolve_settings(provisioning, {}), host),
        table(provisioning.radio_count, std::nullopt) {
    store.load_entries();
  }

  bool commit_changes() {
    store.write_changes();
    platform.start_sync();
    const bool is_durable = platform.complete_sync();
    store.finish_sync(is_durable);
    return is_durable;
  }

  MemoryPlatform& platform;
  Context context;
  OrderTable table;
  OrderStore store{context, table};
};

/// True if `table` has all that `other` has.
bool includes_table(OrderTable table, const OrderTable& other) {
  for (OrderIndex index = 0; index < other.get_layout().get_entry_count(); ++index) {
    if (other.is_shared(index) && table.merge_entry({index, other.get_value(index)})) {
      return false;
    }
  }
  return true;
}

TEST(OrderStoreTest, NoSyncedEntryIsLostToTornWritesAndFailedSyncs) {
  const Provisioning provisioning = make_provisioning(70);
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    std::mt19937_64 random(seed);
    MemoryPlatform platform(seed);
    OrderTable synced(provisioning.radio_count, std::nullopt);
    OrderTable written = synced;
    for (int boot_index = 0; boot_index < 8; ++boot_index) {
      Boot boot(provisioning, platform);
      ASSERT_TRUE(includes_table(boot.table, synced)) << "seed=" << seed;
      ASSERT_TRUE(includes_table(written, boot.table)) << "seed=" << seed;
      for (auto count = random() % 12; count > 0; --count) {
        const OrderEntry entry = draw_shared_entry(synced.get_layout(), random, 2, 3);
        boot.table.merge_entry(entry);
        written.merge_entry(entry);
        platform.is_sync_failing = random() % 4 == 0;
        if (random() % 2 == 0 && boot.commit_changes()) {
          synced = boot.table;
        }
      }
      boot.store.write_changes();
      platform.lose_power(/*is_torn=*/true);
    }
  }
}

TEST(OrderStoreTest, HostLimitsTheRecordsOfACommitAndAllBecomeDurable) {
  struct LimitedPlatform final : MemoryPlatform {
    using MemoryPlatform::MemoryPlatform;
    std::size_t get_max_commit_record_count() override { return 8; }
    void write_storage(std::size_t offset, std::span<const std::uint8_t> bytes) override {
      ++write_count;
      MemoryPlatform::write_storage(offset, bytes);
    }
    int write_count = 0;
  } platform(1);
  const Provisioning provisioning = make_provisioning(70);
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  Boot first(provisioning, platform);
  for (int count = 0; count < 100; ++count) {
    first.table.merge_entry(
        draw_shared_entry(first.table.get_layout(), random, max_order_count, 1));
  }
  int commit_count = 0;
  for (; first.store.has_changes(); ++commit_count) {
    ASSERT_TRUE(first.commit_changes());
    EXPECT_LE(std::exchange(platform.write_count, 0), 4);
  }
  EXPECT_GT(commit_count, 3);
  EXPECT_EQ(Boot(provisioning, platform).table.get_hash(), first.table.get_hash());
}

TEST(OrderStoreTest, TornFirstSyncOfAnOwnOrderLeavesThatOrItsPredecessorWhole) {
  Provisioning provisioning = make_provisioning(130);
  provisioning.command_post_index = 0;
  const auto merge_order = [](OrderTable& table, OrderKey key) {
    table.merge_entry(
        {0, OrderHeader{key, true, false, {.addressee_count = 2, .audience = Audience::crew}}});
    for (const RadioId radio : {1, 129}) {
      ReceiptBlock block{key};
      block.receipts.set_receipt(radio % ReceiptArray::size, Receipt::pending);
      table.merge_entry({table.get_layout().get_block_index(0, radio), block});
    }
  };
  // Each bit of the mask keeps one of the three records of the second order.
  for (unsigned mask = 0; mask < 8; ++mask) {
    MemoryPlatform platform(1);
    Boot boot(provisioning, platform);
    merge_order(boot.table, {10});
    ASSERT_TRUE(boot.commit_changes());
    harness::Bytes before = platform.get_durable_storage();
    merge_order(boot.table, {20});
    ASSERT_TRUE(boot.commit_changes());
    harness::Bytes torn = platform.get_durable_storage();
    unsigned record_count = 0;
    for (std::size_t offset = get_track_records_end(130); offset < torn.size();
         offset += stored_record_bytes) {
      if (offset >= before.size() && torn[offset] != 0 && (mask >> record_count++ & 1U) == 0) {
        torn[offset] = 0;
      }
    }
    ASSERT_EQ(record_count, 3);
    platform.replace_storage(torn);
    const Boot next(provisioning, platform);
    EXPECT_EQ(next.table.get_header(0).key.time_s, mask == 7 ? 20 : 10) << "mask=" << mask;
    EXPECT_TRUE(next.table.is_complete(0)) << "mask=" << mask;
  }
}

TEST(OrderStoreTest, LargestRosterKeepsAllEntriesAfterTheSubjectsRecords) {
  Provisioning provisioning = make_provisioning(max_radio_count);
  MemoryPlatform platform(1);
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  Boot first(provisioning, platform);
  for (int count = 0; count < 3000; ++count) {
    first.table.merge_entry(
        draw_shared_entry(first.table.get_layout(), random, max_order_count, 1));
    ASSERT_TRUE(count % 1000 != 999 || first.commit_changes());
  }
  const harness::Bytes& bytes = platform.get_durable_storage();
  EXPECT_LE(bytes.size(), get_storage_bytes(max_radio_count));
  EXPECT_TRUE(std::ranges::all_of(std::span(bytes).first(get_track_records_end(max_radio_count)),
                                  [](std::uint8_t byte) { return byte == 0; }));
  const Boot second(provisioning, platform);
  EXPECT_EQ(second.table.get_hash(), first.table.get_hash());
  EXPECT_FALSE(second.store.has_changes());
  ++provisioning.key[0];
  EXPECT_EQ(Boot(provisioning, platform).table.get_hash(), 0);
}

}  // namespace
}  // namespace ridgeline::core
