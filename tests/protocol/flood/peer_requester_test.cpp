#include "protocol/flood/peer_fixture.hpp"

namespace ridgeline::core {
namespace {

class PeerRequesterTest : public PeerTest {
 protected:
  static constexpr RadioId relay = 4;
  static constexpr RadioId crewmate = 7;

  void SetUp() override {
    PeerTest::SetUp();
    requester.start_cycle(cycle);
    record_relay(relay);
  }
  void create_gap(int held_round_age) {
    store_track(3, held_round_age);
    queue.merge_frame(relay, make_step_digest(3), 0);
  }
  PeerHeader send_frame(std::size_t capacity_bytes = 200) {
    const std::optional<PeerHeader> header = requester.build_frame(capacity_bytes, digest, body);
    EXPECT_TRUE(header);
    requester.record_sent(header.value_or(PeerHeader{}));
    return header.value_or(PeerHeader{});
  }
};

TEST_F(PeerRequesterTest, RecentGapWaitsForTheUplink) {
  create_gap(2);
  EXPECT_FALSE(requester.is_frame_due());
}

TEST_F(PeerRequesterTest, AsksACrewmateAtLowPowerAndThenTheSourceOfTheGap) {
  create_gap(4);
  record_listener(crewmate, 1, 0, 60);
  ASSERT_TRUE(requester.is_frame_due());
  EXPECT_EQ(send_frame(), (PeerHeader{.peer = crewmate, .power_index = 3}));
  EXPECT_THAT(copy_to_vector(digest.needs), testing::ElementsAre(NeedEntry{3, NeedKind::anchor}));
  EXPECT_EQ(send_frame(), (PeerHeader{.peer = relay, .power_index = 0}));
}

// A relay once never asked a peer, because its own frame had listed the need.
TEST_F(PeerRequesterTest, NeedInARelayFrameDoesNotSuppressTheRequest) {
  create_gap(4);
  digest.needs.append({3, NeedKind::anchor});
  needs.record_needs(digest);
  EXPECT_TRUE(requester.is_frame_due());
}

TEST_F(PeerRequesterTest, BusyChannelAllowsOneUnansweredRequestPerCycle) {
  create_gap(4);
  send_frame();
  EXPECT_TRUE(requester.is_frame_due());
  neighbors.record_airtime(0.5F);
  EXPECT_FALSE(requester.is_frame_due());
  requester.record_reply(relay, {.is_reply = true});
  EXPECT_TRUE(requester.is_frame_due());
}

TEST_F(PeerRequesterTest, QueryStatesEachVersionOfItsRangeAndContinuesAfterTheAnswer) {
  store_all_tracks(silent_round_age);
  witnesses.start_cycle(cycle, false);
  const SubjectRange first = send_frame(20).range.value_or(all_subjects);
  EXPECT_LT(first.end, radio_count);
  EXPECT_EQ(digest.needs.size(), first.end - 1U);
  for (const NeedEntry& need : digest.needs) {
    EXPECT_EQ(need.held_time_s, get_time_s(need.subject, silent_round_age));
  }
  requester.record_reply(relay, {.is_reply = true, .range = first});
  EXPECT_EQ(send_frame().range, (SubjectRange{first.end, radio_count}));
}

TEST_F(PeerRequesterTest, UnansweredQueryRaisesThePower) {
  store_all_tracks(silent_round_age);
  record_listener(crewmate, 1, 0, 45);
  witnesses.start_cycle(cycle, false);
  witnesses.record_answer(relay, all_subjects);
  EXPECT_EQ(send_frame().power_index, 3);
  EXPECT_EQ(send_frame().power_index, 2);
}

TEST_F(PeerRequesterTest, OverheardQueryIsAnAnswerUnlessItStatesANewerTrack) {
  store_all_tracks(silent_round_age);
  witnesses.start_cycle(cycle, false);
  Digest newer = make_query(silent_round_age - 1);
  requester.record_query(relay, all_subjects, newer);
  EXPECT_EQ(witnesses.get_confirmed_end(), 0);
  Digest equal = make_query(silent_round_age);
  requester.record_query(relay, all_subjects, equal);
  EXPECT_EQ(witnesses.get_confirmed_end(), radio_count);
}

TEST_F(PeerRequesterTest, OverheardQueryIsAnAnswerForAllButTheSubjectsThatItOmits) {
  store_all_tracks(silent_round_age);
  witnesses.start_cycle(cycle, false);
  Digest query = make_query(silent_round_age);
  const RadioId omitted_subject = query.needs[query.needs.size() - 1].subject;
  query.needs.truncate(query.needs.size() - 1);
  requester.record_query(relay, all_subjects, query);
  EXPECT_EQ(witnesses.get_confirmed_end(), radio_count);
  EXPECT_FALSE(witnesses.is_answer_pending(crewmate));
  EXPECT_TRUE(witnesses.is_answer_pending(omitted_subject));
  requester.record_reply(relay, {.is_reply = true, .range = all_subjects});
  EXPECT_FALSE(witnesses.is_answer_pending(omitted_subject));
}

TEST_F(PeerRequesterTest, OverheardReplyIsAnAnswerIfItsQueryStatedNoNewerTrack) {
  constexpr RadioId querier = 50;
  constexpr PeerHeader reply{.peer = querier, .is_reply = true, .range = all_subjects};
  store_all_tracks(silent_round_age);
  witnesses.start_cycle(cycle, false);
  requester.record_reply(relay, reply);
  EXPECT_EQ(witnesses.get_confirmed_end(), 0);
  Digest newer = make_query(silent_round_age - 1);
  requester.record_query(querier, all_subjects, newer);
  requester.record_reply(relay, reply);
  EXPECT_EQ(witnesses.get_confirmed_end(), 0);
  Digest equal = make_query(silent_round_age);
  requester.record_query(querier, all_subjects, equal);
  EXPECT_EQ(witnesses.get_confirmed_end(), 0);
  requester.record_reply(relay, reply);
  EXPECT_EQ(witnesses.get_confirmed_end(), radio_count);
}

// After a mass restart, the queries for offers once filled all idle slots.
TEST_F(PeerRequesterTest, OverheardAnswerSettlesAnOffer) {
  witnesses.start_cycle(cycle, false);
  for (RadioId radio = 1; radio <= 4; ++radio) {
    witnesses.record_answer(radio, all_subjects);
  }
  witnesses.record_offer(crewmate);
  witnesses.start_cycle(cycle, false);
  EXPECT_TRUE(requester.is_frame_due());
  requester.record_reply(crewmate, {.peer = relay, .is_reply = true, .range = all_subjects});
  EXPECT_FALSE(requester.is_frame_due());
}

TEST_F(PeerRequesterTest, HandoverCarriesAllPendingNoticesAtFullPower) {
  for (const RadioId subject : {3, 5}) {
    table.merge_notice(subject, {1500, true});
    table.get_notice(subject).handover_count = max_handover_count;
  }
  requester.queue_handover();
  EXPECT_EQ(send_frame().power_index, 0);
  EXPECT_EQ(digest.notices.size(), 2U);
  EXPECT_FALSE(requester.is_frame_due());
}

}  // namespace
}  // namespace ridgeline::core
