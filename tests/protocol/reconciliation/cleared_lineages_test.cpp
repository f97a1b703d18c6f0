#include "protocol/state/cleared_lineages.hpp"

#include <gtest/gtest.h>

namespace ridgeline::core {
namespace {

/// The subject has raised and cleared its flag, has lost its storage, and has done both again.
class ClearedLineagesTest : public testing::Test {
 protected:
  static constexpr RadioId subject = 3;
  static constexpr Notice first_raise{1, true, 0, 0x5'0101, 5, true};
  static constexpr Notice first_clear{36, false, 0, 0x5'0101, 5};
  static constexpr Notice second_clear{330, false, 0, 0x6'0101, 6};

  void receive_notice(const Notice& notice) {
    held = lineages.resolve_merge(subject, held, merge_notices(held, notice));
  }

  ClearedLineages lineages;
  Notice held;
};

TEST_F(ClearedLineagesTest, RadioThatHeldBothClearsEndsTheRestoredRaiseOnItsHolder) {
  receive_notice(first_clear);
  receive_notice(second_clear);
  const Notice reissued_raise = merge_notices(first_raise, second_clear);
  ASSERT_TRUE(reissued_raise.is_raised);
  receive_notice(reissued_raise);
  EXPECT_FALSE(held.is_raised);
  EXPECT_EQ(merge_notices(reissued_raise, held), held);
  EXPECT_EQ(merge_notices(second_clear, held), held);
}

TEST_F(ClearedLineagesTest, ClearAfterTheVerifiedRaiseEndsItsRestoredCopy) {
  receive_notice(first_raise);
  receive_notice({30, true, 0, first_raise.lineage, first_raise.lineage_root});
  receive_notice(second_clear);
  receive_notice(merge_notices(first_raise, second_clear));
  EXPECT_FALSE(held.is_raised);
}

TEST_F(ClearedLineagesTest, ClearAfterTheBoundEndsACopyWithoutABound) {
  Notice bounded_raise = first_raise;
  bounded_raise.latest_time_s = 30;
  receive_notice(bounded_raise);
  receive_notice(second_clear);
  receive_notice(merge_notices(first_raise, second_clear));
  EXPECT_FALSE(held.is_raised);
}

TEST_F(ClearedLineagesTest, RaiseThatAnOlderClearReplacedBeforeItsSyncWins) {
  Notice unmarked_raise = first_raise;
  unmarked_raise.is_provisional_raise = false;
  receive_notice(unmarked_raise);
  receive_notice(second_clear);
  receive_notice(first_raise);
  EXPECT_TRUE(held.is_raised);
}

TEST_F(ClearedLineagesTest, RaiseWinsWithoutItsOwnClear) {
  receive_notice(second_clear);
  receive_notice(first_raise);
  EXPECT_TRUE(held.is_raised);
}

TEST_F(ClearedLineagesTest, ClearOfAnotherSubjectEndsNoRaise) {
  lineages.resolve_merge(subject + 1, first_clear, second_clear);
  receive_notice(second_clear);
  receive_notice(first_raise);
  EXPECT_TRUE(held.is_raised);
}

TEST_F(ClearedLineagesTest, RestoredRaiseThatStandsForALaterRequestWins) {
  receive_notice(first_clear);
  receive_notice(second_clear);
  receive_notice(merge_notices(first_raise, Notice{400, true}));
  EXPECT_TRUE(held.is_raised);
}

TEST_F(ClearedLineagesTest, NextRaiseOfTheLineageWins) {
  receive_notice(first_clear);
  receive_notice({36, true, 1, 0x5'0102, 5, true});
  EXPECT_TRUE(held.is_raised);
}

TEST_F(ClearedLineagesTest, RaiseOfTheLastGenerationWins) {
  receive_notice({36, false, 0, 0x5'01ff, 5});
  receive_notice({36, true, 1, 0x5'01ff, 5, true});
  EXPECT_TRUE(held.is_raised);
}

}  // namespace
}  // namespace ridgeline::core
