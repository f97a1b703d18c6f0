#include <gtest/gtest.h>

#include "daemon/cot_history.hpp"

namespace ridgeline {
namespace {

/// The fixture is a copy, so its cancellation is superseded and its point is not used.
TEST(ReleasedAlertHistoryTest, KeepsItsRaiseAndItsCancellation) {
  const CotHistoryStore store(FIXTURE_DIRECTORY "/alerts-6805f4c",
                              "1799548296 39.5000000 -121.0000000 3");
  const CotHistory history = store.load().value_or(CotHistory{});
  EXPECT_EQ(history.uid_prefix, "ridgeline.1ec3ad37");
  ASSERT_EQ(history.alerts.size(), 2U);
  EXPECT_EQ(history.alerts.at(1).state, CotAlertRecord::State::superseded);
  EXPECT_EQ(history.alerts.at(1).flag_version, 91'226'112U);
  EXPECT_EQ(history.alerts.at(2).state, CotAlertRecord::State::raised);
  EXPECT_EQ(history.alerts.at(2).flag_version, 5'898'241U);
  EXPECT_EQ(history.alerts.at(2).time_unix_s, 1'799'548'990);
  EXPECT_TRUE(history.alerts.at(2).has_earlier_uid);
}

}  // namespace
}  // namespace ridgeline
