#include "protocol/dissemination/load_control.hpp"

#include <gmock/gmock.h>

#include "protocol/dissemination/gossip_radio.hpp"

namespace ridgeline::core::gossip {
namespace {

class LoadControlTest : public testing::Test {
 protected:
  /// In each second, the radio hears `digest_count` digests, and reports of `latency_s`.
  void run_seconds(int duration_s, int digest_count, int latency_s) {
    const ReportIndex index = radio.state.window.get_end() - 1 - latency_s * 400 / 15;
    for (int second = 0; second < duration_s; ++second) {
      for (int count = 0; count < digest_count; ++count) {
        load.record_digest(60);
      }
      for (int count = 0; count < 20; ++count) {
        load.record_report(index, 3000);
      }
      load.update_means();
    }
  }
  /// The first `aboard_count` subjects are aboard, and their fixes are `fix_age_s` old.
  void store_tracks(int aboard_count, IncidentTimeS fix_age_s = 0, std::uint8_t slack_level = 0) {
    SubjectTable table{radio.node};
    for (RadioId subject = 0; subject < GossipRadio::radio_count; ++subject) {
      Track track = radio.make_track(GossipRadio::get_index(subject));
      track.fix_time_s -= fix_age_s;
      track.motion = subject < aboard_count ? speed_limit_motion : foot_motion;
      track.attributes.slack_level = slack_level;
      table.merge_anchor(subject, track);
    }
    load.update_driver_share(table, 0);
  }

  GossipRadio radio{0};
  LoadControl& load = radio.state.load;
};

TEST_F(LoadControlTest, PriceAndSlackReturnAfterAnOverload) {
  store_tracks(400);
  run_seconds(120, 15, 25);
  EXPECT_GT(load.get_price(), 5);
  EXPECT_GT(load.get_slack_level(false), 0);
  EXPECT_GT(load.get_slack_level(true), load.get_slack_level(false));
  store_tracks(40);
  run_seconds(120, 1, 2);
  EXPECT_LT(load.get_price(), 1.05);
  EXPECT_EQ(load.get_slack_level(true), 0);
}

TEST_F(LoadControlTest, UrgencyRisesTowardTheLatencyOfEachAccuracyLimit) {
  std::vector<float> factors;
  for (const int latency_s : {0, 1, 2, 6}) {
    // The mean of the measured latencies is `latency_s + 1`.
    for (int count = 0; count < 100; ++count) {
      run_seconds(1, 1, latency_s);
      run_seconds(1, 1, latency_s + 1);
    }
    factors.push_back(load.get_latency_factor());
  }
  EXPECT_THAT(factors, testing::ElementsAre(1, testing::Gt(4), 1, testing::Gt(2)));
}

TEST_F(LoadControlTest, SlackRisesContinuouslyWithTheLatencyAndFallsOnTheSamePath) {
  store_tracks(400);
  std::vector<float> levels;
  for (int latency_s = 3; latency_s < 15; ++latency_s) {
    run_seconds(200, 1, latency_s);
    levels.push_back(load.get_slack_level(true));
  }
  for (int latency_s = 13; latency_s >= 3; --latency_s) {
    run_seconds(200, 1, latency_s);
    const auto index = static_cast<std::size_t>(latency_s - 3);
    EXPECT_NEAR(load.get_slack_level(true), levels[index], 0.01);
    EXPECT_THAT(levels[index + 1] - levels[index], testing::AllOf(testing::Gt(0), testing::Lt(3)));
  }
}

TEST_F(LoadControlTest, DriversWidenOnlyTheSlackAboardBeforeTheLatencyRises) {
  run_seconds(120, 1, 5);
  store_tracks(40);
  EXPECT_EQ(load.get_slack_level(true), 0);
  store_tracks(400);
  EXPECT_GT(load.get_slack_level(true), 2);
  EXPECT_EQ(load.get_slack_level(false), 0);
}

TEST_F(LoadControlTest, DriversCountUnderAWideSlackAndParkedVehiclesDoNot) {
  run_seconds(120, 1, 5);
  store_tracks(400);
  const float level = load.get_slack_level(true);
  store_tracks(400, /*fix_age_s=*/60, /*slack_level=*/8);
  EXPECT_EQ(load.get_slack_level(true), level);
  store_tracks(400, /*fix_age_s=*/60);
  EXPECT_EQ(load.get_slack_level(true), 0);
}

TEST_F(LoadControlTest, LatencyAtALowRateLeavesTheSlackOnFootUnchanged) {
  store_tracks(40);
  run_seconds(120, 15, 7);
  EXPECT_EQ(load.get_slack_level(true), 0);
  run_seconds(120, 15, 25);
  EXPECT_LT(load.get_slack_level(true), 4);
  EXPECT_EQ(load.get_slack_level(false), 0);
}

}  // namespace
}  // namespace ridgeline::core::gossip
