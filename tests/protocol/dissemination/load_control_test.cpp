#include "protocol/dissemination/load_control.hpp"

#include <gmock/gmock.h>

#include "protocol/dissemination/gossip_radio.hpp"

namespace ridgeline::core::gossip {
namespace {

class LoadControlTest : public testing::Test {
 protected:
  /// In each second, the radio hears `digest_count` digests, and reports of `latency_s`.
  void run_seconds(int duration_s, int digest_count, int latency_s, int width_bits = 4) {
    const ReportIndex index = radio.state.window.get_end() - 1 - latency_s * 400 / 15;
    for (int second = 0; second < duration_s; ++second) {
      for (int count = 0; count < digest_count; ++count) {
        load.record_digest(60);
      }
      for (int count = 0; count < 20; ++count) {
        load.record_report(index, width_bits, 3000);
      }
      load.update_means();
    }
  }

  GossipRadio radio{0};
  LoadControl& load = radio.state.load;
};

TEST_F(LoadControlTest, PriceAndSlackReturnAfterAnOverload) {
  run_seconds(120, 15, 25);
  EXPECT_GT(load.get_price(), 5);
  EXPECT_GT(load.get_slack_level(false), 0);
  EXPECT_GT(load.get_slack_level(true), load.get_slack_level(false));
  run_seconds(120, 1, 2);
  EXPECT_LT(load.get_price(), 1.05);
  EXPECT_EQ(load.get_slack_level(true), 0);
}

TEST_F(LoadControlTest, SameLatencyWidensTheSlackOnlyOnABusyChannel) {
  run_seconds(120, 1, 12);
  EXPECT_EQ(load.get_slack_level(true), 0);
  run_seconds(120, 15, 12);
  EXPECT_GT(load.get_slack_level(true), 0);
}

TEST_F(LoadControlTest, LongCodewordsWidenOnlyTheSlackAboardBeforeAnyLatency) {
  run_seconds(120, 1, 2, /*width_bits=*/14);
  EXPECT_EQ(load.get_slack_level(true), 0);
  run_seconds(120, 1, 2, /*width_bits=*/24);
  EXPECT_GT(load.get_slack_level(true), 0);
  EXPECT_EQ(load.get_slack_level(false), 0);
  run_seconds(120, 1, 2);
  EXPECT_EQ(load.get_slack_level(true), 0);
}

TEST_F(LoadControlTest, ColdStartLeavesTheSlackUnchanged) {
  radio.state.context.start_cs = radio.state.context.now_cs - to_centiseconds(60);
  run_seconds(30, 15, 25);
  EXPECT_EQ(load.get_slack_level(true), 0);
}

}  // namespace
}  // namespace ridgeline::core::gossip
