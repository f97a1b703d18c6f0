#include "protocol/flood/component_fixture.hpp"

namespace ridgeline::core {
namespace {

class NoticeQueueTest : public FloodComponentTest {
 protected:
  static constexpr NoticeEntry raised{3, {1500, true}};
  static constexpr NoticeEntry cleared{3, {1501, false}};

  /// Sends `entry` while it is queued. Returns the number of copies in each cycle.
  std::vector<int> count_copies(const NoticeEntry& entry, std::size_t cycle_count) {
    std::vector<int> copy_counts(cycle_count);
    for (int& count : copy_counts) {
      for (; table.get_notice(entry.subject).queued_count > 0 && count < 10; ++count) {
        notices.record_sent(entry);
      }
      advance_cycles(1);
    }
    return copy_counts;
  }
};

TEST_F(NoticeQueueTest, RelayRepeatsARaiseInEachCycleWhileItIsRecent) {
  notices.merge_notice(raised, false);
  EXPECT_THAT(count_copies(raised, 10), testing::ElementsAre(2, 1, 1, 1, 0, 0, 0, 0, 0, 0));
}

TEST_F(NoticeQueueTest, RelayRepeatsAClearInEachCycleWhileItIsRecent) {
  notices.merge_notice(cleared, false);
  EXPECT_THAT(count_copies(cleared, 8), testing::ElementsAre(2, 1, 1, 1, 0, 0, 0, 0));
}

TEST_F(NoticeQueueTest, OwnNoticeStaysInTheUplinkUntilItIsEchoed) {
  EXPECT_FALSE(notices.find_uplink_notice());
  emergency.handle_request(true, get_time_s(0));
  const NoticeEntry own{0, emergency.get_notice()};
  notices.record_sent(own);
  EXPECT_EQ(notices.find_uplink_notice(), own);
  notices.merge_notice(own, true);
  EXPECT_FALSE(notices.find_uplink_notice());
}

TEST_F(NoticeQueueTest, ListenerCorrectsAnOutdatedRelayOnce) {
  notices.merge_notice(cleared, true);
  EXPECT_FALSE(notices.find_uplink_notice());
  notices.merge_notice(raised, true);
  EXPECT_EQ(notices.find_uplink_notice(), cleared);
  notices.record_sent(cleared);
  EXPECT_FALSE(notices.find_uplink_notice());
}

}  // namespace
}  // namespace ridgeline::core
