#include "protocol/flood/component_fixture.hpp"

namespace ridgeline::core {
namespace {

class ReportQueueTest : public FloodComponentTest {
 protected:
  static constexpr RadioId subject = 3;

  [[nodiscard]] ItemMask get_step_bit(int round_age = 0) const {
    return queue.get_bit(get_time_s(subject, round_age));
  }
  [[nodiscard]] Digest make_anchor_digest(int round_age = 0) const {
    Digest digest(radio_count);
    digest.anchors.append({subject, make_anchor(subject, round_age)});
    return digest;
  }
  void receive_step_with_base() {
    store_track(subject, 1);
    queue.merge_uplink(subject, make_step_uplink());
  }
};

TEST_F(ReportQueueTest, StepIsNotSendableUntilItsBaseArrives) {
  store_track(subject, 2);
  queue.merge_uplink(subject, make_step_uplink());
  EXPECT_EQ(queue[subject].news & queue.get_sendable_items(subject), 0);
  queue.merge_frame(4, make_step_digest(subject, shard_count), 0);
  EXPECT_EQ(queue[subject].news & queue.get_sendable_items(subject),
            get_step_bit(0) | get_step_bit(1));
}

TEST_F(ReportQueueTest, PreviousStepsCloseAGap) {
  store_track(subject, 3);
  FloodUplink uplink;
  uplink.previous_steps.append({});
  uplink.previous_steps.append(delta);
  queue.merge_uplink(subject, uplink);
  EXPECT_EQ(table[subject].track.fix_time_s, get_time_s(subject, 2));
  EXPECT_EQ(table[subject].track.confirmed_time_s, get_time_s(subject));
}

TEST_F(ReportQueueTest, StepIsSentTwiceIfAnAdjacentRelayMayLackIt) {
  record_relay(4);
  start_cycle();
  receive_step_with_base();
  queue.record_sent(make_step_digest(subject));
  EXPECT_EQ(queue[subject].news, 0);
  EXPECT_EQ(queue[subject].repeats, get_step_bit());
  queue.record_sent(make_step_digest(subject));
  EXPECT_EQ(queue[subject].get_items(), 0);
}

TEST_F(ReportQueueTest, SecondCopyIsCanceledOnceAllAdjacentRelaysAreReached) {
  record_relay(4);
  record_relay(5);
  start_cycle();
  receive_step_with_base();
  queue.record_sent(make_step_digest(subject));
  queue.merge_frame(4, make_step_digest(subject), get_label_bit(4));
  EXPECT_EQ(queue[subject].get_items(), get_step_bit());
  queue.merge_frame(4, make_step_digest(subject), get_label_bit(5));
  EXPECT_EQ(queue[subject].get_items(), 0);
}

TEST_F(ReportQueueTest, UplinkAnchorIsForwardedAsAStepOnlyIfItsBaseIsHeld) {
  store_track(subject, 1);
  FloodUplink uplink;
  Track anchor = context.model.apply_step(table[subject].track, delta);
  anchor.is_chain_start = true;
  uplink.anchor = anchor;
  queue.merge_uplink(subject, uplink);
  EXPECT_EQ(queue[subject].news, get_step_bit());
  EXPECT_EQ(table.get_log(subject)[0], delta);
  queue.merge_uplink(6, uplink);
  EXPECT_EQ(queue[6].news, anchor_bit);
  EXPECT_EQ(context.model.get_fix(table[subject].track), context.model.get_fix(table[6].track));
}

TEST_F(ReportQueueTest, ListenerKeepsOnlyTheStepsThatNoRelayHasCarried) {
  is_relay = false;
  receive_step_with_base();
  advance_cycles(1);
  EXPECT_EQ(queue[subject].news, get_step_bit());
  queue.merge_frame(4, make_step_digest(subject, 1), 0);
  advance_cycles(1);
  EXPECT_EQ(queue[subject].get_items(), 0);
}

TEST_F(ReportQueueTest, AbsenceScoreGrowsUntilARelayCarriesTheStep) {
  receive_step_with_base();
  EXPECT_EQ(queue.get_absence_score(subject), 1);
  advance_cycles(shard_count);
  queue.merge_uplink(subject, make_step_uplink());
  EXPECT_GT(queue.get_absence_score(subject), 1);
  queue.merge_frame(4, make_step_digest(subject), 0);
  EXPECT_EQ(queue.get_absence_score(subject), 0);
}

TEST_F(ReportQueueTest, StepThatAListenerForwardedStillCountsAsAbsent) {
  receive_step_with_base();
  advance_cycles(1);
  FloodUplink uplink;
  uplink.forwarded_step = {subject, 1, delta};
  queue.merge_uplink(4, uplink);
  queue.merge_frame(4, make_step_digest(subject, 1), 0);
  EXPECT_EQ(queue.get_absence_score(subject), 1);
  advance_cycles(shard_count - 1);
  queue.merge_uplink(subject, make_step_uplink());
  EXPECT_GT(queue.get_absence_score(subject), 1);
}

TEST_F(ReportQueueTest, NewOrRequestedAnchorIsSentOnce) {
  queue.merge_frame(4, make_anchor_digest(), 0);
  EXPECT_EQ(queue[subject].news, anchor_bit);
  queue.record_sent(make_anchor_digest());
  EXPECT_EQ(queue[subject].get_items(), 0);
  queue.queue_answer(NeedEntry{subject, NeedKind::anchor});
  EXPECT_EQ(queue[subject].get_items(), anchor_bit);
  queue.record_sent(make_anchor_digest());
  EXPECT_EQ(queue[subject].get_items(), 0);
}

TEST_F(ReportQueueTest, NewAnchorOfASmallRosterIsSentTwiceIfAnAdjacentRelayMayLackIt) {
  record_relay(4);
  record_relay(5);
  start_cycle();
  queue.merge_frame(4, make_anchor_digest(), get_label_bit(4));
  queue.record_sent(make_anchor_digest());
  EXPECT_EQ(queue[subject].get_items(), anchor_bit);
  queue.record_sent(make_anchor_digest());
  EXPECT_EQ(queue[subject].get_items(), 0);
}

TEST_F(ReportQueueTest, AnswerOfAnotherRelayCancelsTheRequest) {
  receive_step_with_base();
  queue.queue_answer(NeedEntry{subject, NeedKind::steps, 1});
  EXPECT_EQ(queue[subject].requests, get_step_bit());
  queue.merge_frame(4, make_step_digest(subject), 0);
  EXPECT_EQ(queue[subject].requests, 0);
}

TEST_F(ReportQueueTest, RangeContinuesIntoTheNextShardAndEndsWithTheRoster) {
  for (RadioId radio = 0; radio < radio_count; ++radio) {
    store_track(radio);
  }
  queue.queue_answer(RangeNeed{.first = 114, .size_class = 2});
  queue.queue_answer(RangeNeed{.first = 119, .size_class = 7});
  std::vector<RadioId> requested;
  for (RadioId radio = 0; radio < radio_count; ++radio) {
    if (queue[radio].requests != 0) {
      requested.push_back(radio);
    }
  }
  EXPECT_THAT(requested, testing::ElementsAre(1, 4, 114, 117, 119));
}

TEST_F(ReportQueueTest, FrameNeverChangesTheOwnTrack) {
  store_track(0, 1);
  Digest digest = make_step_digest(0);
  digest.anchors.append({0, make_anchor(0)});
  queue.merge_frame(4, digest, 0);
  EXPECT_EQ(table[0].track, make_anchor(0, 1));
  EXPECT_EQ(queue[0].carried_time_s, get_time_s(0));
}

}  // namespace
}  // namespace ridgeline::core
