#include "protocol/dissemination/frame_builder.hpp"
#include "protocol/flood/component_fixture.hpp"
#include "protocol/wire/flood_codec.hpp"

namespace ridgeline::core {
namespace {

class FrameBuilderTest : public FloodComponentTest {
 protected:
  void queue_step(RadioId subject) {
    store_track(subject, 1);
    queue.merge_uplink(subject, make_step_uplink());
  }
  void queue_anchor(RadioId subject) {
    Digest received(radio_count);
    received.anchors.append({subject, make_anchor(subject)});
    received.anchors[0].track.cell = make_cell(subject * 37 % 1000, subject * 91 % 1000);
    queue.merge_frame(4, received, 0);
  }
  bool build_frame(std::size_t capacity_bytes) {
    return builder.build_frame(cycle, header, capacity_bytes, digest, body);
  }
  [[nodiscard]] bool has_report(RadioId subject) const {
    return std::ranges::count(digest.steps, subject, &StepEntry::subject) > 0 ||
           std::ranges::count(digest.anchors, subject, &AnchorEntry::subject) > 0;
  }

  FrameBuilder builder{context, table, queue, needs};
  FloodHeader header;
  Digest digest{radio_count};
  Body body;
};

TEST_F(FrameBuilderTest, BacklogFillsEveryCapacityWithoutExceedingItAndKeepsANewNotice) {
  for (RadioId subject = 1; subject < radio_count; ++subject) {
    subject % shard_count == 0 ? queue_step(subject) : queue_anchor(subject);
  }
  notices.merge_notice({117, {get_time_s(0), true}}, false);
  for (std::size_t capacity_bytes = 12; capacity_bytes <= body.buffer.size(); ++capacity_bytes) {
    SCOPED_TRACE(capacity_bytes);
    ASSERT_TRUE(build_frame(capacity_bytes));
    ASSERT_LE(body.size, capacity_bytes);
    ASSERT_GE(body.size, capacity_bytes / 3);
    Digest decoded(radio_count);
    ASSERT_EQ(decode_flood_frame(schedule, cycle, body.get_bytes(), decoded), header);
    ASSERT_EQ(decoded, digest);
    ASSERT_EQ(decoded.notices.size(), 1U);
  }
}

TEST_F(FrameBuilderTest, FailsIfTheHeaderExceedsTheCapacity) {
  header.links = make_links({11, 22, 33, 44, 55, 66});
  queue_step(3);
  EXPECT_FALSE(build_frame(4));
}

TEST_F(FrameBuilderTest, NewReportsPrecedeRequestsAndSecondCopies) {
  // By descending priority, which is the reverse of the order of iteration.
  constexpr std::array<RadioId, 5> subjects = {15, 12, 9, 6, 3};
  record_relay(4);
  start_cycle();
  queue_step(15);
  queue_anchor(12);
  store_track(9, 1);
  table.merge_step(9, get_time_s(9), delta);
  queue.queue_answer(NeedEntry{9, NeedKind::steps, 1});
  store_track(6);
  queue.queue_answer(NeedEntry{6, NeedKind::anchor});
  queue_step(3);
  queue.record_sent(make_step_digest(3));
  int partial_count = 0;
  for (std::size_t capacity_bytes = 4; capacity_bytes < 40; ++capacity_bytes) {
    ASSERT_TRUE(build_frame(capacity_bytes));
    EXPECT_TRUE(std::ranges::is_partitioned(subjects, [&](RadioId id) { return has_report(id); }))
        << "capacity_bytes=" << capacity_bytes;
    partial_count += digest.count_items() % subjects.size() != 0 ? 1 : 0;
  }
  EXPECT_GT(partial_count, 0);
  EXPECT_EQ(digest.count_items(), subjects.size());
}

TEST_F(FrameBuilderTest, StepWithoutItsBaseIsReplacedByANeed) {
  queue.merge_uplink(3, make_step_uplink());
  ASSERT_TRUE(build_frame(100));
  EXPECT_TRUE(digest.steps.empty());
  EXPECT_THAT(copy_to_vector(digest.needs), testing::ElementsAre(NeedEntry{3, NeedKind::anchor}));
}

TEST_F(FrameBuilderTest, FrameIsDueForABatchOfSteps) {
  queue_step(3);
  EXPECT_FALSE(builder.is_frame_due(cycle, 0));
  for (const RadioId subject : {6, 9, 12, 15}) {
    queue_step(subject);
  }
  EXPECT_TRUE(builder.is_frame_due(cycle, 0));
}

TEST_F(FrameBuilderTest, FrameIsDueForOneNotice) {
  EXPECT_FALSE(builder.is_frame_due(cycle, 0));
  notices.merge_notice({3, {get_time_s(3), true}}, false);
  EXPECT_TRUE(builder.is_frame_due(cycle, 0));
}

}  // namespace
}  // namespace ridgeline::core
