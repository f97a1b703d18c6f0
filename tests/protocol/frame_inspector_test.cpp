#include "protocol/harness/frame_inspector.hpp"

#include <gtest/gtest.h>

#include "protocol/mesh_test.hpp"

namespace ridgeline::harness {
namespace {

using FrameInspectorTest = MeshTest;

TEST_F(FrameInspectorTest, FindsTheReportsAnchorsAndNoticesOfARunningMesh) {
  warm_up_mesh();
  const std::size_t first_index = mesh.get_frames().size();
  restart_radio(observer, 1, Bytes{});
  mesh.set_emergency(subject, true);
  mesh.run_until(warm_up_s + 150);

  FrameInspector inspector(subject_radio.provisioning);
  int own_slot_count = 0;
  int plain_report_count = 0;
  int anchor_count = 0;
  std::size_t notice_count = 0;
  for (const AirFrame& frame : std::span(mesh.get_frames()).subspan(first_index)) {
    const FrameContent content = inspector.inspect_frame(frame);
    own_slot_count += frame.sender == neighbor && content.is_in_own_slot ? 1 : 0;
    plain_report_count += content.is_plain_report() ? 1 : 0;
    anchor_count += content.has_anchor(subject) ? 1 : 0;
    notice_count += content.notice_subjects.size();
  }
  EXPECT_EQ(own_slot_count, 10);
  EXPECT_GT(plain_report_count, 30);
  EXPECT_GT(anchor_count, 0);
  EXPECT_GT(notice_count, 0);
}

}  // namespace
}  // namespace ridgeline::harness
