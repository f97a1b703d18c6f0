#include <gtest/gtest.h>

#include "scoring/scripted_incident.hpp"

namespace ridgeline {
namespace {

/// Radio 0 gives radio 1 an order at 130 s. The views are correct until a test falsifies them.
class OrderCheckerTest : public testing::Test {
 protected:
  static constexpr OrderId id = 77;
  static constexpr std::array<RadioId, 1> addressees = {1};
  static constexpr OrderContent content{.audience = Audience::crew};

  void SetUp() override {
    incident.run_until(131);
    checker.record_order(0, {content, addressees}, {OrderError::none, id});
    const Order order{.id = id, .time_s = 130, .content = content, .is_saved = true};
    views = {{{order}, {order}, {order}}};
    views[1][0].own_receipt = Receipt::delivered;
  }

  void run_seconds(int count = 1) {
    for (; count > 0; --count) {
      incident.run_until(incident.get_time_s() + 1);
      for (RadioId radio = 0; radio < 3; ++radio) {
        checker.check_orders(radio, views.at(radio));
      }
      checker.check_roll_call(0, id, roll_call);
    }
  }
  /// Returns the detail of the first violation, or an empty string.
  std::string get_violation() {
    const Report report = incident.get_report();
    const auto& examples = report.violations.examples.at(static_cast<std::size_t>(Check::order));
    return examples.empty() ? "" : examples.front().detail;
  }
  void expect_violation(std::string_view cause, int second_count = 1) {
    run_seconds(second_count - 1);
    ASSERT_EQ(get_violation(), "");
    run_seconds();
    EXPECT_NE(get_violation().find(cause), std::string::npos) << get_violation();
  }
  void cancel_order() {
    checker.record_cancellation(id);
    for (std::vector<Order>& view : views) {
      view[0].is_active = false;
    }
  }

