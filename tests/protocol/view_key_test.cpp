#include <cmath>
#include <map>
#include <set>
#include <utility>

#include "protocol/mesh_test.hpp"

namespace ridgeline::harness {
namespace {

using ViewKeyTest = MeshTest;

TEST_F(ViewKeyTest, EqualKeysStandForEqualEntries) {
  std::set<EntryStatus> statuses;
  std::size_t shared_count = 0;
  const auto compare_views = [&] {
    std::map<std::pair<RadioId, ViewKey>, MapEntry> entries_by_key;
    for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
      const auto& node = mesh.get_radio(radio).node;
      const LocalTimeUs now_us =
          std::llround(mesh.get_time_s() * 1e6) - mesh.get_radio(radio).boot_us;
      std::vector<ViewKey> keys(mesh.get_radio_count());
      if (node == nullptr || !node->fill_view_keys(now_us, keys)) {
        continue;
      }
      const std::vector<MapEntry> expected = mesh.get_view(radio);
      for (RadioId index = 0; index < mesh.get_radio_count(); ++index) {
        const auto [shared, is_new] =
            entries_by_key.try_emplace({index, keys[index]}, node->get_entry(now_us, index));
        ASSERT_TRUE(node->get_entry(now_us, index) == expected[index] &&
                    shared->second == expected[index])
            << "time_s=" << mesh.get_time_s() << " observer=" << radio << " subject=" << index;
        statuses.insert(expected[index].status);
        shared_count += is_new ? 0 : 1;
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
  EXPECT_GT(shared_count, 1000U);
  EXPECT_EQ(statuses, (std::set{EntryStatus::unknown, EntryStatus::live, EntryStatus::stale,
                                EntryStatus::recovered}));
}

}  // namespace
}  // namespace ridgeline::harness
