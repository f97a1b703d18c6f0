// The times late in an incident of 40 days, at which a narrow field would wrap.
#include <gtest/gtest.h>

#include "protocol/harness/test_mesh.hpp"
#include "protocol/state/storage_layout.hpp"

namespace ridgeline::harness {
namespace {

constexpr IncidentTimeS day_s = 86'400;
constexpr RadioId post = 0;
constexpr RadioId subject = 5;

Provisioning make_long_provisioning() {
  Provisioning provisioning = make_provisioning(6);
  provisioning.incident_duration_s = 40 * day_s;
  return provisioning;
}

class LateIncidentTest : public testing::TestWithParam<IncidentTimeS> {};

TEST_P(LateIncidentTest, PositionsFlagsOrdersAndStorageWorkAcrossTheTime) {
  const IncidentTimeS time_s = GetParam();
  Provisioning provisioning = make_long_provisioning();
  provisioning.key_schedule.append_change({time_s + 5, {2}});
  TestMesh mesh(provisioning, 700, 1, time_s - 150);
  mesh.get_radio(post).provisioning.command_post_index = 0;
  mesh.get_radio(subject).track = make_patrol_track({3500, 0}, time_s + 300);
  mesh.run_until(time_s - 30);
  mesh.set_emergency(subject, true);
  mesh.set_emergency(1, true);
  mesh.crash_radio(2);
  mesh.run_until(time_s + 10);
  EXPECT_TRUE(mesh.get_entry(post, subject).has_emergency);
  mesh.set_emergency(subject, false);
  mesh.call_node(post, [](Node& node, auto now) { node.give_order(now, {}); });
  mesh.crash_radio(3);
  mesh.boot_radio(3);
  mesh.boot_radio(2, Bytes{});
  mesh.run_until(time_s + 140);

  EXPECT_EQ(mesh.count_entries_not_live(), 0);
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    EXPECT_FALSE(mesh.get_entry(radio, subject).has_emergency);
    EXPECT_TRUE(mesh.get_entry(radio, 1).has_emergency);
    std::array<Order, max_order_count> orders;
    ASSERT_EQ(mesh.get_radio(radio).node->get_orders(orders), 1U);
    EXPECT_NEAR(orders[0].time_s, time_s + 10, 1);
    EXPECT_LE(mesh.get_radio(radio).platform.get_durable_storage().size(),
              core::get_storage_bytes(provisioning.radio_count));
  }
  EXPECT_EQ(mesh.format_violations(), "");
}

// 2^24 centiseconds, 7 days, 2^20 s, 2^40 us, 2^21 s, 2^31 ms, 2^41 us, day 39 and the end.
INSTANTIATE_TEST_SUITE_P(Times, LateIncidentTest,
                         testing::Values(167'772, 7 * day_s, 1'048'576, 1'099'511, 2'097'152,
                                         2'147'483, 2'199'023, 39 * day_s, 40 * day_s - 140));

TEST(LateIncidentAgeTest, PositionOfTheFirstDayKeepsItsAgeAndNeverTurnsLiveAgain) {
  TestMesh first_day(make_long_provisioning());
  first_day.run_until(120);
  first_day.set_emergency(subject, true);
  first_day.run_until(140);

  constexpr IncidentTimeS start_s = 39 * day_s;
  TestMesh mesh(make_long_provisioning(), 50, 1, start_s);
  mesh.get_radio(1).platform.replace_storage(first_day.get_radio(1).platform.get_durable_storage());
  mesh.run_until(start_s);
  mesh.crash_radio(subject);
  mesh.run_until(start_s + 140);
  for (const RadioId observer : {0, 1}) {
    const MapEntry entry = mesh.get_entry(observer, subject);
    EXPECT_EQ(entry.status, EntryStatus::recovered);
    EXPECT_NEAR(entry.age_ms / 1000.0, start_s + 15, 15);
    EXPECT_TRUE(entry.has_emergency);
  }

  // The radio keeps running until 2^32 ms after a live entry's report.
  std::vector<MapEntry> entries(mesh.get_radio_count());
  mesh.get_radio(post).node->get_view(((1LL << 32) + 140'000) * 1000, entries);
  EXPECT_EQ(entries[1].status, EntryStatus::stale);
  EXPECT_GE(entries[1].age_ms / 1000, 47U * day_s);
}

}  // namespace
}  // namespace ridgeline::harness
