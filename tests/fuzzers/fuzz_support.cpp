#include "fuzzers/fuzz_support.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>

namespace ridgeline::harness {
namespace {

Recording record_mesh() {
  TestMesh mesh(make_provisioning(fuzz_radio_count));
  for (RadioId radio = 1; radio < fuzz_radio_count; ++radio) {
    mesh.get_radio(radio).track = make_patrol_track({radio * 350.0, 0}, recording_duration_s);
  }
  mesh.run_until(50);
  mesh.set_emergency(5, true);
  mesh.crash_radio(3);
  mesh.crash_radio(4);
  mesh.boot_radio(3, Bytes{});
  mesh.run_until(recording_duration_s);

  Recording recording{mesh.get_frames(), mesh.get_radio(0).platform.get_durable_storage()};
  std::erase_if(recording.frames, [](const AirFrame& frame) { return frame.sender == 0; });
  return recording;
}

}  // namespace

const Recording& get_recording() {
  static const Recording recording = record_mesh();
  return recording;
}

void require(bool condition, std::string_view description) {
  if (!condition) {
    fmt::print(stderr, "requirement failed: {}\n", description);
    std::abort();
  }
}

void ViewChecker::check_view(NodeDriver& driver) {
  const std::span<const MapEntry> view = driver.get_view();
  const std::int64_t now_s = driver.get_time_us() / microseconds_per_second;
  previous_view_.resize(view.size());
  for (std::size_t subject = 1; subject < view.size(); ++subject) {
    const MapEntry& entry = view[subject];
    const MapEntry& previous = previous_view_[subject];
    if (previous.status != EntryStatus::unknown) {
      require(entry.status != EntryStatus::unknown, "a shown entry stays shown");
      require(entry.fix_time_s >= previous.fix_time_s, "fix_time_s never decreases");
    }
    if (entry.status != EntryStatus::unknown) {
      require(entry.fix_time_s >= 0 && entry.fix_time_s <= now_s, "fix_time_s is in the past");
      require(entry.radius_cm > 0, "a shown position has a radius");
      require(entry.status != EntryStatus::live || entry.age_ms < stale_age_ms,
              "a live entry's age_ms is below stale_age_ms");
    }
  }
  std::copy(view.begin(), view.end(), previous_view_.begin());
}

}  // namespace ridgeline::harness
