#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "protocol/reconciliation/random_notice.hpp"

namespace ridgeline::core {
namespace {

/// Calls `check` with seeded triples, of which some are empty or differ only in their metadata.
template <typename Check>
void check_triples(Check check) {
  for (std::uint64_t seed = 1; seed <= 20 && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    std::mt19937_64 random(seed);
    for (int count = 0; count < 2000; ++count) {
      std::array notices{draw_notice(random), draw_notice(random), draw_notice(random)};
      if (random() % 2 == 0 && notices[0].is_provisional_raise) {
        notices[1] = notices[0];
        notices[1].latest_time_s = static_cast<IncidentTimeS>(random() % 4);
        notices[1].is_first_raise = random() % 2 == 0;
      }
      notices[2] = random() % 8 == 0 ? Notice{} : notices[2];
      std::ranges::shuffle(notices, random);
      check(notices[0], notices[1], notices[2]);
    }
  }
}

TEST(NoticeJoinTest, JoinIsCommutativeAssociativeAndIdempotent) {
  check_triples([](const Notice& first, const Notice& second, const Notice& third) {
    ASSERT_EQ(list_fields(join_notices(first, first)), list_fields(first));
    ASSERT_EQ(list_fields(join_notices(first, second)), list_fields(join_notices(second, first)));
    ASSERT_EQ(list_fields(join_notices(join_notices(first, second), third)),
              list_fields(join_notices(first, join_notices(second, third))));
  });
}

TEST(NoticeJoinTest, ReissuedRaiseIsSymmetricAndAtLeastAsNewAsBothNotices) {
  int reissued_count = 0;
  check_triples([&](const Notice& first, const Notice& second, const Notice& /*third*/) {
    const std::optional<Notice> raise = reissue_concurrent_raise(first, second);
    ASSERT_EQ(raise, reissue_concurrent_raise(second, first));
    if (raise) {
      ++reissued_count;
      ASSERT_TRUE(raise->is_raised);
      ASSERT_EQ(join_notices(*raise, join_notices(first, second)), *raise);
    }
  });
  EXPECT_GT(reissued_count, 1000);
}

TEST(NoticeJoinTest, MergeWithoutConcurrentRaisesIsIndependentOfTheOrder) {
  int checked_count = 0;
  check_triples([&](const Notice& first, const Notice& second, const Notice& third) {
    if (reissue_concurrent_raise(first, second) || reissue_concurrent_raise(first, third) ||
        reissue_concurrent_raise(second, third)) {
      return;
    }
    ++checked_count;
    ASSERT_EQ(merge_notices(merge_notices(first, second), third),
              merge_notices(first, merge_notices(second, third)));
  });
  EXPECT_GT(checked_count, 1000);
}

TEST(NoticeJoinTest, ReplicasOfAnyNoticesConvergeUnderPairwiseMerges) {
  for (std::uint64_t seed = 1; seed <= 2000; ++seed) {
    std::mt19937_64 random(seed);
    std::array<Notice, 6> replicas;
    std::ranges::generate(replicas, [&] { return draw_notice(random); });
    const Notice joined = std::accumulate(replicas.begin(), replicas.end(), Notice{}, join_notices);
    for (int count = 0; count < 400; ++count) {
      const Notice sent = replicas.at(random() % replicas.size());
      Notice& held = replicas.at(random() % replicas.size());
      held = merge_notices(held, sent);
    }
    ASSERT_EQ(std::ranges::count(replicas, replicas[0]), replicas.size()) << "seed=" << seed;
    ASSERT_FALSE(joined.is_newer_than(replicas[0])) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace ridgeline::core
