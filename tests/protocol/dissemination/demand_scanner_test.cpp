#include <gtest/gtest.h>

#include "protocol/dissemination/gossip_radio.hpp"

namespace ridgeline::core::gossip {
namespace {

/// The radio holds every track of the previous round, and has so many neighbors that waits alone
/// add little urgency.
class OwnRequestTest : public testing::Test {
 protected:
  void SetUp() override {
    for (RadioId subject = 1; subject < GossipRadio::radio_count; ++subject) {
      radio.add_neighbor(subject, subject);
    }
    radio.update_sites();
  }
  void request_reports(RadioId count) {
    for (RadioId subject = 1; subject <= count; ++subject) {
      const ReportIndex index = GossipRadio::get_index(subject);
      radio.state.window.request_report(index);
      radio.state.window[index].since_cs = radio.state.context.now_cs;
    }
  }

  GossipRadio radio{0};
};

TEST_F(OwnRequestTest, OneRequestJustifiesAnExtraFrameWithin12Seconds) {
  request_reports(1);
  EXPECT_LT(radio.scan_demand(6), 1);
  ASSERT_EQ(radio.scanner.get_items().size(), 1U);
  EXPECT_EQ(radio.scanner.get_items()[0], GossipRadio::get_index(1));
  EXPECT_GE(radio.scan_demand(12), 1);
}

TEST_F(OwnRequestTest, ManyRequestsJustifyAnExtraFrameOnceTheyAreOverdue) {
  request_reports(170);
  EXPECT_LT(radio.scan_demand(2.9), 0.5);
  EXPECT_GE(radio.scan_demand(3.1), 1);
}

TEST_F(OwnRequestTest, PriorityRisesWithTheWaitUntilTheReportArrives) {
  request_reports(1);
  for (const auto& [wait_s, priority] : {std::pair{3.0F, 1}, {5, 2}, {9, 3}, {13, 4}, {60, 4}}) {
    radio.scan_demand(wait_s);
    EXPECT_EQ(radio.scanner.get_priority(), priority) << "wait_s=" << wait_s;
  }
  radio.state.window.store_report(GossipRadio::get_index(1), 0);
  radio.scan_demand(60);
  EXPECT_EQ(radio.scanner.get_priority(), 1);
}

}  // namespace
}  // namespace ridgeline::core::gossip
