#include "daemon/skipped_seconds.hpp"

#include <gmock/gmock.h>

#include <vector>

namespace ridgeline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Returns the seconds that are predicted to be skipped after the samples of `sample_seconds`.
std::vector<std::int64_t> list_skipped_seconds(const std::vector<std::int64_t>& sample_seconds) {
  SkippedSeconds predictor;
  for (const std::int64_t unix_s : sample_seconds) {
    predictor.record_sample(unix_s);
  }
  std::vector<std::int64_t> seconds;
  for (auto next_s = predictor.find_next_second(0); next_s;
       next_s = predictor.find_next_second(*next_s)) {
    seconds.push_back(*next_s);
  }
  return seconds;
}

TEST(SkippedSecondsTest, PredictsAGapThatHasRecurred) {
  EXPECT_THAT(list_skipped_seconds({1, 4, 7}), ElementsAre(8, 9));
  EXPECT_THAT(list_skipped_seconds({1, 6, 11}), ElementsAre(12, 13, 14, 15));
  EXPECT_THAT(list_skipped_seconds({4, 6, 7, 8, 9, 11, 12, 13, 14}), ElementsAre(15));
}

TEST(SkippedSecondsTest, PredictsNoOutage) {
  EXPECT_THAT(list_skipped_seconds({}), IsEmpty());
  EXPECT_THAT(list_skipped_seconds({1, 2, 3, 4, 5, 6, 7, 8, 9}), IsEmpty());
  EXPECT_THAT(list_skipped_seconds({1, 2, 3, 4, 6, 7, 8, 9}), IsEmpty());
  EXPECT_THAT(list_skipped_seconds({4, 6, 7, 8, 9, 11, 12, 13}), IsEmpty());
  EXPECT_THAT(list_skipped_seconds({1, 7, 13}), IsEmpty());
  EXPECT_THAT(list_skipped_seconds({11, 14, 17, 5}), IsEmpty());
}

}  // namespace
}  // namespace ridgeline
