#include "protocol/dissemination/uplink_builder.hpp"
#include "protocol/flood/component_fixture.hpp"
#include "protocol/wire/flood_codec.hpp"

namespace ridgeline::core {
namespace {

class UplinkBuilderTest : public FloodComponentTest {
 protected:
  UplinkBuilderTest() { is_relay = false; }

  bool build_uplink(std::size_t capacity_bytes = 32) {
    uplink = {};
    uplink.is_relay = is_relay;
    uplink.notice = notices.find_uplink_notice();
    observation.time_s = get_time_s(0);
    observation.position = {50'000, 20'000};
    return builder.build_uplink(cycle, observation, emergency.is_first_raise(), capacity_bytes,
                                uplink, body);
  }
  /// Sends the report of this round, and advances to the next round.
  void send_report(bool is_carried) {
    ASSERT_TRUE(build_uplink());
    queue.merge_uplink(0, uplink);
    if (is_carried) {
      queue.merge_frame(4, make_step_digest(0), 0);
    }
    advance_cycles(shard_count);
  }
  /// Stores a step of the previous cycle that came from `subject` itself, and lacks its base.
  void store_neighbor_step(RadioId subject, float margin_db) {
    record_listener(subject, 1, 0, margin_db);
    table.merge_step(subject, get_time_s(subject), delta);
  }

  UplinkBuilder builder{context, table, neighbors, queue, needs};
  Observation observation;
  FloodUplink uplink;
  Body body;
};

TEST_F(UplinkBuilderTest, AnchorIsFollowedByAnEmptyConfirmationOnceARelayHasCarriedIt) {
  send_report(false);
  EXPECT_TRUE(uplink.anchor);
  send_report(true);
  EXPECT_TRUE(uplink.anchor);
  send_report(true);
  EXPECT_EQ(uplink, FloodUplink{});
  EXPECT_EQ(body.size, 0U);
}

TEST_F(UplinkBuilderTest, UncarriedStepsAreRepeatedUpToTheRequestDepth) {
  send_report(true);
  for (std::size_t step_count = 0; step_count <= request_depth; ++step_count) {
    send_report(false);
    EXPECT_FALSE(uplink.anchor);
    EXPECT_EQ(uplink.previous_steps.size(), step_count);
  }
  send_report(false);
  EXPECT_TRUE(uplink.anchor);
  EXPECT_EQ(uplink.previous_steps.size(), 0U);
}

TEST_F(UplinkBuilderTest, RelayMarksItsTrackAndRepeatsNothing) {
  is_relay = true;
  send_report(false);
  send_report(false);
  EXPECT_EQ(int{table[0].track.attributes.sparseness}, 1);
  EXPECT_FALSE(uplink.anchor);
  EXPECT_EQ(uplink.previous_steps.size(), 0U);
}

TEST_F(UplinkBuilderTest, ForwardsTheUncarriedStepOfTheStrongestNeighbor) {
  record_relay(4);
  store_neighbor_step(2, 5);
  store_neighbor_step(5, 10);
  store_neighbor_step(8, 20);
  queue.merge_frame(4, make_step_digest(8, 1), 0);
  ASSERT_TRUE(build_uplink());
  EXPECT_EQ(uplink.forwarded_step, (StepEntry{5, 1, delta}));
}

TEST_F(UplinkBuilderTest, NeedsAddressTheRelayThatLacksTheFewestReports) {
  record_relay(4, {}, 5);
  record_relay(37, {}, -5);
  queue.merge_frame(4, make_step_digest(8, 1), 0);
  ASSERT_TRUE(build_uplink());
  EXPECT_THAT(copy_to_vector(uplink.needs), testing::ElementsAre(RangeNeed{8, 0, 0}));
  EXPECT_EQ(uplink.relay_label, get_label(37));
}

TEST_F(UplinkBuilderTest, DropsTheForwardedStepThenTheNeedsThenTheNotice) {
  record_relay(4);
  store_neighbor_step(2, 5);
  queue.merge_frame(4, make_step_digest(8, 1), 0);
  emergency.handle_request(true, get_time_s(0));
  using Fields = std::tuple<bool, bool, bool>;
  std::vector<Fields> field_sets;
  for (std::size_t capacity_bytes = 32; build_uplink(capacity_bytes); --capacity_bytes) {
    ASSERT_GT(capacity_bytes, 0U);
    ASSERT_LE(body.size, capacity_bytes);
    const Fields fields{uplink.forwarded_step.has_value(), uplink.needs.size() > 0,
                        uplink.notice.has_value()};
    if (field_sets.empty() || field_sets.back() != fields) {
      field_sets.push_back(fields);
    }
  }
  EXPECT_THAT(field_sets,
              testing::ElementsAre(Fields{true, true, true}, Fields{false, true, true},
                                   Fields{false, false, true}, Fields{false, false, false}));
}

TEST_F(UplinkBuilderTest, FailsIfNoGnssLevelCoversTheObservation) {
  observation.accuracy_cm = 10'000'000;
  EXPECT_FALSE(build_uplink());
}

TEST_F(UplinkBuilderTest, OnlyTheReportMayOverhangTheSlot) {
  queue.merge_frame(4, make_step_digest(3), 0);
  record_relay(4);
  ASSERT_TRUE(build_uplink(16));
  ASSERT_EQ(uplink.needs.size(), 1U);
  context.settings.uplink_overhang_bytes = 14;
  ASSERT_TRUE(build_uplink(16));
  EXPECT_EQ(uplink.needs.size(), 0U);
}

}  // namespace
}  // namespace ridgeline::core
