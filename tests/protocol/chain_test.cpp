#include <gtest/gtest.h>

#include "protocol/mesh_test.hpp"

namespace ridgeline::harness {
namespace {

constexpr RadioId radio_count = 12;
constexpr double spacing_m = 700;
constexpr int duration_s = 600;

/// Walking radios in a line of four hops. Every test also requires that no promise was violated.
class ChainTest : public testing::Test {
 protected:
  void SetUp() override {
    for (RadioId radio = 0; radio < radio_count; ++radio) {
      mesh.get_radio(radio).track = make_patrol_track({radio * spacing_m, 0}, duration_s);
    }
    mesh.run_until(warm_up_s);
    ASSERT_EQ(mesh.count_entries_not_live(), 0);
  }
  void TearDown() override { EXPECT_EQ(mesh.format_violations(), ""); }

  [[nodiscard]] int count_maps_with_emergency(RadioId subject) const {
    int map_count = 0;
    for (RadioId observer = 0; observer < radio_count; ++observer) {
      map_count += mesh.get_entry(observer, subject).has_emergency ? 1 : 0;
    }
    return map_count;
  }

  TestMesh mesh{make_provisioning(radio_count)};
};

TEST_F(ChainTest, AllEntriesStayLive) {
  mesh.run_until(duration_s, [&] {
    ASSERT_EQ(mesh.count_entries_not_live(), 0) << "time_s=" << mesh.get_time_s();
  });
}

TEST_F(ChainTest, RaiseAndClearReachEveryMap) {
  for (const bool is_raised : {true, false}) {
    mesh.set_emergency(0, is_raised);
    mesh.run_until(mesh.get_time_s() + 30);
    EXPECT_EQ(count_maps_with_emergency(0), is_raised ? radio_count : 0);
  }
}

TEST_F(ChainTest, ClearFromOldStorageDoesNotOverrideAFlagLearnedFromATrack) {
  mesh.set_emergency(0, true);
  mesh.run_until(warm_up_s + 30);
  mesh.set_emergency(0, false);
  mesh.run_until(warm_up_s + 60);
  const Bytes old_storage = mesh.get_radio(0).platform.get_durable_storage();
  mesh.set_emergency(0, true);
  for (RadioId radio = radio_count; radio-- > 0;) {
    mesh.run_until(mesh.get_time_s() + 120);
    mesh.crash_radio(radio);
    mesh.boot_radio(radio, radio == 0 ? old_storage : Bytes{});
  }
  mesh.run_until(mesh.get_time_s() + 200, [&] {
    ASSERT_GE(count_maps_with_emergency(0), radio_count - 1) << "time_s=" << mesh.get_time_s();
  });
}

TEST_F(ChainTest, RadioWithoutNeighborsShowsItsOwnPosition) {
  mesh.get_radio(0).is_isolated = true;
  mesh.crash_radio(0);
  mesh.boot_radio(0);
  mesh.run_until(warm_up_s + 60);
  EXPECT_EQ(mesh.get_entry(0, 0).status, EntryStatus::live);
}

TEST_F(ChainTest, AllMapsRecoverAfterABlackout) {
  const auto set_isolated = [&](bool is_isolated) {
    for (RadioId radio = 0; radio < radio_count; ++radio) {
      mesh.get_radio(radio).is_isolated = is_isolated;
    }
  };
  set_isolated(true);
  mesh.run_until(warm_up_s + 90);
  EXPECT_EQ(mesh.count_entries_not_live(), radio_count * (radio_count - 1));
  set_isolated(false);
  mesh.run_until(mesh.get_time_s() + 60);
  EXPECT_EQ(mesh.count_entries_not_live(), 0);
}

TEST_F(ChainTest, CrashedForwarderIsReplaced) {
  mesh.crash_radio(3);
  mesh.run_until(warm_up_s + 120);
  EXPECT_EQ(mesh.count_entries_not_live(), 0);
}

}  // namespace
}  // namespace ridgeline::harness
