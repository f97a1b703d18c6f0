#include "protocol/reconciliation/airtime_share.hpp"

#include <gtest/gtest.h>

#include "protocol/harness/memory_platform.hpp"
#include "protocol/harness/test_mesh.hpp"

namespace ridgeline::core {
namespace {

class AirtimeShareTest : public testing::Test {
 protected:
  static constexpr std::int64_t airtime_us = 20'000;
  static constexpr int duration_s = 1000;

  struct Neighborhood {
    RadioId heard_count = 20;
    /// This many of the heard radios send queries.
    RadioId contender_count = 0;
    float gossip_contender_count = 0;
    float restarted_share = 0;
  };

  /// Tries one query a second, and returns the number that are allowed.
  int count_queries(const Neighborhood& neighborhood) {
    int query_count = 0;
    for (int second = 0; second < duration_s; ++second) {
      for (RadioId sender = 1; sender <= neighborhood.heard_count; ++sender) {
        share.record_sender(sender, sender <= neighborhood.contender_count
                                        ? std::optional(TrafficClass::query)
                                        : std::nullopt);
      }
      share.record_contention(neighborhood.gossip_contender_count);
      share.update_debts(now_us += microseconds_per_second, neighborhood.restarted_share);
      if (share.has_airtime(TrafficClass::query)) {
        share.record_frame(TrafficClass::query, airtime_us);
        ++query_count;
      }
    }
    return query_count;
  }
  /// Returns the share of the channel that the whole roster would take at this rate.
  [[nodiscard]] double get_channel_share(int query_count) const {
    return query_count * 1e-6 * airtime_us * provisioning.radio_count / duration_s;
  }

  Provisioning provisioning = harness::make_provisioning(200);
  harness::MemoryPlatform platform{1};
  Context context{provisioning, resolve_settings(provisioning, {}), platform};
  AirtimeShare share{context};
  LocalTimeUs now_us = 0;
};

TEST_F(AirtimeShareTest, OneOfTwoContendersIsNotDelayedOnACongestedChannel) {
  EXPECT_EQ(count_queries({.contender_count = 1, .gossip_contender_count = 3000}), duration_s);
}

TEST_F(AirtimeShareTest, CrowdTakesAQuarterOfAnIdleChannel) {
  EXPECT_NEAR(get_channel_share(count_queries({.contender_count = 20})), 0.25, 0.05);
}

TEST_F(AirtimeShareTest, CrowdYieldsToABacklogOfGossip) {
  const int query_count = count_queries({.contender_count = 20, .gossip_contender_count = 3000});
  EXPECT_GT(query_count, 1);
  EXPECT_LT(get_channel_share(query_count), 0.03);
  EXPECT_TRUE(share.has_airtime(TrafficClass::notices));
}

TEST_F(AirtimeShareTest, CommonRestartCountsWhileCollisionsHideAllQueries) {
  EXPECT_NEAR(get_channel_share(count_queries({.restarted_share = 1})), 0.25, 0.05);
}

TEST_F(AirtimeShareTest, DelayEndsWithTheCrowd) {
  count_queries({.contender_count = 20, .gossip_contender_count = 3000});
  EXPECT_GT(count_queries({}), duration_s - 70);
}

}  // namespace
}  // namespace ridgeline::core
