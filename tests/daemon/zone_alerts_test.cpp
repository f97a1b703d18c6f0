#include "daemon/zone_alerts.hpp"

#include <gtest/gtest.h>

namespace ridgeline {
namespace {

class ZoneAlertsTest : public testing::Test {
 public:
  /// Applies one view a second for one person, and returns the number of new alerts.
  std::size_t run_for(int duration_s, ZoneRelation relation,
                      EntryStatus status = EntryStatus::live) {
    std::size_t alert_count = 0;
    for (int second = 0; second < duration_s; ++second) {
      uptime_us += microseconds_per_second;
      alert_count += alerts.apply_entry(0, status, relation, uptime_us) ? 1 : 0;
    }
    return alert_count;
  }

  LocalTimeUs uptime_us = 0;
  ZoneAlerts alerts;
};

TEST_F(ZoneAlertsTest, AlertsOnceForEachStrongerCause) {
  EXPECT_EQ(run_for(5, ZoneRelation::outside), 0);
  EXPECT_EQ(run_for(99, ZoneRelation::possibly_inside, EntryStatus::stale), 1);
  EXPECT_EQ(run_for(99, ZoneRelation::possibly_inside), 1);
  EXPECT_EQ(run_for(99, ZoneRelation::inside), 1);
  EXPECT_EQ(run_for(99, ZoneRelation::possibly_inside), 0);
  EXPECT_EQ(alerts.list_alerts().at(0).cause, ZoneAlertCause::inside);
}

TEST_F(ZoneAlertsTest, AlertsAgainOnlyAfterAMinuteOutside) {
  EXPECT_EQ(run_for(1, ZoneRelation::possibly_inside), 1);
  run_for(58, ZoneRelation::outside);
  EXPECT_EQ(run_for(1, ZoneRelation::possibly_inside), 0);
  run_for(59, ZoneRelation::outside);
  EXPECT_EQ(run_for(1, ZoneRelation::possibly_inside), 1);
}

TEST_F(ZoneAlertsTest, KeepsAnEndedAlertForTenMinutes) {
  run_for(1, ZoneRelation::inside);
  run_for(599, ZoneRelation::outside);
  EXPECT_EQ(alerts.list_alerts().size(), 1);
  run_for(1, ZoneRelation::outside);
  EXPECT_TRUE(alerts.list_alerts().empty());
}

TEST_F(ZoneAlertsTest, FirstPositionOutsideEndsTheAlertAboutItsAbsence) {
  EXPECT_EQ(run_for(9, ZoneRelation::possibly_inside, EntryStatus::unknown), 1);
  run_for(1, ZoneRelation::outside);
  EXPECT_TRUE(alerts.list_alerts().empty());
}

}  // namespace
}  // namespace ridgeline
