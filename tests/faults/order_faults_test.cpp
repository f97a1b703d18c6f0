#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "faults/suite_case.hpp"
#include "fuzz/random_scenario.hpp"

namespace ridgeline {
namespace {

Report simulate_file(const std::string& file_name, const std::vector<std::string>& overrides) {
  return simulate_suite_case("../" + file_name, overrides);
}

TEST(OrderFaultsTest, NoStatementIsWrongOrMissingUnderRandomFaults) {
  constexpr std::uint32_t max_radio_count = 30;
  std::uint64_t acknowledged_count = 0;
  std::uint64_t emergency_count = 0;
  for (std::uint64_t seed = first_order_seed; seed < first_order_seed + 60; ++seed) {
    const Scenario scenario = draw_scenario(seed);
    if (scenario.get_radio_count() > max_radio_count) {
      continue;
    }
    const Report report = simulate_scenario(scenario);
    EXPECT_EQ(report.violations.get_count(Check::order), 0) << format_summary(report);
    for (const OrderReport& order : report.orders) {
      acknowledged_count += order.tally.acknowledged_count;
    }
    emergency_count += report.command_acknowledgment.count;
  }
  EXPECT_GT(acknowledged_count, 100);
  EXPECT_GT(emergency_count, 10);
}

TEST(OrderFaultsTest, EvacuationAtSixHopsMeetsItsDeadlines) {
  const Report report = simulate_file(
      "orders.toml", {"duration_s=360", "generator.departure_s=200", "order.0.at_s=280"});
  const OrderReport& order = report.orders.at(0);
  EXPECT_GT(order.delivery.count, 350);
  EXPECT_LE(order.delivery.p99_s, 15);
  EXPECT_LE(order.receipt.worst_s, 60);
  EXPECT_GE(report.accuracy.worst_minute_live_share, 0.97);
  EXPECT_EQ(report.violations.get_failure_count(), 0) << format_summary(report);
}

TEST(ExpectedFailureOrderFaultsTest, ReceiptsOfTwoThousandRadiosArriveWithinTwoMinutes) {
  const Report report = simulate_suite_case(
      "roster-2000.toml", {"duration_s=275", "generator.departure_s=275", "command.radios=[0]",
                           "order=[{at_s=150,kind='report_status'}]"});
  const OrderReport& order = report.orders.at(0);
  ASSERT_GT(order.delivery.count, 1900);
  EXPECT_LE(order.delivery.p99_s, 60);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(order.receipt.p99_s, 120), "receipt.p99_s");
}

TEST(OrderFaultsTest, OrderToAZoneAddressesOnlyThoseWhoMayBeInside) {
  const Report report = simulate_file(
      "quick.toml", {"duration_s=260", "command.radios=[0]", "command.acknowledge_delay_s=5",
                     "zone=[{id='east',vertices_m=[[0,-9000],[9000,-9000],[9000,9000],[0,9000]]}]",
                     "order=[{at_s=150,kind='evacuate',zone='east'}]"});
  const OrderTally& order = report.orders.at(0).tally;
  EXPECT_GT(order.addressee_count, 0);
  EXPECT_LT(order.addressee_count, report.radio_count - 1);
  EXPECT_EQ(order.acknowledged_count, order.addressee_count);
  EXPECT_EQ(report.violations.get_count(Check::order), 0) << format_summary(report);
}

TEST(OrderFaultsTest, ResultDoesNotDependOnTheThreadCount) {
  const Scenario scenario = load_scenario(
      RIDGELINE_FAULT_SCENARIO_DIRECTORY "/../quick.toml",
      {"duration_s=200", "command.radios=[0]", "order=[{at_s=100,kind='report_status'}]"});
  SimulationOptions options;
  options.thread_count = 1;
  const Report expected = run_simulation(scenario, make_protocol(), options);
  options.thread_count = 3;
  EXPECT_EQ(convert_report_to_json(run_simulation(scenario, make_protocol(), options)).dump(),
            convert_report_to_json(expected).dump());
}

}  // namespace
}  // namespace ridgeline
