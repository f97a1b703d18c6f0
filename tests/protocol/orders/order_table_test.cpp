#include "protocol/orders/order_table.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "protocol/orders/random_order_entry.hpp"

namespace ridgeline::core {
namespace {

constexpr std::size_t radio_count = 70;

std::vector<OrderValue> list_values(const OrderTable& table) {
  std::vector<OrderValue> values;
  for (OrderIndex index = 0; index < table.get_layout().get_entry_count(); ++index) {
    values.push_back(table.get_value(index));
  }
  return values;
}

OrderTable merge_entries(const std::vector<OrderEntry>& entries) {
  OrderTable table(radio_count, std::nullopt);
  for (const OrderEntry& entry : entries) {
    table.merge_entry(entry);
  }
  return table;
}

/// Few slots and keys make most entries conflict.
std::vector<OrderEntry> draw_entries(std::mt19937_64& random) {
  std::vector<OrderEntry> entries(1 + random() % 12);
  std::ranges::generate(entries,
                        [&] { return draw_shared_entry(OrderLayout(radio_count), random, 2, 2); });
  return entries;
}

/// Merges what a comparison would send of `source`.
void merge_table(const OrderTable& source, OrderTable& target) {
  for (OrderIndex index = 0; index < source.get_layout().get_entry_count(); ++index) {
    if (const std::optional<OrderValue> value = source.find_shared_value(index)) {
      target.merge_entry({index, *value});
    }
  }
}

TEST(OrderTableTest, MergeIsCommutativeAndIdempotent) {
  for (std::uint64_t seed = 1; seed <= 2000; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<OrderEntry> entries = draw_entries(random);
    const OrderTable expected = merge_entries(entries);
    std::ranges::shuffle(entries, random);
    OrderTable table = merge_entries(entries);
    ASSERT_EQ(list_values(table), list_values(expected)) << "seed=" << seed;
    for (const OrderEntry& entry : entries) {
      ASSERT_FALSE(table.merge_entry(entry)) << "seed=" << seed;
    }
    ASSERT_EQ(table.get_hash(), expected.get_hash()) << "seed=" << seed;
  }
}

TEST(OrderTableTest, MergeOfWholeTablesIsAssociative) {
  for (std::uint64_t seed = 1; seed <= 2000; ++seed) {
    std::mt19937_64 random(seed);
    const OrderTable first = merge_entries(draw_entries(random));
    const OrderTable second = merge_entries(draw_entries(random));
    const OrderTable third = merge_entries(draw_entries(random));
    OrderTable left = first;
    merge_table(second, left);
    merge_table(third, left);
    OrderTable right = third;
    merge_table(second, right);
    OrderTable outer = first;
    merge_table(right, outer);
    merge_table(first, right);
    std::uint64_t hash = 0;
    for (OrderIndex index = 0; index < left.get_layout().get_entry_count(); ++index) {
      ASSERT_EQ(outer.find_shared_value(index), left.find_shared_value(index)) << "seed=" << seed;
      ASSERT_EQ(right.find_shared_value(index), left.find_shared_value(index)) << "seed=" << seed;
      hash ^= left.hash_entry(index);
    }
    ASSERT_EQ(left.get_hash(), hash) << "seed=" << seed;
    ASSERT_EQ(right.get_hash(), hash) << "seed=" << seed;
  }
}

TEST(OrderTableTest, ReceiptsOfAnEarlierOrderDoNotApplyToItsSuccessor) {
  OrderTable table(radio_count, std::nullopt);
  ReceiptBlock block{{.time_s = 10}};
  block.receipts.set_receipt(3, Receipt::acknowledged);
  const OrderEntry receipts{table.get_layout().get_block_index(0, 3), block};
  table.merge_entry(receipts);
  ASSERT_EQ(table.get_receipt(0, 3), Receipt::acknowledged);
  table.merge_entry({0, OrderHeader{.key = {.time_s = 11}, .has_body = true}});
  EXPECT_FALSE(table.merge_entry(receipts));
  EXPECT_EQ(table.get_receipt(0, 3), Receipt::pending);
}

TEST(OrderTableTest, RadioStatesADeliveryOnlyOnceItHasTheBodyOfAnActiveOrder) {
  constexpr RadioId own_id = 65;
  constexpr OrderKey key{.time_s = 10};
  const OrderHeader header{key, true, false, {.audience = Audience::crew}};
  OrderTable table(radio_count, own_id);
  ReceiptBlock block{key};
  block.receipts.set_receipt(own_id % ReceiptArray::size, Receipt::pending);
  for (const OrderIndex slot : {0, 1}) {
    table.merge_entry({table.get_layout().get_block_index(slot, own_id), block});
    EXPECT_EQ(table.get_receipt(slot, own_id), Receipt::pending);
  }
  table.merge_entry({1, OrderHeader{.key = key, .is_ended = true}});
  for (const OrderIndex slot : {0, 1}) {
    table.merge_entry({slot, header});
  }
  EXPECT_EQ(table.get_receipt(0, own_id), Receipt::delivered);
  EXPECT_EQ(table.get_receipt(1, own_id), Receipt::pending);
}

}  // namespace
}  // namespace ridgeline::core
