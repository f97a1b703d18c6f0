#include "protocol/flood/peer_fixture.hpp"

namespace ridgeline::core {
namespace {

class PeerResponderTest : public PeerTest {
 protected:
  static constexpr RadioId sender = 4;

  void SetUp() override {
    PeerTest::SetUp();
    responder.start_cycle(cycle);
  }
  std::optional<PeerHeader> build_reply(std::size_t capacity_bytes = 200) {
    return responder.build_frame(capacity_bytes, digest, body);
  }
};

TEST_F(PeerResponderTest, OnlyTheNamedPeerRepliesWithTheRequestedStepAtTheSamePower) {
  store_track(3, 1);
  queue.merge_frame(sender, make_step_digest(3), 0);
  Digest request(radio_count);
  request.needs.append({3, NeedKind::steps, 1});
  responder.record_request(sender, {.peer = 1}, request);
  EXPECT_FALSE(responder.is_frame_due());
  responder.record_request(sender, {.peer = 0, .power_index = 2}, request);
  EXPECT_EQ(build_reply(), (PeerHeader{sender, true, 2}));
  EXPECT_THAT(copy_to_vector(digest.steps), testing::ElementsAre(StepEntry{3, 0, delta}));
}

TEST_F(PeerResponderTest, NothingNewerIsAnExplicitAnswer) {
  store_all_tracks(silent_round_age);
  responder.record_request(sender, {.range = all_subjects}, make_query(silent_round_age));
  EXPECT_EQ(build_reply(), (PeerHeader{sender, true, 0, all_subjects}));
  EXPECT_TRUE(digest.anchors.empty());
}

TEST_F(PeerResponderTest, AnswerToAQueryWaitsTwoCyclesForASlot) {
  store_all_tracks(silent_round_age);
  responder.record_request(sender, {.range = all_subjects}, make_query(silent_round_age));
  responder.start_cycle(cycle + 2);
  EXPECT_TRUE(responder.is_frame_due());
  responder.start_cycle(cycle + 3);
  EXPECT_FALSE(responder.is_frame_due());
}

TEST_F(PeerResponderTest, FullFrameAnswersOnlyForTheSubjectsWhoseAnchorsFit) {
  store_all_tracks(silent_round_age);
  responder.record_request(sender, {.range = all_subjects}, make_query(silent_round_age + 1));
  const SubjectRange range = build_reply(40).value_or(PeerHeader{}).range.value_or(all_subjects);
  EXPECT_LT(range.end, radio_count);
  EXPECT_GT(range.end, 1);
  EXPECT_EQ(digest.anchors.size(), range.end - 1U);
}

TEST_F(PeerResponderTest, CorrectsAnOverheardQueryUntilAnotherRadioHasSentTheTrack) {
  store_track(3, silent_round_age);
  store_track(6);
  responder.record_request(sender, {.peer = 1, .range = all_subjects},
                           make_query(silent_round_age + 1));
  EXPECT_EQ(build_reply(), (PeerHeader{sender, true}));
  EXPECT_THAT(copy_to_vector(digest.anchors), testing::ElementsAre(AnchorEntry{3, table[3].track}));
  responder.record_anchors(digest);
  EXPECT_FALSE(build_reply());
}

}  // namespace
}  // namespace ridgeline::core
