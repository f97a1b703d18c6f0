#include "protocol/state/subject_table.hpp"

#include <gtest/gtest.h>

#include "protocol/harness/test_mesh.hpp"

namespace ridgeline::core {
namespace {

TEST(SubjectTableTest, TrackRaisesAFlagButOnlyItsContinuationClearsIt) {
  constexpr RadioId subject = 3;
  constexpr RadioId other_subject = 6;
  constexpr IncidentTimeS now_s = 1500;
  const Provisioning provisioning = harness::make_provisioning(400);
  harness::MemoryPlatform platform(1);
  const Context context(provisioning, resolve_settings(provisioning, {}), platform);
  const IncidentTimeS round_s = context.schedule.get_round_s();
  SubjectTable table(context);
  Track track{now_s, now_s};
  track.attributes.has_emergency = true;
  table.merge_anchor(subject, track);
  table.merge_anchor(other_subject, track);
  EXPECT_TRUE(table.get_notice(subject).notice.is_raised);

  // A new chain without the flag may follow a storage loss.
  ASSERT_TRUE(table.merge_anchor(subject, {now_s + round_s, now_s + round_s, {7, 9}}));
  EXPECT_TRUE(table.get_notice(subject).notice.is_raised);
  EXPECT_FALSE(table.is_notice_in_track(subject));

  table.merge_step(other_subject, now_s + round_s, {.has_attributes = true});
  EXPECT_FALSE(table.get_notice(other_subject).notice.is_raised);
  EXPECT_TRUE(table.merge_notice(other_subject, {now_s + round_s + 1, true}));
}

}  // namespace
}  // namespace ridgeline::core
