#include "protocol/state/view_cache.hpp"

#include <set>
#include <tuple>

#include "protocol/mesh_test.hpp"

namespace ridgeline::harness {
namespace {

auto tie_fields(const MapEntry& entry) {
  return std::tie(entry.fix_time_s, entry.fix_position, entry.estimate, entry.estimate_time_s,
                  entry.radius_cm, entry.age_ms, entry.motion, entry.status, entry.has_emergency);
}

using ViewCacheTest = MeshTest;

TEST_F(ViewCacheTest, SharedCacheChangesNoEntry) {
  core::ViewCache cache(mesh.get_radio_count());
  std::set<EntryStatus> statuses;
  const auto compare_views = [&] {
    for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
      if (mesh.get_radio(radio).node == nullptr) {
        continue;
      }
      const std::vector<MapEntry> expected = mesh.get_view(radio);
      mesh.get_radio(radio).platform.view_cache = &cache;
      const std::vector<MapEntry> actual = mesh.get_view(radio);
      mesh.get_radio(radio).platform.view_cache = nullptr;
      for (std::size_t index = 0; index < expected.size(); ++index) {
        ASSERT_EQ(tie_fields(actual[index]), tie_fields(expected[index]))
            << "time_s=" << mesh.get_time_s() << " observer=" << radio << " subject=" << index;
        statuses.insert(expected[index].status);
      }
    }
  };
  subject_radio.track = make_patrol_track(subject_start_m, 500);
  mesh.loss = 0.3;
  mesh.run_until(warm_up_s, compare_views);
  mesh.set_emergency(neighbor, true);
  // In holdover, this radio's clock error differs from that of the others.
  mesh.get_radio(1).filter_sample = [](GnssSample) { return std::nullopt; };
  mesh.record_event(1, RadioEvent::gnss_outage_begin);
  mesh.crash_radio(subject);
  restart_radio(observer, 5);
  mesh.run_until(400, compare_views);
  for (const double time_s : {400.2, 400.4999, 400.5, 400.9}) {
    mesh.run_until(time_s);
    compare_views();
  }
  EXPECT_EQ(statuses, (std::set{EntryStatus::unknown, EntryStatus::live, EntryStatus::stale,
                                EntryStatus::recovered}));
}

}  // namespace
}  // namespace ridgeline::harness
