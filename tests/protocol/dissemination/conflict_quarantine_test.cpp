#include "protocol/wire/conflict_quarantine.hpp"

#include <gtest/gtest.h>

namespace ridgeline::core {
namespace {

constexpr int radio_count = 400;
constexpr ReportIndex make_index(int round, int subject) { return round * radio_count + subject; }

TEST(ConflictQuarantine, ExcludesOnlyTheReportOfFirstConflict) {
  ConflictQuarantine quarantine(radio_count);
  EXPECT_FALSE(quarantine.is_excluded(0));
  EXPECT_FALSE(quarantine.record_conflict(make_index(10, 7)));
  EXPECT_FALSE(quarantine.record_conflict(make_index(10, 7)));
  EXPECT_FALSE(quarantine.record_conflict(make_index(11, 8)));
  for (ReportIndex index = 0; index < make_index(40, 0); ++index) {
    ASSERT_EQ(quarantine.is_excluded(index),
              index == make_index(10, 7) || index == make_index(11, 8));
  }
}

TEST(ConflictQuarantine, ExcludesSubjectAfterRepeatedConflict) {
  ConflictQuarantine quarantine(radio_count);
  quarantine.record_conflict(make_index(10, 7));
  EXPECT_TRUE(quarantine.record_conflict(make_index(14, 7)));
  for (int round = 0; round < 50; ++round) {
    ASSERT_EQ(quarantine.is_excluded(make_index(round, 7)), round >= 10 && round <= 34);
    ASSERT_FALSE(quarantine.is_excluded(make_index(round, 8)));
  }
  EXPECT_TRUE(quarantine.record_conflict(make_index(35, 7)));
  EXPECT_TRUE(quarantine.is_excluded(make_index(55, 7)));
}

TEST(ConflictQuarantine, AcceptsConflictsInDescendingOrder) {
  ConflictQuarantine quarantine(radio_count);
  quarantine.record_conflict(make_index(10, 7));
  EXPECT_TRUE(quarantine.record_conflict(make_index(9, 7)));
  EXPECT_TRUE(quarantine.is_excluded(make_index(9, 7)));
  EXPECT_TRUE(quarantine.is_excluded(make_index(29, 7)));
}

TEST(ConflictQuarantine, TreatsDistantConflictsAsIndependent) {
  ConflictQuarantine quarantine(radio_count);
  quarantine.record_conflict(make_index(10, 7));
  EXPECT_FALSE(quarantine.record_conflict(make_index(15, 7)));
  EXPECT_FALSE(quarantine.is_excluded(make_index(16, 7)));
}

TEST(ConflictQuarantine, KeepsExcludedSubjectAmongManySingleConflicts) {
  ConflictQuarantine quarantine(radio_count);
  quarantine.record_conflict(make_index(10, 7));
  quarantine.record_conflict(make_index(11, 7));
  for (int subject = 100; subject < 200; ++subject) {
    quarantine.record_conflict(make_index(12, subject));
  }
  EXPECT_TRUE(quarantine.is_excluded(make_index(20, 7)));
  EXPECT_TRUE(quarantine.is_excluded(make_index(12, 199)));
  quarantine.clear();
  EXPECT_FALSE(quarantine.is_excluded(make_index(20, 7)));
}

}  // namespace
}  // namespace ridgeline::core
