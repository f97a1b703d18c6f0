#include "protocol/platform/energy_budget.hpp"

#include <gmock/gmock.h>

#include <cmath>

#include "protocol/harness/test_mesh.hpp"

namespace ridgeline::core {
namespace {

constexpr double battery_mj = 4.4 * 3.6e6;
constexpr double listening_rate = 210 / battery_mj;
constexpr double full_power_mw = 100 + 1000 / 0.33;

class EnergyBudgetTest : public testing::Test {
 protected:
  void boot_radio() {
    budget.emplace(provisioning,
                   get_spare_power_mw(provisioning, resolve_settings(provisioning, {})));
  }
  void update_charge(double time_s, double share) {
    budget.value().update_charge(std::llround(time_s * 1e6), share, time_s);
  }
  EnergyBudget& get_budget() { return budget.value(); }
  void SetUp() override { boot_radio(); }

  Provisioning provisioning = harness::make_provisioning(400);
  std::optional<EnergyBudget> budget;
};

TEST_F(EnergyBudgetTest, UnprovisionedChargeGetsTheLeadOfAFullBattery) {
  for (const double share : {1.0, 0.995, 0.98, 0.9}) {
    for (const double time_s : {0.0, 30.0}) {
      boot_radio();
      update_charge(time_s, share);
      // The radio may have used its whole airtime before this boot.
      EXPECT_NEAR(get_budget().get_slack(), 0.01, 1e-9 + time_s * 0.1 * full_power_mw / battery_mj)
          << share;
      EXPECT_FALSE(get_budget().is_low()) << share;
    }
  }
}

TEST_F(EnergyBudgetTest, IsLowIfListeningWouldUseUpTheReserve) {
  const double limit_share = 0.2 + listening_rate * (50'400 - 3600);
  update_charge(3600, limit_share + 1e-6);
  EXPECT_FALSE(get_budget().is_low());
  update_charge(3600, limit_share - 1e-6);
  EXPECT_TRUE(get_budget().is_low());
  EXPECT_LT(get_budget().get_slack(), 0);
}

TEST_F(EnergyBudgetTest, WithoutGnssTimeOnlyAChargeBelowTheReserveIsLow) {
  get_budget().update_charge(0, 0.5, std::nullopt);
  EXPECT_FALSE(get_budget().is_low());
  EXPECT_EQ(get_budget().get_runtime_s(), 37'714);
  get_budget().update_charge(0, 0.19, std::nullopt);
  EXPECT_TRUE(get_budget().is_low());
}

TEST_F(EnergyBudgetTest, NearlyEmptyBatterySpendsNothingOnOtherRadios) {
  update_charge(100, 0.01);
  EXPECT_LE(get_budget().get_spare_airtime_s(), 0);
}

TEST_F(EnergyBudgetTest, CrashLoopThatSpendsAllSpareEnergyStaysWithinTheBudget) {
  for (const double initial_charge : {1.0, 0.9}) {
    provisioning.budget.initial_charge = initial_charge;
    double share = initial_charge;
    for (int time_s = 0; time_s <= 50'400; ++time_s) {
      if (time_s % 100 == 0) {
        boot_radio();
      }
      update_charge(time_s, share);
      share -=
          std::clamp(get_budget().get_spare_airtime_s(), 0.0, 0.07) * full_power_mw / battery_mj;
      ASSERT_LE(initial_charge - share, 0.8 * time_s / 50'400 + (time_s < 50'400 ? 0.01 : 0));
      share -= listening_rate;
    }
    EXPECT_NEAR(share, initial_charge - 0.8, 1e-3);
  }
}

TEST_F(EnergyBudgetTest, NewBatteryOnALaterDayLastsItsOwnShift) {
  constexpr int start_s = 39 * 86'400;
  for (const int boot_interval_s : {7000, 100'000}) {
    double share = 1;
    for (int time_s = 0; time_s <= 50'400; ++time_s) {
      if (time_s % boot_interval_s == 0) {
        boot_radio();
      }
      update_charge(start_s + time_s, share);
      share -=
          std::clamp(get_budget().get_spare_airtime_s(), 0.0, 0.07) * full_power_mw / battery_mj;
      share -= listening_rate;
    }
    // The charge does not tell whether the lead has been used, so each boot gets it again.
    const int restart_count = 50'400 / boot_interval_s;
    EXPECT_GE(share, 0.2 - 1e-3 - 0.01 * restart_count);
    EXPECT_LE(share, 0.21);
  }
}

TEST_F(EnergyBudgetTest, ClockCorrectionDoesNotRemoveTheLead) {
  get_budget().update_charge(0, 0.95, 20'000);
  get_budget().update_charge(microseconds_per_second, 0.95, 1001);
  EXPECT_NEAR(get_budget().get_slack(), 0.01, 1e-4);
}

TEST_F(EnergyBudgetTest, RuntimeFollowsTheMeasuredDrain) {
  EXPECT_EQ(get_budget().get_runtime_s(), std::nullopt);
  constexpr double rate = 250 / battery_mj;
  for (int time_s = 0; time_s <= 10'000; ++time_s) {
    update_charge(time_s, 0.8 - rate * time_s);
  }
  EXPECT_NEAR(get_budget().get_runtime_s().value_or(0), 0.8 / rate - 10'000, 100);
}

TEST_F(EnergyBudgetTest, SwapForAnEmptierBatteryDoesNotCountAsDrain) {
  update_charge(100, 1);
  update_charge(101, 0.5);
  EXPECT_EQ(get_budget().get_runtime_s(), 37'714);
  EXPECT_GT(get_budget().get_spare_airtime_s(), 0);
}

TEST_F(EnergyBudgetTest, BatteryThatCoversListeningButNotTheReportsIsRefused) {
  provisioning.budget.shift_s = 0.8 * battery_mj / 210.5;
  EXPECT_THAT(find_configuration_error(provisioning, {}), testing::HasSubstr("own reports"));
  provisioning.budget.shift_s = 0.8 * battery_mj / 212;
  EXPECT_EQ(find_configuration_error(provisioning, {}), "");
}

}  // namespace
}  // namespace ridgeline::core
