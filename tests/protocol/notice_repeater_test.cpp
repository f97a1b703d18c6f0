#include "protocol/notice_repeater.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

#include "protocol/harness/test_mesh.hpp"

namespace ridgeline::core {
namespace {

TEST(NoticeRepeaterTest, CongestedGossipFramesRotateOldNoticesAndAllCarryAnUrgentOne) {
  constexpr Cycle cycle = 300;
  constexpr RadioId urgent_subject = 200;
  const Provisioning provisioning = harness::make_provisioning(400);
  harness::MemoryPlatform platform(1);
  RadioState radio(provisioning, resolve_settings(provisioning, {}), platform);
  NodeState state(radio);
  state.backbone.set_suspended(true);
  state.neighborhood.start_cycle(cycle, true);
  state.neighborhood.record_backlog(cycle);

  const IncidentTimeS now_s = state.context.schedule.get_report_time_s(cycle);
  for (RadioId subject = 1; subject <= 20; ++subject) {
    state.table.merge_notice(subject, {now_s - urgent_notice_s - 1, true});
    state.table.get_notice(subject).queued_count = 1;
  }
  state.table.merge_notice(urgent_subject, {now_s, true});

  NoticeRepeater repeater(state);
  const auto select_subjects = [&] {
    state.start_digest(cycle);
    repeater.add_notices(cycle, true);
    std::vector<RadioId> subjects;
    for (const NoticeEntry& entry : state.digest.notices) {
      subjects.push_back(entry.subject);
    }
    return subjects;
  };
  EXPECT_THAT(select_subjects(), testing::ElementsAre(1, 2, 3, 4, 5, 6, urgent_subject));
  EXPECT_THAT(select_subjects(), testing::ElementsAre(7, 8, 9, 10, 11, 12, urgent_subject));
}

TEST(NoticeRepeaterTest, NoticeFromAClockThatWasAheadIsNotRepeatedUntilItsTime) {
  constexpr Cycle cycle = 100;
  constexpr RadioId recent_subject = 1;
  constexpr RadioId future_subject = 2;
  const Provisioning provisioning = harness::make_provisioning(8);
  harness::MemoryPlatform platform{1};
  RadioState radio{provisioning, resolve_settings(provisioning, {}), platform};
  NodeState state{radio};
  const IncidentTimeS now_s = state.context.schedule.get_report_time_s(cycle);
  state.table.merge_notice(recent_subject, {now_s, true});
  state.table.merge_notice(future_subject, {now_s + 3600, true});
  state.table.get_notice(recent_subject).queued_count = 0;
  state.table.get_notice(future_subject).queued_count = 0;

  state.start_digest(cycle);
  NoticeRepeater(state).add_notices(cycle, true);
  ASSERT_EQ(state.digest.notices.size(), 1U);
  EXPECT_EQ(state.digest.notices[0].subject, recent_subject);
}

}  // namespace
}  // namespace ridgeline::core