  ScriptedIncident incident{3};
  OrderChecker& checker = incident.get_scorer().get_order_checker();
  std::array<std::vector<Order>, 3> views;
  std::array<Receipt, 3> roll_call = {Receipt::not_addressed, Receipt::delivered};
};

TEST_F(OrderCheckerTest, TrueViewsPassAndGiveTheDelays) {
  const Order delivered = views[1][0];
  views[1].clear();
  roll_call[1] = Receipt::pending;
  run_seconds(2);
  views[1] = {delivered};
  run_seconds(4);
  checker.record_acknowledgment(1, id);
  views[1][0].own_receipt = Receipt::acknowledged;
  run_seconds(4);
  roll_call[1] = Receipt::acknowledged;
  run_seconds(130);
  cancel_order();
  run_seconds(130);
  EXPECT_EQ(get_violation(), "");
  const nlohmann::json order =
      convert_report_to_json(incident.get_report())["orders"]["entries"][0];
  EXPECT_EQ(order["acknowledged_count"], 1);
  EXPECT_EQ(order["delivery"]["worst_s"], 3);
  EXPECT_EQ(order["receipt"]["worst_s"], 11);
  EXPECT_EQ(order["acknowledgment"]["worst_s"], 5);
}

TEST_F(OrderCheckerTest, ReceiptOfARadioThatNeverShowedTheOrderFails) {
  views[1].clear();
  expect_violation("delivered to a radio that never showed it");
}

TEST_F(OrderCheckerTest, AcknowledgmentInTheRollCallWithoutThePersonFails) {
  roll_call[1] = Receipt::acknowledged;
  expect_violation("acknowledged by a person who did not");
}

TEST_F(OrderCheckerTest, OwnAcknowledgmentWithoutThePersonFails) {
  views[1][0].own_receipt = Receipt::acknowledged;
  expect_violation("the person has not acknowledged it");
}

TEST_F(OrderCheckerTest, RollCallWithAnotherRadioFails) {
  roll_call[2] = Receipt::pending;
  expect_violation("a radio that is not addressed");
}

TEST_F(OrderCheckerTest, SavedRollCallWithoutAnAddresseeFails) {
  roll_call[1] = Receipt::not_addressed;
  expect_violation("lacks an addressee");
}

TEST_F(OrderCheckerTest, DisplayOnAnotherRadioFails) {
  views[2][0].own_receipt = Receipt::delivered;
  expect_violation("a radio that it does not address");
}

TEST_F(OrderCheckerTest, OrderThatNoPostGaveFails) {
  views[2][0].id = id + 1;
  expect_violation("no post has given it");
}

TEST_F(OrderCheckerTest, OldOrderWithANewTimeFails) {
  views[1][0].time_s = 131;
  expect_violation("another content, issuer or time");
}

TEST_F(OrderCheckerTest, EndThatNoPostStatedFails) {
  views[1][0].is_active = false;
  expect_violation("no post ended it");
}

TEST_F(OrderCheckerTest, RevivalAfterARestartFails) {
  cancel_order();
  run_seconds();
  incident.restart_radio(1);
  views[1][0].is_active = true;
  expect_violation("active again");
}

TEST_F(OrderCheckerTest, RevivalOfASupersededOrderFails) {
  const Order superseded = views[1][0];
  checker.record_order(0, {content, addressees, id}, {OrderError::none, id + 1});
  views[1][0].id = id + 1;
  roll_call[1] = Receipt::pending;
  run_seconds();
  incident.restart_radio(1);
  views[1] = {superseded};
  expect_violation("active again");
}

TEST_F(OrderCheckerTest, LostStorageExcusesARevivalOnlyUntilTheRadioIsConnected) {
  cancel_order();
  run_seconds();
  incident.restart_radio(1, /*is_storage_lost=*/true);
  views[1][0].is_active = true;
  expect_violation("lacks its end at the deadline", 121);
}

TEST_F(OrderCheckerTest, LossOfASavedOrderFails) {
  run_seconds();
  incident.restart_radio(1);
  views[1].clear();
  expect_violation("has lost it");
}

TEST_F(OrderCheckerTest, MissingDeliveryFails) {
  views[1].clear();
  roll_call[1] = Receipt::pending;
  expect_violation("lacks it at the deadline", 121);
}

TEST_F(OrderCheckerTest, MissingDeliveryWithoutALinkPasses) {
  incident.has_link = [](RadioId first, RadioId second) { return first != 1 && second != 1; };
  views[1].clear();
  roll_call[1] = Receipt::pending;
  run_seconds(200);
  EXPECT_EQ(get_violation(), "");
}

TEST_F(OrderCheckerTest, MissingReceiptFails) {
  roll_call[1] = Receipt::pending;
  expect_violation("lacks the receipt", 121);
}

class CommandAcknowledgmentTest : public OrderCheckerTest {
 protected:
  static constexpr std::uint64_t version = std::uint64_t{100} << 17U | 1U;

  CommandAcknowledgmentChecker& emergencies =
      incident.get_scorer().get_command_acknowledgment_checker();
};

TEST_F(CommandAcknowledgmentTest, AcknowledgmentOfAnEarlierVersionFails) {
  emergencies.record_acknowledgment(0, 1, version);
  emergencies.check_subject(1, version, true);
  ASSERT_EQ(get_violation(), "");
  emergencies.check_subject(1, version + 2, true);
  EXPECT_NE(get_violation().find("no post acknowledged it"), std::string::npos);
}

TEST_F(CommandAcknowledgmentTest, AcknowledgmentFromBeforeTheRaiseFails) {
  emergencies.record_acknowledgment(0, 1, version);
  incident.apply_event(1, RadioEvent::emergency_raise);
  emergencies.check_subject(1, version, true);
  EXPECT_NE(get_violation().find("no post acknowledged it"), std::string::npos);
}

TEST_F(CommandAcknowledgmentTest, MissingAcknowledgmentFails) {
  emergencies.record_acknowledgment(0, 1, version);
  run_seconds(119);
  emergencies.check_subject(1, version, false);
  ASSERT_EQ(get_violation(), "");
  run_seconds();
  emergencies.check_subject(1, version, false);
  EXPECT_NE(get_violation().find("lacks a connected post's acknowledgment"), std::string::npos);
}

}  // namespace
}  // namespace ridgeline
