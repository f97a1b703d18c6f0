#include <gtest/gtest.h>

#include "daemon/storage_conversion.hpp"
#include "protocol/harness/test_mesh.hpp"
#include "protocol/orders/order_store.hpp"

namespace ridgeline::core {
namespace {

using harness::Bytes;

class OrderConversionTest : public testing::Test {
 protected:
  static constexpr OrderKey key{.time_s = 100};
  static constexpr OrderHeader header{
      key, true, false, {.addressee_count = 1, .audience = Audience::crew}};

  /// Stores an acknowledged order, a forged one from the future, and an emergency acknowledgment.
  void SetUp() override {
    harness::MemoryPlatform platform(1);
    const Context context(provisioning, resolve_settings(provisioning, {}), platform);
    OrderStore store(context, table);
    ReceiptBlock block{key};
    block.receipts.set_receipt(2, Receipt::acknowledged);
    table.merge_entry({0, header});
    table.merge_entry({table.get_layout().get_block_index(0, 2), block});
    table.merge_entry({1, OrderHeader{{max_order_time_s}, true}});
    table.merge_entry({table.get_layout().get_subject_index(3), CommandAcknowledgment{90, 7}});
    store.write_changes();
    platform.start_sync();
    ASSERT_TRUE(platform.complete_sync());
    storage = platform.get_durable_storage();
  }

  static OrderTable load_table(const Provisioning& reader, const Bytes& bytes) {
    harness::MemoryPlatform platform(1);
    platform.replace_storage(bytes);
    const Context context(reader, resolve_settings(reader, {}), platform);
    OrderTable loaded(reader.radio_count, std::nullopt);
    OrderStore(context, loaded).load_entries();
    return loaded;
  }

  Provisioning provisioning = harness::make_provisioning(6);
  OrderTable table{provisioning.radio_count, std::nullopt};
  Bytes storage;
};

TEST_F(OrderConversionTest, ChangeOfSettingsKeepsAllEntries) {
  const std::array<SettingValue, 1> previous = {{{"error_bound_m", 30}}};
  const Bytes converted =
      reencode_storage(provisioning, {}, provisioning.key, storage, {}, false, {}, previous);
  EXPECT_EQ(load_table(provisioning, converted).get_hash(), table.get_hash());
}

TEST_F(OrderConversionTest, KeyChangeKeepsOnlyPastOrdersAndTheirAddressees) {
  Provisioning rekeyed = provisioning;
  ++rekeyed.key[0];
  const Bytes converted = reencode_storage(rekeyed, {}, provisioning.key, storage, {}, false);
  const OrderTable loaded = load_table(rekeyed, converted);
  EXPECT_EQ(loaded.get_header(0), header);
  EXPECT_EQ(loaded.get_receipt(0, 2), Receipt::pending);
  EXPECT_EQ(loaded.get_header(1), OrderHeader{});
  EXPECT_EQ(loaded.get_acknowledgment(3), CommandAcknowledgment{});

  const Bytes combined = combine_storages(rekeyed, {}, storage, converted);
  EXPECT_EQ(load_table(provisioning, combined).get_hash(), table.get_hash());
  EXPECT_EQ(load_table(rekeyed, combined).get_hash(), loaded.get_hash());
}

}  // namespace
}  // namespace ridgeline::core
