#include "daemon/history_orders.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "protocol/state/notice.hpp"

namespace ridgeline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(OrderObserverTest, LogsThatALaterRaiseWithoutATimeIsNotAcknowledged) {
  OrderObserver observer;
  const auto observe_flag = [&](std::uint16_t sequence, bool is_raised, bool is_acknowledged) {
    ViewSnapshot view;
    MapEntry& entry = view.entries.emplace_back();
    entry.has_emergency = is_raised;
    entry.flag_version =
        core::Notice{.time_s = 1, .is_raised = is_raised, .sequence = sequence}.get_version();
    if (is_acknowledged) {
      view.command_acknowledgments.insert(0);
    }
    std::vector<history::Event> events;
    observer.observe_orders({}, {}, view, events);
    std::vector<std::string> kinds(events.size());
    std::ranges::transform(events, kinds.begin(), &history::Event::kind);
    return kinds;
  };
  EXPECT_THAT(observe_flag(0, true, true), ElementsAre("emergency_acknowledged"));
  EXPECT_THAT(observe_flag(0, true, true), IsEmpty());
  EXPECT_THAT(observe_flag(2, true, false), ElementsAre("emergency_unacknowledged"));
  EXPECT_THAT(observe_flag(2, true, false), IsEmpty());
  EXPECT_THAT(observe_flag(2, true, true), ElementsAre("emergency_acknowledged"));
  EXPECT_THAT(observe_flag(3, false, false), IsEmpty());
}

}  // namespace
}  // namespace ridgeline
