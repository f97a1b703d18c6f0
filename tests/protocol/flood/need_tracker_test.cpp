#include "protocol/flood/component_fixture.hpp"

namespace ridgeline::core {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Starts in the cycle after that of shard 0.
class NeedTrackerTest : public FloodComponentTest {
 protected:
  NeedTrackerTest() { ++cycle; }

  /// Receives the subject's last step from a relay, without the step before it.
  void create_gap(RadioId subject) {
    store_track(subject, 2);
    queue.merge_frame(4, make_step_digest(subject, (cycle - subject) % shard_count), 0);
  }
  [[nodiscard]] std::vector<RangeNeed> list_ranges(int deficit = 0) {
    return copy_to_vector(needs.list_ranges(deficit));
  }
};

TEST_F(NeedTrackerTest, MissingReportIsANeedOnlyIfARelayLacksFewer) {
  store_track(3, 1);
  needs.update_evidence();
  EXPECT_FALSE(needs.find_need(3));
  needs.record_counts({39, 39});
  needs.update_evidence();
  EXPECT_FALSE(needs.find_need(3));
  needs.record_counts({0, 40});
  needs.update_evidence();
  EXPECT_EQ(needs.find_need(3), (NeedEntry{3, NeedKind::steps, 0b1}));
  EXPECT_EQ(needs.find_need(6), (NeedEntry{6, NeedKind::anchor}));
  EXPECT_FALSE(needs.find_need(0)) << "subject 0 is the own radio";
  EXPECT_FALSE(needs.find_need(5)) << "subject 5 is in another shard";
}

TEST_F(NeedTrackerTest, CountExpiresAfterOneRound) {
  needs.record_counts({0, 40});
  advance_cycles(shard_count - 1);
  needs.update_evidence();
  EXPECT_TRUE(needs.find_need(3));
  advance_cycles(1);
  needs.update_evidence();
  EXPECT_FALSE(needs.find_need(3));
}

TEST_F(NeedTrackerTest, GapIsListedOncePerCycle) {
  create_gap(3);
  const NeedEntry expected{3, NeedKind::steps, 0b10};
  EXPECT_EQ(needs.find_need(3), expected);
  Digest digest(radio_count);
  digest.needs.append(expected);
  needs.record_needs(digest);
  EXPECT_FALSE(needs.find_need(3));
  advance_cycles(1);
  EXPECT_EQ(needs.find_need(3), expected);
}

TEST_F(NeedTrackerTest, FirstCountIncludesQueuedReports) {
  store_track(3, 1);
  store_track(2);
  queue.merge_frame(4, make_step_digest(3, 1), 0);
  EXPECT_THAT(needs.get_counts(), ElementsAre(40, 39));
  queue.record_sent(make_step_digest(3, 1));
  EXPECT_THAT(needs.get_counts(), ElementsAre(39, 39));
  EXPECT_EQ(needs.record_counts({0, 30}), -9);
}

TEST_F(NeedTrackerTest, RangesMergeNearbySubjectsOfOneShardInOrderOfUrgency) {
  for (const RadioId subject : {3, 6, 15, 117, 1, 4}) {
    create_gap(subject);
  }
  EXPECT_THAT(list_ranges(),
              ElementsAre(RangeNeed{3, 3, 0b10}, RangeNeed{1, 1, 0b10}, RangeNeed{117, 0, 0b10}));
}

TEST_F(NeedTrackerTest, StepWithoutATrackRequestsTheAnchor) {
  queue.merge_frame(4, make_step_digest(3, 1), 0);
  EXPECT_THAT(list_ranges(), ElementsAre(RangeNeed{3, 0, 0}));
}

TEST_F(NeedTrackerTest, ListenerRequestsAShardOnlyFromARelayWithASurplus) {
  needs.record_counts({0, 40});
  needs.update_evidence();
  EXPECT_THAT(list_ranges(0), IsEmpty());
  EXPECT_THAT(list_ranges(-40), ElementsAre(RangeNeed{3, 6, 0}));
}

TEST_F(NeedTrackerTest, OwnBaseIsMissingForOneRoundAfterANeedBeyondTheLastStep) {
  Digest digest(radio_count);
  digest.needs.append({0, NeedKind::steps, 0b1});
  needs.record_needs(digest);
  EXPECT_FALSE(needs.is_own_base_missing());
  digest.needs[0] = {0, NeedKind::anchor};
  needs.record_needs(digest);
  EXPECT_TRUE(needs.is_own_base_missing());
  advance_cycles(shard_count);
  EXPECT_FALSE(needs.is_own_base_missing());
}

}  // namespace
}  // namespace ridgeline::core
