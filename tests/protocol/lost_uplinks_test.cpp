// A radio hears its only neighbor's relay frames, but none of its uplinks.
#include <gtest/gtest.h>

#include "protocol/harness/frame_inspector.hpp"
#include "protocol/harness/test_mesh.hpp"

namespace ridgeline::harness {
namespace {

TEST(LostUplinksTest, ListenerRequestsAGapFromARelayWhoseUplinksAreLost) {
  const Provisioning provisioning = make_provisioning(2);
  TestMesh mesh(provisioning, 400);
  mesh.run_until(300);
  FrameInspector inspector(provisioning);
  RadioId listener = 0;
  for (const AirFrame& frame : mesh.get_frames()) {
    listener = frame.is_relayed ? 1 - frame.sender : listener;
  }
  // After this outage the listener needs an anchor, which only a request brings at once.
  mesh.filter_frame = [&](const AirFrame&, RadioId receiver) { return receiver != listener; };
  mesh.run_until(400);
  mesh.filter_frame = [&](const AirFrame& frame, RadioId receiver) {
    return receiver != listener || !inspector.inspect_frame(frame).is_in_own_slot;
  };
  mesh.run_until(425);
  EXPECT_EQ(mesh.get_entry(listener, 1 - listener).status, EntryStatus::live);
}

}  // namespace
}  // namespace ridgeline::harness
