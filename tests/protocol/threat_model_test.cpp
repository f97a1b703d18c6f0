// The limits of the threat model in docs/security.md.
#include <gtest/gtest-spi.h>

#include "protocol/emergency_fixture.hpp"
#include "protocol/wire/flag_frame.hpp"

namespace ridgeline::harness {
namespace {

using ExpectedFailureThreatModelTest = EmergencyTest;

TEST_F(ExpectedFailureThreatModelTest, KeyOfAnotherRadioForgesNoFlag) {
  warm_up_mesh();
  ASSERT_EQ(count_maps_with_flag(), 0);
  mesh.crash_radio(subject);
  core::FlagFrameCodec codec(mesh.get_radio(neighbor).provisioning);
  mesh.deliver_frame(observer, mesh.get_time_us(),
                     codec.seal_message({core::FlagMessageKind::echo, subject, {100, true}}, 1));
  run_for(5);
  const bool has_emergency = get_subject_entry().has_emergency;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_emergency), "has_emergency");
}

TEST_F(ExpectedFailureThreatModelTest, ReplayedRaiseShowsNoClearedFlagOnARadioWithoutStorage) {
  core::FlagFrameCodec codec(subject_radio.provisioning);
  Bytes recorded_frame;
  mesh.filter_frame = [&](const AirFrame& frame, RadioId /*receiver*/) {
    if (const auto message = codec.open_message(frame.payload);
        message && message->notice.is_raised) {
      recorded_frame = frame.payload;
    }
    return true;
  };
  raise_flag_after_warm_up();
  set_flag_and_expect_delivery(false, 45);
  ASSERT_FALSE(recorded_frame.empty());
  mesh.get_radio(observer).is_isolated = true;
  restart_radio(observer, 1, Bytes{});
  run_for(5);
  ASSERT_FALSE(get_subject_entry().has_emergency);
  mesh.deliver_frame(observer, mesh.get_time_us(), recorded_frame);
  run_for(5);
  const bool has_emergency = get_subject_entry().has_emergency;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_emergency), "has_emergency");
}

}  // namespace
}  // namespace ridgeline::harness
