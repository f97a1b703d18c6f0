#include "daemon/cold_start_bound.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace ridgeline {
namespace {

TEST(ColdStartBoundTest, AppliesForAMinuteAfterTheFirstFixOnly) {
  ColdStartBound bound;
  for (const HostTimeUs fix_us : {0, 100'000'000}) {
    for (int index = 0; index < 5; ++index) {
      bound.record_missing_fix();
    }
    bound.record_fix(fix_us);
    EXPECT_EQ(bound.get_accuracy_m(fix_us + 59'000'000) > 517, fix_us == 0);
    EXPECT_EQ(bound.get_accuracy_m(fix_us + 60'000'000), 0);
  }
}

constexpr HostTimeUs second_us = 1'000'000;

/// Records one report a second from `start_s`: `missing_count` without a fix, and then a fix.
/// Returns the bound for that fix.
double record_search(ColdStartBound& bound, int start_s, int missing_count) {
  for (int index = 0; index < missing_count; ++index) {
    bound.record_report((start_s + index) * second_us);
    bound.record_missing_fix();
  }
  const HostTimeUs fix_us = (start_s + missing_count) * second_us;
  bound.record_report(fix_us);
  bound.record_fix(fix_us);
  return bound.get_accuracy_m(fix_us);
}

TEST(ColdStartBoundTest, AppliesAgainAfterASilenceOrADeviceChange) {
  ColdStartBound bound;
  EXPECT_EQ(record_search(bound, 0, 0), 0);
  EXPECT_EQ(record_search(bound, 1, 30), 0);
  EXPECT_EQ(record_search(bound, 50, 4), 0);
  EXPECT_GT(record_search(bound, 70, 5), 517);
  EXPECT_EQ(record_search(bound, 76, 70), 0);
  bound.record_possible_restart();
  EXPECT_GT(record_search(bound, 147, 5), 517);
}

TEST(ColdStartBoundTest, AReconnectEndsNeitherTheSearchNorTheMinute) {
  ColdStartBound bound;
  for (int index = 0; index < 5; ++index) {
    bound.record_missing_fix();
    bound.record_possible_restart();
  }
  EXPECT_GT(record_search(bound, 0, 0), 517);
  // A silence of 20 s would be another cold start.
  for (const int reconnect_s : {15, 30, 45, 59}) {
    bound.record_possible_restart();
    EXPECT_GT(record_search(bound, reconnect_s, 0), 517);
  }
  EXPECT_EQ(bound.get_accuracy_m(60 * second_us), 0);
}

TEST(ColdStartBoundTest, SentencesWithoutReportsAreASearch) {
  for (const int duration_s : {2, 5}) {
    ColdStartBound bound;
    for (int index = 0; index <= 10; ++index) {
      bound.record_sentence(duration_s * second_us * index / 10);
    }
    EXPECT_EQ(record_search(bound, duration_s, 0) > 517, duration_s == 5);
  }
}

TEST(ColdStartBoundTest, SentencesWithoutReportsAreAColdStartOnlyAfterASilence) {
  for (const int resume_s : {1, 4}) {
    ColdStartBound bound;
    bound.record_sentence(0);
    EXPECT_EQ(record_search(bound, 0, 0), 0);
    for (int time_s = resume_s; time_s <= 30; ++time_s) {
      bound.record_sentence(time_s * second_us);
    }
    EXPECT_EQ(record_search(bound, 30, 0) > 517, resume_s == 4);
  }
}

TEST(ColdStartBoundTest, AReceiverWithALongCycleDoesNotStartCold) {
  ColdStartBound bound;
  for (int time_s = 0; time_s < 100; time_s += 10) {
    bound.record_sentence(time_s * second_us);
    EXPECT_EQ(record_search(bound, time_s, 0), 0);
    bound.record_sentence(time_s * second_us);
  }
}

TEST(ColdStartBoundTest, CoversAReceiverThatIsSilentUntilItsFirstFix) {
  ColdStartBound bound;
  EXPECT_GT(record_search(bound, 30, 0), 517);
  EXPECT_EQ(record_search(bound, 31, 70), 0);
  EXPECT_GT(record_search(bound, 121, 0), 517);
  ColdStartBound later_bound(30 * second_us);
  EXPECT_EQ(record_search(later_bound, 31, 0), 0);
}

TEST(ColdStartBoundTest, CoversASearchAfterTheReceiverHasLostItsTime) {
  const auto get_accuracy_m = [](std::optional<double> next_time_of_day_s, int search_s = 30) {
    ColdStartBound bound;
    bound.record_receiver_time(0, 86'399);
    EXPECT_EQ(record_search(bound, 0, 0), 0);
    bound.record_receiver_time(2 * second_us, next_time_of_day_s);
    return record_search(bound, 2, search_s);
  };
  EXPECT_GT(get_accuracy_m(std::nullopt), 517);
  EXPECT_GT(get_accuracy_m(43'200), 517);
  EXPECT_EQ(get_accuracy_m(1), 0);
  EXPECT_EQ(get_accuracy_m(std::nullopt, 8), 0);
}

TEST(ColdStartBoundTest, ALongCycleWhoseTimeFollowsTheReportIsNoRestart) {
  ColdStartBound bound;
  for (int time_s = 0; time_s < 100; time_s += 5) {
    bound.record_sentence(time_s * second_us);
    EXPECT_EQ(record_search(bound, time_s, 0), 0);
    bound.record_receiver_time(time_s * second_us, time_s);
    bound.record_sentence(time_s * second_us);
  }
}

/// Returns the bound after a pause from 1 s to 40 s, in which the receiver has no output from
/// `gap_begin_s` to `gap_end_s`.
double get_accuracy_after_pause_m(int gap_begin_s, int gap_end_s) {
  ColdStartBound bound;
  for (int time_s = 0; time_s <= 55; ++time_s) {
    if (time_s == 1) {
      bound.record_pause(second_us, 40 * second_us);
    }
    const HostTimeUs read_us = (time_s == 0 ? 0 : std::max(time_s, 40)) * second_us;
    if (time_s < gap_begin_s || time_s >= gap_end_s) {
      bound.record_sentence(read_us);
      bound.record_receiver_time(read_us, time_s);
      bound.record_report(read_us);
      bound.record_fix_time(read_us, time_s * second_us);
      bound.record_fix(read_us);
    }
  }
  return bound.get_accuracy_m(55 * second_us);
}

TEST(ColdStartBoundTest, APauseOfTheRadioIsNoColdStart) {
  EXPECT_EQ(get_accuracy_after_pause_m(0, 0), 0);
  EXPECT_EQ(get_accuracy_after_pause_m(10, 20), 0);
}

TEST(ColdStartBoundTest, CoversASilentSearchThatOverlapsAPause) {
  EXPECT_GT(get_accuracy_after_pause_m(1, 40), 517);
  EXPECT_GT(get_accuracy_after_pause_m(10, 35), 517);
  EXPECT_GT(get_accuracy_after_pause_m(30, 52), 517);
}

TEST(ExpectedFailureColdStartTest, CoversASearchAfterARestartWithTwoSecondsOfSilence) {
  ColdStartBound bound;
  EXPECT_EQ(record_search(bound, 0, 0), 0);
  const double accuracy_m = record_search(bound, 2, 30);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(accuracy_m, 517), "accuracy_m");
}

}  // namespace
}  // namespace ridgeline
