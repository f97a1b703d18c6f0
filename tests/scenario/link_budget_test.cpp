#include <gtest/gtest.h>

#include "scenario/scenario.hpp"
#include "support/temporary_directory.hpp"

namespace ridgeline {
namespace {

class LinkBudget : public testing::Test {
 protected:
  [[nodiscard]] double load_range_m(const std::vector<std::string>& overrides) const {
    return load_scenario(path, overrides).channel.range_m;
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.write_file("s.toml", "duration_s = 9\n[generator]\n");
};

TEST_F(LinkBudget, RangeFollowsPowerAndSensitivityUnlessItIsGiven) {
  EXPECT_EQ(load_range_m({}), 2500);
  EXPECT_EQ(load_range_m({"channel.path_loss_exponent=2.7"}), 2500);
  EXPECT_NEAR(load_range_m({"radio.tx_power_dbm=0"}), 347.4, 0.1);
  EXPECT_NEAR(load_range_m({"radio.tx_power_dbm=0", "channel.path_loss_exponent=3"}), 250, 1e-6);
  EXPECT_NEAR(load_range_m({"radio.sensitivity_dbm=-140"}), 25'000, 1e-6);
  EXPECT_EQ(load_range_m({"radio.tx_power_dbm=0", "channel.range_m=2500"}), 2500);
}

TEST_F(LinkBudget, WrittenScenarioKeepsADerivedRangeDerived) {
  path =
      write_scenario(load_scenario(path, {"radio.tx_power_dbm=0"}), path.parent_path() / "derived");
  EXPECT_EQ(load_range_m({"radio.tx_power_dbm=30"}), 2500);
  path =
      write_scenario(load_scenario(path, {"channel.range_m=2500"}), path.parent_path() / "given");
  EXPECT_EQ(load_range_m({}), 2500);
}

}  // namespace
}  // namespace ridgeline
