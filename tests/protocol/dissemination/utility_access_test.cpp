// In a large roster, extra frames go to the radios that have the most to add.
#include <gtest/gtest.h>

#include "protocol/dissemination/gossip_radio.hpp"
#include "protocol/dissemination/medium_access.hpp"

namespace ridgeline::core::gossip {
namespace {

/// The radio has eight sites, and holds a delta for each of the last `report_count` reports.
template <int RadioCount>
struct ForwardingRadio : BasicGossipRadio<RadioCount> {
  static constexpr int report_count = 100;

  ForwardingRadio() : BasicGossipRadio<RadioCount>(0) {
    this->store_track(0, 1);
    for (RadioId neighbor = 1; neighbor <= 8; ++neighbor) {
      this->add_neighbor(neighbor, 300 * neighbor);
    }
    this->update_sites();
    // Replaces the latency that a cold start is assumed to have.
    for (int count = 0; count < 10 * RadioCount; ++count) {
      this->state.load.record_report(this->get_index(RadioCount - 1), 0);
    }
    for (RadioId subject = RadioCount - report_count; subject < RadioId{RadioCount}; ++subject) {
      this->store_track(subject, 1);
      this->state.window.store_report(this->get_index(subject), 0b11);
    }
  }
  /// Returns the access weight if the first `site_count` sites lack all those reports.
  float measure_weight(unsigned site_count) {
    for (RadioId subject = RadioCount - report_count; subject < RadioId{RadioCount}; ++subject) {
      const ReportIndex index = this->get_index(subject);
      this->state.window[index].demand = 0;
      this->state.window.add_demand(index, (ColumnMask{1} << site_count) - 1);
    }
    this->scan_demand();
    return this->scanner.get_access_weight();
  }
};

TEST(UtilityAccessTest, WeightRisesSteeplyWithTheSitesThatLackTheReports) {
  ForwardingRadio<2000> radio;
  ASSERT_EQ(radio.state.sites.get_sites(), 0xff);
  EXPECT_EQ(radio.measure_weight(1), 1);
  const float half_weight = radio.measure_weight(3);
  EXPECT_GT(half_weight, 1);
  EXPECT_NEAR(radio.measure_weight(6) / half_weight, 16, 0.1);
  EXPECT_GT(radio.scanner.get_priority(), 2);
}

TEST(UtilityAccessTest, AppliesOnlyWhileOverAThousandRadiosReport) {
  EXPECT_EQ(ForwardingRadio<1000>().measure_weight(8), 1);
  ForwardingRadio<2000> radio;
  radio.state.context.active_scale = 1;
  EXPECT_EQ(radio.measure_weight(8), 1);
}

TEST(UtilityAccessTest, OwnReportGainsWeightUntilANeighborEchoesIt) {
  ForwardingRadio<2000> radio;
  ASSERT_EQ(radio.measure_weight(0), 1);
  const ReportIndex index = radio.get_index(0);
  radio.state.window.store_own_report(index, 0, radio.state.sites.get_sites());
  radio.scan_demand(4);
  EXPECT_EQ(radio.scanner.get_access_weight(), 1);
  radio.scan_demand(15);
  EXPECT_EQ(radio.scanner.get_priority(), max_priority);
  radio.state.echoed_index = index;
  radio.scan_demand(15);
  EXPECT_EQ(radio.scanner.get_access_weight(), 1);
}

TEST(UtilityAccessTest, OverdueOwnRequestsRaiseTheWeight) {
  ForwardingRadio<2000> radio;
  ASSERT_EQ(radio.measure_weight(0), 1);
  for (RadioId subject = 100; subject < 500; ++subject) {
    radio.store_track(subject, 1);
    radio.state.window.request_report(radio.get_index(subject));
  }
  radio.scan_demand(2);
  EXPECT_EQ(radio.scanner.get_access_weight(), 1);
  radio.scan_demand(4);
  EXPECT_EQ(radio.scanner.get_priority(), max_priority);
}

TEST(UtilityAccessTest, AttemptIsWithdrawnAsFarAsItsWeightHasFallen) {
  ForwardingRadio<2000> radio;
  GossipState& state = radio.state;
  MediumAccess access(state.context, state.sites, state.load, state.contention);
  static_cast<void>(access.draw_attempt(64, /*interval_us=*/250'000));
  int equal_count = 0;
  int lower_count = 0;
  for (int count = 0; count < 4000; ++count) {
    equal_count += access.confirm_attempt(64) ? 1 : 0;
    lower_count += access.confirm_attempt(16) ? 1 : 0;
  }
  EXPECT_EQ(equal_count, 4000);
  EXPECT_NEAR(lower_count, 1000, 100);
}

}  // namespace
}  // namespace ridgeline::core::gossip
