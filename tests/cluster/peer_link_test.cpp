#include "cluster/peer_link.hpp"

#include <gtest/gtest.h>

#include "link/datagram.hpp"

namespace ridgeline {
namespace {

TEST(PeerLink, SafeTimeFollowsTheHorizonUntilThePeerIsOverdue) {
  PeerLink link(2);
  link.handle_horizon(1, 1'000'000);
  link.handle_horizon(1, 900'000);
  EXPECT_EQ(link.get_safe_time_us(1, 999'000), 999'000);
  EXPECT_EQ(link.get_safe_time_us(1, 1'100'000), 1'000'000);
  EXPECT_EQ(link.get_safe_time_us(1, 2'000'000), 2'000'000 - max_peer_wait_us);
}

TEST(PeerLink, FlushesOnlyOnDemandAndAtALimitedRate) {
  PeerLink link(2);
  EXPECT_EQ(link.get_flush_time_us(), end_of_time_us);
  link.request_horizon();
  EXPECT_LE(link.get_flush_time_us(), 0);
  EXPECT_EQ(link.take_batches(5000).at(0).horizon_us, 5000);
  EXPECT_EQ(link.get_flush_time_us(), end_of_time_us);
  link.add_payload(TransmitConfirmation{});
  EXPECT_EQ(link.get_flush_time_us(), 5000 + min_flush_interval_us);
}

TEST(PeerLink, BatchesFitADatagramAndOnlyTheLastAdvancesTheHorizon) {
  const DatagramCodec codec({});
  for (std::size_t payload_bytes = 0; payload_bytes <= 255; ++payload_bytes) {
    PeerLink link(2);
    link.take_batches(1000);
    for (RadioId radio = 0; radio < 100; ++radio) {
      link.add_payload(
          TransmitRequest{.radio_id = radio, .payload = std::vector<std::uint8_t>(payload_bytes)});
    }
    RadioId expected_radio = 0;
    for (const PeerBatch& batch : link.take_batches(9000)) {
      EXPECT_LE(codec.encode<PeerMessage>({.content = batch}).size(), max_datagram_bytes);
      for (const PeerPayload& payload : batch.payloads) {
        EXPECT_EQ(std::get<TransmitRequest>(payload).radio_id, expected_radio++);
      }
      EXPECT_EQ(batch.horizon_us, expected_radio == 100 ? 9000 : 1000);
    }
    EXPECT_EQ(expected_radio, 100);
  }
}

}  // namespace
}  // namespace ridgeline
