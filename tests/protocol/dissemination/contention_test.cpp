#include <gtest/gtest.h>

#include "protocol/dissemination/gossip_radio.hpp"
#include "protocol/dissemination/medium_access.hpp"

namespace ridgeline::core::gossip {
namespace {

class ContentionTest : public testing::Test {
 protected:
  static constexpr int neighbor_count = 300;

  void SetUp() override {
    for (RadioId neighbor = 1; neighbor <= neighbor_count; ++neighbor) {
      radio.add_neighbor(neighbor, neighbor);
    }
    radio.update_sites();
  }
  /// For a minute, each `step`-th of the neighbors' frames arrives, and states `priority`.
  void receive_frames(Priority priority, int step = 1) {
    for (int second = 0; second < 60; ++second) {
      contention.decay_counts();
      for (int count = 0; count < neighbor_count / radio.state.context.round_s; count += step) {
        contention.record_owner_frame(GossipRadio::get_index(1), priority);
      }
    }
  }
  /// Returns the share of the draws with an interval of `period_count` that lead to an attempt.
  [[nodiscard]] double measure_attempt_share(Priority priority, int period_count = 1) {
    constexpr int draw_count = 50'000;
    int attempt_count = 0;
    for (int count = 0; count < draw_count; ++count) {
      attempt_count += access.draw_attempt(get_access_weight(priority),
                                           period_count * radio.node.layout.get_period_us())
                           ? 1
                           : 0;
    }
    return static_cast<double>(attempt_count) / draw_count;
  }

  GossipRadio radio{0};
  ContentionEstimator& contention = radio.state.contention;
  MediumAccess access{radio.state.context, radio.state.sites, radio.state.load, contention};
};

TEST_F(ContentionTest, ContendersCountByTheWeightOfTheirPriority) {
  receive_frames(1);
  EXPECT_NEAR(contention.get_reception_share(), 1, 0.01);
  EXPECT_NEAR(contention.get_contender_count(), neighbor_count, 3);
  receive_frames(3);
  EXPECT_NEAR(contention.get_contender_count(), 16 * neighbor_count, 48);
  receive_frames(0);
  EXPECT_LT(contention.get_contender_count(), 1);
}

TEST_F(ContentionTest, LostFramesRaiseTheContenderCount) {
  receive_frames(1, /*step=*/2);
  EXPECT_NEAR(contention.get_reception_share(), 0.5, 0.01);
  EXPECT_NEAR(contention.get_contender_count(), 4 * neighbor_count, 24);
}

TEST_F(ContentionTest, RadioThatReceivesNothingAssumesContention) {
  EXPECT_GT(contention.get_contender_count(), neighbor_count);
}

TEST_F(ContentionTest, SoleContenderAlwaysAttempts) {
  receive_frames(0);
  EXPECT_EQ(measure_attempt_share(1), 1);
}

TEST_F(ContentionTest, ManyContendersShareTheAttemptsByPriority) {
  receive_frames(3);
  const double share = measure_attempt_share(2);
  EXPECT_LT(share, 0.02);
  EXPECT_NEAR(measure_attempt_share(1) / share, 0.25, 0.1);
  EXPECT_NEAR(measure_attempt_share(3) / share, 4, 1);
  // A radio that draws less often attempts at the same rate.
  EXPECT_NEAR(measure_attempt_share(2, /*period_count=*/4) / share, 4, 1);
}

}  // namespace
}  // namespace ridgeline::core::gossip
