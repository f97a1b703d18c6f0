#include "protocol/dissemination/witness_table.hpp"
#include "protocol/flood/component_fixture.hpp"

namespace ridgeline::core {
namespace {

class WitnessTableTest : public FloodComponentTest {
 protected:
  static constexpr SubjectRange all_subjects{0, radio_count};

  void record_neighbor(RadioId radio, float margin_db, bool is_recovering = false) {
    neighbors.record_uplink(radio, margin_db, {.is_recovering = is_recovering});
  }
  /// Answers each query in full. Returns the witnesses in the order of their queries.
  std::vector<RadioId> answer_queries() {
    witnesses.start_cycle(cycle, false);
    std::vector<RadioId> radios;
    while (const std::optional<RadioId> witness = witnesses.find_due_witness()) {
      radios.push_back(*witness);
      witnesses.record_answer(*witness, all_subjects);
    }
    return radios;
  }

  WitnessTable witnesses{schedule, neighbors};
};

TEST_F(WitnessTableTest, IsolatedRadioNeedsNoAnswerOnceItHasListened) {
  EXPECT_EQ(witnesses.get_confirmed_end(), 0);
  witnesses.start_cycle(cycle, false);
  EXPECT_EQ(witnesses.get_confirmed_end(), radio_count);
}

TEST_F(WitnessTableTest, PrefersStrongNeighborsThatHaveNotRestarted) {
  for (RadioId radio = 1; radio <= 6; ++radio) {
    record_neighbor(radio, radio, radio > 2);
  }
  EXPECT_THAT(answer_queries(), testing::ElementsAre(2, 1, 6, 5));
}

// Neighbors that finished their own recovery once replaced the witnesses just before the release.
TEST_F(WitnessTableTest, NeighborThatHasRecoveredReplacesNoWitness) {
  for (RadioId radio = 1; radio <= 5; ++radio) {
    record_neighbor(radio, radio, true);
  }
  ASSERT_EQ(answer_queries().size(), 4U);
  record_neighbor(1, 1);
  EXPECT_THAT(answer_queries(), testing::IsEmpty());
}

TEST_F(WitnessTableTest, SubjectIsConfirmedOnceAllWitnessesHaveAnsweredWithoutAGap) {
  record_neighbor(1, 10);
  record_neighbor(2, 10);
  witnesses.start_cycle(cycle, false);
  witnesses.record_answer(1, all_subjects);
  witnesses.record_answer(2, {50, radio_count});
  EXPECT_EQ(witnesses.get_confirmed_end(), 0);
  witnesses.record_answer(2, {0, 50});
  EXPECT_EQ(witnesses.get_confirmed_end(), 50);
  witnesses.record_answer(2, {50, radio_count});
  EXPECT_EQ(witnesses.get_confirmed_end(), radio_count);
  witnesses.restart_queries();
  EXPECT_EQ(witnesses.get_confirmed_end(), 0);
}

TEST_F(WitnessTableTest, WitnessCountsAsDisconnectedAfterEightUnansweredQueries) {
  record_neighbor(1, 10);
  record_neighbor(2, 10);
  witnesses.start_cycle(cycle, false);
  witnesses.record_answer(2, all_subjects);
  for (int query_count = 0; query_count < 8; ++query_count) {
    EXPECT_EQ(witnesses.get_confirmed_end(), 0);
    witnesses.record_query(1);
  }
  EXPECT_FALSE(witnesses.find_due_witness());
  EXPECT_EQ(witnesses.get_confirmed_end(), radio_count);
}

TEST_F(WitnessTableTest, NewWitnessShortlyBeforeTheReleaseIsAskedButNotAwaited) {
  record_neighbor(1, 10);
  ASSERT_THAT(answer_queries(), testing::ElementsAre(1));
  record_neighbor(2, 10);
  witnesses.start_cycle(cycle, true);
  EXPECT_EQ(witnesses.find_due_witness(), 2);
  EXPECT_EQ(witnesses.get_confirmed_end(), radio_count);
}

TEST_F(WitnessTableTest, OfferRepeatsTheQueryAndKeepsTheConfirmation) {
  record_neighbor(1, 10);
  ASSERT_THAT(answer_queries(), testing::ElementsAre(1));
  witnesses.record_offer(1);
  EXPECT_EQ(witnesses.get_confirmed_end(), radio_count);
  EXPECT_THAT(answer_queries(), testing::ElementsAre(1));
}

}  // namespace
}  // namespace ridgeline::core
