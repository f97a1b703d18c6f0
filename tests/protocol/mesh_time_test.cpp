// A radio without GNSS that takes the time from its neighbors.
#include <gtest/gtest.h>

#include "protocol/protocol_test.hpp"
#include "protocol/wire/marked_frame.hpp"

namespace ridgeline::harness {
namespace {

using core::FrameMarker;

bool is_time_frame(const AirFrame& frame, FrameMarker marker) {
  constexpr std::size_t reply_body_bytes = 12;
  return frame.payload[0] == static_cast<std::uint8_t>(marker) &&
         frame.payload.size() == core::MarkedFrame::framing_bytes +
                                     (marker == FrameMarker::time_reply ? reply_body_bytes : 0);
}

/// The post is at one end of a line of two hops. The scorer checks its ages like all others.
class MeshTimeTest : public ProtocolTest {
 protected:
  static constexpr RadioId post = 0;

  MeshTimeTest() : ProtocolTest(make_provisioning(6), 700) {
    for (RadioId radio = 1; radio < mesh.get_radio_count(); ++radio) {
      mesh.get_radio(radio).track = make_patrol_track({radio * 700.0, 0}, 900);
    }
    mesh.get_radio(post).provisioning.uses_mesh_time = true;
    mesh.get_radio(post).filter_sample = [this](GnssSample sample) {
      return has_fix ? std::optional(sample) : std::nullopt;
    };
    mesh.run_until(0);
    mesh.record_event(post, RadioEvent::gnss_outage_begin);
  }

  [[nodiscard]] int count_live_entries() const {
    return static_cast<int>(
        std::ranges::count(mesh.get_view(post), EntryStatus::live, &MapEntry::status));
  }
  [[nodiscard]] TimeSource get_source() const { return mesh.get_status(post).time_source; }
  [[nodiscard]] std::optional<AirFrame> find_last_frame(FrameMarker marker) const {
    std::optional<AirFrame> last;
    for (const AirFrame& frame : mesh.get_frames()) {
      last = is_time_frame(frame, marker) ? frame : last;
    }
    return last;
  }

  bool has_fix = false;
};

TEST_F(MeshTimeTest, PostWithoutAFixKeepsALiveMapAndIsOnNone) {
  mesh.loss = 0.15;
  mesh.run_until(120);
  int live_count = 0;
  mesh.run_until(620, [&] { live_count += count_live_entries(); });
  EXPECT_GE(live_count, 5 * 500 * 98 / 100);
  EXPECT_EQ(get_source(), TimeSource::mesh);
  EXPECT_EQ(mesh.get_status(post).visibility_fault, VisibilityFault::no_gnss);
  EXPECT_EQ(mesh.get_entry(post, post).status, EntryStatus::unknown);
  EXPECT_EQ(mesh.get_entry(1, post).status, EntryStatus::unknown);
}

TEST_F(MeshTimeTest, PostRebuildsItsMapWithLastKnownPositionsAfterARestart) {
  mesh.run_until(200);
  mesh.crash_radio(5);
  mesh.run_until(280);
  mesh.crash_radio(post);
  mesh.boot_radio(post);
  mesh.run_until(400);
  EXPECT_EQ(count_live_entries(), 4);
  EXPECT_EQ(mesh.get_entry(post, 5).status, EntryStatus::recovered);
}

TEST_F(MeshTimeTest, FirstFixContinuesTheMap) {
  mesh.run_until(200);
  has_fix = true;
  mesh.run_until(260, [&] { EXPECT_GE(count_live_entries(), 5); });
  EXPECT_EQ(get_source(), TimeSource::gnss);
  EXPECT_EQ(mesh.get_entry(5, post).status, EntryStatus::live);
  EXPECT_LT(find_last_frame(FrameMarker::time_request).value().start_us, 201'000'000);
}

TEST_F(MeshTimeTest, IsolatedPostAgesItsMapAndAsksRarely) {
  mesh.run_until(200);
  mesh.get_radio(post).is_isolated = true;
  mesh.run_until(400);
  const std::size_t first_index = mesh.get_frames().size();
  mesh.run_until(700);
  EXPECT_EQ(get_source(), TimeSource::holdover);
  EXPECT_EQ(count_live_entries(), 0);
  EXPECT_LE(std::ranges::count_if(std::span(mesh.get_frames()).subspan(first_index),
                                  [](const AirFrame& frame) {
                                    return is_time_frame(frame, FrameMarker::time_request);
                                  }),
            10);
  mesh.get_radio(post).is_isolated = false;
  mesh.run_until(820);
  EXPECT_EQ(count_live_entries(), 5);
}

TEST_F(MeshTimeTest, RecordedReplySetsNoClock) {
  mesh.run_until(100);
  const AirFrame reply = find_last_frame(FrameMarker::time_reply).value();
  const std::int64_t delay_us =
      reply.start_us - find_last_frame(FrameMarker::time_request).value().start_us;
  mesh.crash_radio(post);
  mesh.get_radio(post).is_isolated = true;
  mesh.boot_radio(post);
  mesh.run_until(131.5);
  // The recording has the same timing as the original.
  const std::int64_t start_us =
      find_last_frame(FrameMarker::time_request).value().start_us + delay_us;
  ASSERT_GT(start_us, 130'000'000);
  mesh.run_until(std::max(131.5, static_cast<double>(start_us) / 1e6 + 0.02));
  mesh.deliver_frame(post, start_us, reply.payload);
  mesh.run_until(140);
  EXPECT_EQ(get_source(), TimeSource::none);
}

TEST_F(MeshTimeTest, DelayedReplySetsNoClock) {
  mesh.filter_frame = [](const AirFrame& frame, RadioId receiver) {
    return receiver != post || !is_time_frame(frame, FrameMarker::time_reply);
  };
  int time_s = 0;
  while (!find_last_frame(FrameMarker::time_reply) && time_s < 500) {
    mesh.run_until(++time_s / 5.0);
  }
  const AirFrame reply = find_last_frame(FrameMarker::time_reply).value();
  mesh.run_until(mesh.get_time_s() + 0.05);
  mesh.deliver_frame(post, reply.start_us + 20'000, reply.payload);
  mesh.run_until(mesh.get_time_s() + 2);
  EXPECT_EQ(get_source(), TimeSource::none);
}

TEST_F(MeshTimeTest, NeighborWhoseTimeNoRadioSharesDoesNotReply) {
  for (RadioId radio = 2; radio < mesh.get_radio_count(); ++radio) {
    mesh.crash_radio(radio);
  }
  mesh.run_until(100);
  EXPECT_TRUE(find_last_frame(FrameMarker::time_request));
  EXPECT_EQ(get_source(), TimeSource::none);
}

}  // namespace
}  // namespace ridgeline::harness
