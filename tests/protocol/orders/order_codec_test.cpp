#include <gtest/gtest.h>

#include "protocol/dissemination/payload_planner.hpp"
#include "protocol/harness/gossip_frame_codec.hpp"
#include "protocol/orders/random_order_entry.hpp"
#include "protocol/reconciliation/exchange_codec.hpp"

namespace ridgeline::core {
namespace {

using harness::make_provisioning;

TEST(OrderCodecTest, RandomEntriesOfADigestRoundTrip) {
  for (const int radio_count : {2, 64, 400, 2000}) {
    const harness::GossipFrameCodec frame_codec(make_provisioning(radio_count));
    const gossip::MessageCodec& codec = frame_codec.get_message_codec();
    for (std::uint64_t seed = 1; seed <= 300; ++seed) {
      std::mt19937_64 random(seed);
      gossip::Digest digest(radio_count, gossip::get_max_entry_count(radio_count));
      gossip::Digest decoded(radio_count, gossip::get_max_entry_count(radio_count));
      digest.reset(ReportIndex{20} * radio_count);
      decoded.reset(digest.end_index);
      digest.bitmap_depth = static_cast<int>(random() % 3);
      for (auto count = 1 + random() % gossip::max_order_entry_count; count > 0; --count) {
        digest.orders.append(
            draw_shared_entry(OrderLayout(radio_count), random, max_order_count, 1 + seed % 2));
      }
      const int bitmap_depth = digest.bitmap_depth;
      ASSERT_LE(codec.fit_orders(digest, 1200), 1200);
      ASSERT_GT(digest.orders.size(), 0);
      Body body;
      codec.encode_digest(std::nullopt, digest, body);
      std::optional<Codeword> codeword;
      ASSERT_TRUE(codec.decode_digest(body.get_bytes(), codeword, decoded)) << "seed=" << seed;
      ASSERT_EQ(decoded.orders, digest.orders) << "seed=" << seed;
      ASSERT_EQ(decoded.bitmap_depth, bitmap_depth) << "seed=" << seed;
    }
  }
}

TEST(OrderCodecTest, AnyOneEntryFitsTheLeastExchangeFrame) {
  harness::ExchangeFrameCodec codec(make_provisioning(max_radio_count));
  for (std::uint64_t seed = 1; seed <= 3000; ++seed) {
    std::mt19937_64 random(seed);
    const OrderEntry entry = draw_shared_entry(OrderLayout(max_radio_count), random);
    ExchangeMessage message{.kind = EntryKind::order, .step = ExchangeStep::entries};
    message.entries.append({entry.index, PackedOrderValue(entry.value)});
    ASSERT_LE(codec.seal_message(message).size(), min_order_frame_bytes) << "seed=" << seed;
  }
}

TEST(OrderCodecTest, EntryWithoutATimeIsRefused) {
  harness::ExchangeFrameCodec codec(make_provisioning(6));
  for (const IncidentTimeS time_s : {0, 1}) {
    ExchangeMessage message{.kind = EntryKind::order, .step = ExchangeStep::entries};
    message.entries.append({0, PackedOrderValue(OrderHeader{{time_s}})});
    EXPECT_EQ(codec.open_message(codec.seal_message(message)).has_value(), time_s > 0);
  }
}

}  // namespace
}  // namespace ridgeline::core
