#include "protocol/last_known_evidence.hpp"

#include <gtest/gtest.h>

#include "protocol/query_answerer.hpp"

namespace ridgeline::core {
namespace {

constexpr int cycles_per_round = 3;
constexpr RadioId own_id = 0;
constexpr RadioId subject = 99;
constexpr TrackVersion held{subject, 100};

class LastKnownEvidenceTest : public testing::Test {
 protected:
  /// Advances by `round_count` rounds, in each of which radios 1 to `neighbor_count` are heard.
  void run_rounds(int round_count, RadioId neighbor_count) {
    for (int round = 0; round < round_count; ++round) {
      cycle += cycles_per_round;
      for (RadioId neighbor = 1; neighbor <= neighbor_count; ++neighbor) {
        evidence.record_neighbor(neighbor, cycle, 10);
      }
    }
  }
  QueryId send_query() {
    const QueryId query{own_id, ++cycle};
    EXPECT_TRUE(evidence.start_query(query, true));
    evidence.add_query_subject(subject);
    return query;
  }
  bool is_newest(TrackVersion version = held) {
    evidence.update_neighbors(cycle);
    return evidence.is_newest(version);
  }

  LastKnownEvidence evidence{100, cycles_per_round};
  Cycle cycle = 50;
};

TEST_F(LastKnownEvidenceTest, RadioWithoutNeighborsNeedsNoAnswer) { EXPECT_TRUE(is_newest()); }

TEST_F(LastKnownEvidenceTest, UnansweredQueriesAreNoEvidence) {
  for (int round = 0; round < 100; ++round) {
    run_rounds(1, 1);
    send_query();
  }
  EXPECT_FALSE(is_newest());
}

TEST_F(LastKnownEvidenceTest, EachOfAFewNeighborsMustAnswer) {
  run_rounds(4, 2);
  evidence.record_neighbor(3, cycle, 10);
  const QueryId query = send_query();
  for (const RadioId neighbor : {1, 1, 3}) {
    evidence.record_answer(neighbor, {query});
  }
  EXPECT_FALSE(is_newest());
  evidence.record_answer(2, {query});
  EXPECT_TRUE(is_newest());
  EXPECT_FALSE(is_newest({subject - 1, 100})) << "the query does not list this subject";
}

TEST_F(LastKnownEvidenceTest, CrowdNeedsASufficientNumberOfWitnesses) {
  run_rounds(4, 80);
  const QueryId query = send_query();
  for (RadioId neighbor = 1; neighbor <= LastKnownEvidence::sufficient_witness_count; ++neighbor) {
    EXPECT_FALSE(is_newest());
    evidence.record_answer(neighbor, {query});
  }
  EXPECT_TRUE(is_newest());
  evidence.record_newer_version(80, {subject, 115}, cycle);
  EXPECT_FALSE(is_newest());
  EXPECT_TRUE(is_newest({subject, 115}));
}

TEST_F(LastKnownEvidenceTest, AnswerToAnUnheardQueryIsNoEvidence) {
  run_rounds(4, 1);
  QueryId query = send_query();
  ++query.index;
  evidence.record_answer(1, {query});
  EXPECT_FALSE(is_newest());
}

TEST_F(LastKnownEvidenceTest, WeakOrRarelyHeardNeighborIsNotAwaited) {
  for (int round = 0; round < 6; ++round) {
    run_rounds(1, round == 3 ? 1 : 0);
    if (round % 2 == 0) {
      evidence.record_neighbor(2, cycle, 0);
    }
  }
  evidence.record_newer_version(1, {subject, 115}, cycle);
  evidence.record_newer_version(2, {subject, 115}, cycle);
  EXPECT_TRUE(is_newest());
}

TEST_F(LastKnownEvidenceTest, SoleNeighborIsRequiredWhateverItsMeasuredMargin) {
  for (int round = 0; round < 4; ++round) {
    run_rounds(1, 0);
    evidence.record_neighbor(1, cycle, 0);
  }
  EXPECT_FALSE(is_newest());
  evidence.record_witness(1, subject);
  EXPECT_TRUE(is_newest());
}

TEST_F(LastKnownEvidenceTest, LaterObjectionRevokesAnAnswer) {
  run_rounds(4, 1);
  evidence.record_answer(1, {send_query()});
  const QueryId query = send_query();
  evidence.record_answer(1, {query, get_bucket_bit(query, subject)});
  EXPECT_FALSE(is_newest());
}

TEST_F(LastKnownEvidenceTest, NewestStatedVersionIsAwaitedAfterItsHolderHasLeft) {
  run_rounds(4, 2);
  evidence.record_newer_version(1, {subject, 130}, cycle);
  evidence.record_newer_version(2, {subject, 115}, cycle);
  run_rounds(6, 0);
  EXPECT_FALSE(is_newest({subject, 115}));
  EXPECT_TRUE(is_newest({subject, 130}));
}

TEST_F(LastKnownEvidenceTest, SoleCompanionDoesNotSufficeWhileOthersAreHeard) {
  run_rounds(4, 1);
  run_rounds(2, 10);
  for (RadioId neighbor = 1; neighbor <= LastKnownEvidence::min_witness_count; ++neighbor) {
    EXPECT_FALSE(is_newest());
    evidence.record_witness(neighbor, subject);
  }
  EXPECT_TRUE(is_newest());
}

TEST_F(LastKnownEvidenceTest, DepartedNeighborsMakeRoomForNewWitnesses) {
  for (RadioId departed = 2; departed < 90; ++departed) {
    evidence.record_witness(departed, subject);
  }
  run_rounds(4, 1);
  EXPECT_FALSE(is_newest());
  evidence.record_witness(1, subject);
  EXPECT_TRUE(is_newest());
}

TEST(QueryAnswererTest, StatesNewerFixesAndCorrectsSentAnswers) {
  QueryAnswerer answerer(own_id, 100, cycles_per_round);
  EXPECT_FALSE(answerer.make_statement(10));
  const QueryId query{1, 10};
  answerer.start_answer(query);
  answerer.add_query_subject({5, 100}, 100);
  answerer.add_query_subject({subject, 100}, 115);

  VersionStatement expected{{}, TrackVersion{subject, 115}};
  expected.answers.append({query, get_bucket_bit(query, subject)});
  EXPECT_EQ(answerer.make_statement(10), expected);
  EXPECT_FALSE(answerer.make_statement(11 + answer_window_rounds * cycles_per_round));
  for (int sent_count = 0; sent_count < 3; ++sent_count) {
    EXPECT_EQ(answerer.make_statement(11), expected);
    answerer.record_sent_statement(expected);
  }
  EXPECT_FALSE(answerer.make_statement(11));

  answerer.record_fix({5, 100});
  answerer.record_fix({6, 130});
  EXPECT_FALSE(answerer.make_statement(11));
  answerer.record_fix({5, 130});
  const VersionStatement correction = answerer.make_statement(11).value_or(VersionStatement{});
  ASSERT_EQ(correction.answers.size(), 1);
  EXPECT_EQ(correction.answers.begin()->newer_buckets,
            get_bucket_bit(query, subject) | get_bucket_bit(query, 5));
}

}  // namespace
}  // namespace ridgeline::core
