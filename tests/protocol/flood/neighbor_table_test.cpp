#include "protocol/flood/component_fixture.hpp"

namespace ridgeline::core {
namespace {

using NeighborTableTest = FloodComponentTest;

TEST_F(NeighborTableTest, RelayExpiresAfterTwoSilentCyclesAndReturnsWithoutItsLinks) {
  record_relay(4, make_links({5}));
  advance_cycles(2);
  EXPECT_EQ(neighbors.get_relay_labels(), get_label_bit(4));
  advance_cycles(1);
  EXPECT_TRUE(neighbors.get_relays().empty());
  record_relay(4);
  ASSERT_EQ(neighbors.get_relays().size(), 1U);
  EXPECT_FALSE(neighbors.get_relays()[0].links);
}

TEST_F(NeighborTableTest, ResignationRemovesTheRelayImmediately) {
  record_relay(4);
  advance_cycles(1);
  FloodHeader header;
  header.is_relay = false;
  neighbors.record_frame(4, 10, header, 0);
  EXPECT_TRUE(neighbors.get_relays().empty());
  EXPECT_EQ(neighbors.get_join_cycle(), cycle - 1);
  EXPECT_EQ(neighbors.get_leave_cycle(), cycle);
}

TEST_F(NeighborTableTest, FrameWithoutLinksKeepsTheLastList) {
  record_relay(4, make_links({5}));
  record_relay(4);
  EXPECT_EQ(neighbors.get_reached_labels(4), get_label_bit(4) | get_label_bit(5));
  record_relay(4, make_links({}));
  EXPECT_EQ(neighbors.get_reached_labels(4), get_label_bit(4));
}

TEST_F(NeighborTableTest, ListenerWeightExpiresAfterOneRound) {
  record_listener(3, 1);
  record_listener(6, 2);
  record_listener(9, 3);
  advance_cycles(shard_count);
  EXPECT_EQ(neighbors.get_audience().listener_weight, 7);
  advance_cycles(1);
  EXPECT_EQ(neighbors.get_audience().listener_weight, 0);
}

TEST_F(NeighborTableTest, MarginIsSmoothedUnlessItHasExpired) {
  record_listener(3, 1, 0, 20);
  record_listener(3, 1, 0, 10);
  EXPECT_FLOAT_EQ(neighbors[3].margin_db, 15);
  advance_cycles(2 * shard_count + 1);
  record_listener(3, 1, 0, 2);
  EXPECT_FLOAT_EQ(neighbors[3].margin_db, 2);
}

TEST_F(NeighborTableTest, RelayListIsNeverReallocated) {
  record_relay(1);
  const AdjacentRelay* storage = neighbors.get_relays().data();
  for (RadioId radio = 2; radio < radio_count; ++radio) {
    record_relay(radio);
  }
  EXPECT_EQ(neighbors.get_relays().data(), storage);
}

}  // namespace
}  // namespace ridgeline::core
