#include <gtest/gtest.h>
#include "medium/test_scenario.hpp"
#include "protocol/mesh_test.hpp"
#include "simulator/simulation.hpp"

namespace ridgeline::harness {
namespace {

constexpr RadioId radio_count = 12;
constexpr double spacing_m = 700;
constexpr int duration_s = 600;

/// Walking radios in a line of four hops. Every test also requires that no promise was violated.
class FloodMeshTest : public testing::Test {
 protected:
  void SetUp() override {
    mesh.settings.assign(flood_settings.begin(), flood_settings.end());
    for (RadioId radio = 0; radio < radio_count; ++radio) {
      mesh.get_radio(radio).track = make_patrol_track({radio * spacing_m, 0}, duration_s);
    }
    mesh.run_until(warm_up_s);
    ASSERT_EQ(mesh.count_entries_not_live(), 0);
  }
  void TearDown() override { EXPECT_EQ(mesh.format_violations(), ""); }

  int count_relays() {
    int relay_count = 0;
    for (RadioId radio = 0; radio < radio_count; ++radio) {
      relay_count += mesh.get_radio(radio).node->is_relay() ? 1 : 0;
    }
    return relay_count;
  }
  [[nodiscard]] int count_maps_with_emergency(RadioId subject) const {
    int map_count = 0;
    for (RadioId observer = 0; observer < radio_count; ++observer) {
      map_count += mesh.get_entry(observer, subject).has_emergency ? 1 : 0;
    }
    return map_count;
  }

  TestMesh mesh{make_provisioning(radio_count)};
};

TEST_F(FloodMeshTest, ChainStaysLiveWithASubsetOfRelays) {
  mesh.run_until(duration_s, [&] {
    ASSERT_EQ(mesh.count_entries_not_live(), 0) << "time_s=" << mesh.get_time_s();
  });
  EXPECT_GE(count_relays(), 3);
  EXPECT_LE(count_relays(), radio_count * 2 / 3);
}

TEST_F(FloodMeshTest, RaiseAndClearReachEveryMap) {
  for (const bool is_raised : {true, false}) {
    mesh.set_emergency(0, is_raised);
    mesh.run_until(mesh.get_time_s() + 30);
    EXPECT_EQ(count_maps_with_emergency(0), is_raised ? radio_count : 0);
  }
}

TEST_F(FloodMeshTest, ClearFromOldStorageDoesNotOverrideAFlagLearnedFromATrack) {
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

TEST_F(FloodMeshTest, RadioWithoutNeighborsShowsItsOwnPosition) {
  mesh.get_radio(0).is_isolated = true;
  mesh.crash_radio(0);
  mesh.boot_radio(0);
  mesh.run_until(warm_up_s + 60);
  EXPECT_EQ(mesh.get_entry(0, 0).status, EntryStatus::live);
}

TEST_F(FloodMeshTest, BlackoutAddsNoRelayAndAllMapsRecover) {
  const int relay_count = count_relays();
  const auto set_isolated = [&](bool is_isolated) {
    for (RadioId radio = 0; radio < radio_count; ++radio) {
      mesh.get_radio(radio).is_isolated = is_isolated;
    }
  };
  set_isolated(true);
  mesh.run_until(warm_up_s + 90);
  EXPECT_EQ(mesh.count_entries_not_live(), radio_count * (radio_count - 1));
  EXPECT_LE(count_relays(), relay_count);
  set_isolated(false);
  mesh.run_until(mesh.get_time_s() + 60);
  EXPECT_EQ(mesh.count_entries_not_live(), 0);
}

TEST_F(FloodMeshTest, CrashedRelayIsReplaced) {
  RadioId relay = 3;
  while (!mesh.get_radio(relay).node->is_relay()) {
    ++relay;
  }
  mesh.crash_radio(relay);
  mesh.run_until(warm_up_s + 120);
  EXPECT_EQ(mesh.count_entries_not_live(), 0);
}

// The queries once began 65 s after the boot, however early the first fix was.
TEST(FloodRestartTest, NeighborsOfTheFirstMinuteAreQueried) {
  Scenario scenario = make_static_scenario({}, duration_s);
  Tracks tracks;
  for (const double east_m : {0, 100, 200, 300}) {
    tracks.push_back(make_patrol_track({east_m, 0}, duration_s));
  }
  scenario.tracks = std::make_shared<const Tracks>(std::move(tracks));
  scenario.gnss_error.first_fix_s = 2;
  scenario.faults = {make_fault(FaultKind::crash, {3}, 250, duration_s),
                     make_fault(FaultKind::crash, {0}, 345, 5),
                     make_fault(FaultKind::partition, {0}, 414, duration_s)};
  scenario.faults[1].storage = CrashStorage::old;
  const Report report = run_simulation(scenario, Protocol("slotted"), {});
  EXPECT_EQ(report.violations.get_count(Check::ordering), 0U);
  EXPECT_EQ(report.violations.get_count(Check::vanished), 0U);
}

class FloodFaultTest : public testing::TestWithParam<std::pair<FaultKind, CrashStorage>> {};

TEST_P(FloodFaultTest, CausesNoWrongEntryAndAllMapsRecover) {
  Scenario scenario = make_static_scenario({}, duration_s);
  Tracks tracks;
  for (RadioId radio = 0; radio < radio_count; ++radio) {
    tracks.push_back(make_patrol_track({radio * spacing_m, 0}, duration_s));
  }
  scenario.tracks = std::make_shared<const Tracks>(std::move(tracks));
  scenario.channel.loss = 0.1;
  const auto [kind, storage] = GetParam();
  scenario.faults = {make_fault(kind, {1, 9}, 151, 7), make_fault(kind, {4, 5, 6, 7}, 203, 90)};
  scenario.faults[0].storage = scenario.faults[1].storage = storage;
  const Report report = run_simulation(scenario, Protocol("slotted"), {});
  for (const Check check :
       {Check::radius, Check::authenticity, Check::ordering, Check::staleness}) {
    EXPECT_EQ(report.violations.get_count(check), 0U)
        << check_names.at(static_cast<std::size_t>(check));
  }
  EXPECT_LT(report.everyone.live_share, 1);
  EXPECT_GT(report.minutes.back().live_share, 0.99);
}

INSTANTIATE_TEST_SUITE_P(Faults, FloodFaultTest,
                         testing::Values(std::pair(FaultKind::crash, CrashStorage::kept),
                                         std::pair(FaultKind::crash, CrashStorage::empty),
                                         std::pair(FaultKind::crash, CrashStorage::old),
                                         std::pair(FaultKind::pause, CrashStorage::kept),
                                         std::pair(FaultKind::partition, CrashStorage::kept)));

}  // namespace
}  // namespace ridgeline::harness
