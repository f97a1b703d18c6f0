// A host that ends slices with `Platform::is_slice_over` gets the same results as one that does
// not.
#include <gtest/gtest.h>

#include <map>

#include "protocol/harness/test_mesh.hpp"
#include "protocol/platform/task.hpp"

namespace ridgeline::harness {
namespace {

using core::Slicer;
using core::Task;

struct MeshResult {
  /// By start and sender.
  std::map<std::pair<std::int64_t, RadioId>, Bytes> payloads;
  std::vector<Bytes> storages;
  int check_count = 0;
};

/// Runs a lossy line of radios with a restart and an emergency. If `repeats_frames`, each frame
/// arrives twice without a timeout in between, first from a buffer that is then overwritten.
MeshResult run_mesh(const Provisioning& provisioning, bool ends_slices, bool repeats_frames) {
  MeshResult result;
  TestMesh mesh(provisioning);
  mesh.loss = 0.2;
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    mesh.get_radio(radio).track = make_patrol_track({radio * 400.0, 0}, 300);
    mesh.get_radio(radio).platform.check_slice = [&] {
      ++result.check_count;
      return ends_slices;
    };
  }
  mesh.filter_frame = [&](const AirFrame& frame, RadioId receiver) {
    if (repeats_frames) {
      Bytes buffer = frame.payload;
      mesh.deliver_frame(receiver, frame.start_us, buffer);
      std::ranges::fill(buffer, 0);
    }
    return true;
  };
  mesh.run_until(100);
  mesh.crash_radio(3);
  mesh.boot_radio(3, Bytes{});
  mesh.set_emergency(5, true);
  mesh.run_until(240);
  EXPECT_EQ(mesh.format_violations(), "");
  for (const AirFrame& frame : mesh.get_frames()) {
    result.payloads[{frame.start_us, frame.sender}] = frame.payload;
  }
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    result.storages.push_back(mesh.get_radio(radio).platform.get_durable_storage());
  }
  return result;
}

void expect_same_results(const Provisioning& provisioning, bool repeats_frames) {
  const MeshResult expected = run_mesh(provisioning, false, repeats_frames);
  const MeshResult sliced = run_mesh(provisioning, true, repeats_frames);
  EXPECT_GT(sliced.check_count, 10'000);
  EXPECT_EQ(sliced.check_count, expected.check_count);
  EXPECT_TRUE(sliced.payloads == expected.payloads);
  EXPECT_TRUE(sliced.storages == expected.storages);
}

TEST(SliceTest, TimeoutsContinueSuspendedCalls) {
  expect_same_results(make_provisioning(16), false);
}

TEST(SliceTest, TimeoutsContinueSuspendedCallsWithListenBeforeTalk) {
  expect_same_results(make_listen_before_talk_provisioning(16), false);
}

TEST(SliceTest, NextFrameFinishesSuspendedCall) {
  expect_same_results(make_provisioning(16), true);
}

struct Recursion {
  /// Returns `depth`. The frames of a few hundred levels exceed the stack of a `Slicer`.
  Task<int> count_levels(Slicer& slicer, int depth) {
    co_await slicer.check_slice();
    ++visit_count;
    if (depth == 0) {
      co_return 0;
    }
    const int count = co_await count_levels(slicer, depth - 1);
    co_return count + 1;
  }

  int visit_count = 0;
};

TEST(SliceTest, EachResumptionRunsToTheNextCheck) {
  MemoryPlatform platform(1);
  platform.check_slice = [] { return true; };
  Slicer slicer(&platform);
  Recursion recursion;
  Task<int> task = recursion.count_levels(slicer, 500);
  for (int count = 0; count <= 500; ++count) {
    ASSERT_FALSE(task.is_done());
    ASSERT_EQ(recursion.visit_count, count);
    task.resume();
  }
  ASSERT_TRUE(task.is_done());
  EXPECT_EQ(task.finish(), 500);
}

TEST(SliceTest, DestroyedTaskReleasesTheFramesOfItsCallees) {
  MemoryPlatform platform(1);
  platform.check_slice = [] { return true; };
  Slicer slicer(&platform);
  void* const first_frame = slicer.allocate_frame(1);
  Slicer::free_frame(first_frame);
  Recursion recursion;
  {
    Task<int> task = recursion.count_levels(slicer, 9);
    task.resume();
    task.resume();
  }
  EXPECT_EQ(recursion.visit_count, 2);
  EXPECT_EQ(slicer.allocate_frame(1), first_frame);
}

}  // namespace
}  // namespace ridgeline::harness
