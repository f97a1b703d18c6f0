#include <fmt/format.h>

#include <cmath>

#include "scenario/radio_profile.hpp"
#include "scenario/scenario.hpp"
#include "support/input_error_matcher.hpp"
#include "support/temporary_directory.hpp"

namespace ridgeline {
namespace {

RadioParameters make_lora_radio(std::uint8_t spreading_factor, std::uint32_t bandwidth_hz,
                                std::uint8_t coding_rate = 5) {
  return derive_lora_means({.spreading_factor = spreading_factor,
                            .coding_rate = coding_rate,
                            .bandwidth_hz = bandwidth_hz});
}

/// Calls `visit` with each LoRa modulation of the usual bandwidths.
template <typename Visitor>
void visit_lora_radios(const Visitor& visit) {
  for (std::uint8_t spreading_factor = 7; spreading_factor <= 12; ++spreading_factor) {
    for (const std::uint32_t bandwidth_hz : {125'000, 250'000, 500'000}) {
      for (const std::uint8_t coding_rate : {5, 8}) {
        SCOPED_TRACE(fmt::format("spreading_factor={} bandwidth_hz={} coding_rate={}",
                                 spreading_factor, bandwidth_hz, coding_rate));
        visit(make_lora_radio(spreading_factor, bandwidth_hz, coding_rate));
      }
    }
  }
}

TEST(LoraAirtime, EqualsTheFormulaOfSemtechsDriver) {
  visit_lora_radios([](const RadioParameters& radio) {
    const double factor = radio.spreading_factor;
    const double symbol_us = std::pow(2, factor) * 1e6 / radio.bandwidth_hz;
    const double divisor = 4 * (symbol_us >= 16'380 ? factor - 2 : factor);
    for (int size = 0; size <= 255; ++size) {
      const double block_count = std::ceil(std::max(8 * size - 4 * factor + 8 + 20, 0.0) / divisor);
      ASSERT_DOUBLE_EQ(get_exact_airtime_us(radio, size),
                       (8 + 4.25 + 8 + block_count * radio.coding_rate) * symbol_us);
    }
  });
}

TEST(LoraAirtime, CapacityIsTheExactInverse) {
  visit_lora_radios([](const RadioParameters& radio) {
    for (std::size_t size = 1; size <= 255; ++size) {
      const double airtime_s = get_exact_airtime_us(radio, size) / 1e6;
      const std::size_t capacity = get_payload_capacity(radio, airtime_s);
      ASSERT_GE(capacity, size);
      ASSERT_EQ(get_airtime_us(radio, capacity), get_airtime_us(radio, size));
      ASSERT_LT(get_payload_capacity(radio, airtime_s - 1e-6), size);
    }
  });
}

class HardwareKeys : public testing::Test {
 protected:
  Scenario load_with(const std::vector<std::string>& overrides) {
    directory.write_file("tracks.csv", "time_s,radio,east_m,north_m,aboard\n0,0,0,0,0\n");
    return load_scenario(directory.write_file("s.toml", "duration_s = 1\ntracks = 'tracks.csv'"),
                         overrides);
  }
  void expect_error(const std::vector<std::string>& overrides, const std::string& message) {
    EXPECT_THAT([&] { load_with(overrides); }, throws_input_error(message));
  }

  TemporaryDirectory directory;
};

const std::string lora = "radio.profile=sx1262-lora";
const std::string gfsk = "radio.profile=sx1262-gfsk";

TEST_F(HardwareKeys, ProfileSetsTheRadioTheEffectsAndTheLimitsOfItsRegion) {
  const Scenario scenario = load_with({lora});
  EXPECT_EQ(scenario.radio.bitrate_bps, 21'875);
  EXPECT_EQ(scenario.radio.overhead_bytes, 16);
  EXPECT_EQ(get_airtime_us(scenario.radio, 255), 98'624);
  EXPECT_TRUE(scenario.channel.mid_frame_fades);
  EXPECT_DOUBLE_EQ(scenario.channel.range_m, 2500);
  EXPECT_EQ(scenario.budget.hourly_airtime, 1);
  EXPECT_EQ(load_with({gfsk}).budget.hourly_airtime, 0.1);
  EXPECT_EQ(load_with({gfsk, "radio.region=none"}).budget.hourly_airtime, 1);
  EXPECT_EQ(load_with({"radio.profile=narrowband-9600"}).terrain.frequency_mhz, 460);
}

TEST_F(HardwareKeys, Sx1262DrawsTheCurrentsOfItsDatasheet) {
  const Budget budget = load_with({lora}).budget;
  constexpr double oscillator_ma = 1.5;
  for (const auto& [power_dbm, expected_ma] : {std::pair(22, 118), {20, 84}, {17, 58}, {14, 45}}) {
    const double draw_mw =
        budget.transmit_mw + std::pow(10, power_dbm / 10.0) / budget.amplifier_efficiency;
    EXPECT_NEAR(draw_mw / 3.3 - oscillator_ma, expected_ma, 2.5) << "power_dbm=" << power_dbm;
  }
}

TEST_F(HardwareKeys, ExplicitKeysReplaceAProfileAlsoInAWrittenScenario) {
  for (const RadioProfile& profile : list_radio_profiles()) {
    const Scenario original =
        load_with({fmt::format("radio.profile={}", profile.name), "channel.bit_error_rate=0",
                   "channel.mid_frame_fades=false", "radio.sensitivity_dbm=-100"});
    const Scenario copy = load_scenario(write_scenario(original, directory.get_path() / "copy"));
    EXPECT_EQ(copy.radio_region, profile.region_name);
    EXPECT_EQ(copy.channel.bit_error_rate, 0);
    EXPECT_FALSE(copy.channel.mid_frame_fades);
    EXPECT_EQ(copy.channel.noise_rise_db, 4);
    EXPECT_EQ(copy.radio.sensitivity_dbm, -100);
    EXPECT_EQ(get_airtime_us(copy.radio, 100), get_airtime_us(profile.radio, 100));
  }
}

TEST_F(HardwareKeys, SettingThatBreaksARuleIsRefusedWithThatRule) {
  expect_error({gfsk, "radio.region=us-915"},
               "radio.bandwidth_hz: 118400 is below 500000, the limit of radio.region = "
               "\"us-915\": 47 CFR 15.247");
  expect_error({lora, "radio.region=eu-869"}, "500000 is above 250000");
  expect_error({lora, "radio.region=licensed"}, "one 12.5 kHz channel");
  expect_error({lora, "radio.region=eu-868"}, "radio.tx_power_dbm: 22 is above 14");
  EXPECT_EQ(load_with({lora, "radio.region=eu-868", "radio.tx_power_dbm=14"}).budget.hourly_airtime,
            0.01);
  expect_error({gfsk, "budget.hourly_airtime=0.11"}, "10% of an hour");
  expect_error({gfsk, "terrain.frequency_mhz=915"}, "terrain.frequency_mhz = 915: 915 is above");
  expect_error({lora, "repeater=[{latitude_deg=39.5, longitude_deg=-121, tx_power_dbm=31}]"},
               "repeater.tx_power_dbm = 31: 31 is above 30");
  expect_error({"radio.region=us-915"}, "radio.bandwidth_hz: radio.spreading_factor and");
}

TEST_F(HardwareKeys, WholeChannelMustBeInsideTheBand) {
  expect_error({lora, "terrain.frequency_mhz=902.2"}, "902.2 is below 902.25");
  expect_error({lora, "terrain.frequency_mhz=928"}, "radio.bandwidth_hz = 500000 must fit");
  const Scenario at_edge = load_with({lora, "terrain={frequency_mhz=927.75, generator={seed=1}}"});
  EXPECT_EQ(at_edge.terrain.frequency_mhz, 927.75);
  EXPECT_EQ(load_with({"radio.region=eu-869", "radio.bandwidth_hz=250000", "radio.tx_power_dbm=27"})
                .terrain.frequency_mhz,
            869.525);
}

TEST_F(HardwareKeys, ContradictoryModulationIsRefused) {
  expect_error({"radio.profile=sx1276"}, "expected one of none, sx1262-lora");
  expect_error({gfsk, "radio.bitrate_bps=20000"}, "\"sx1262-gfsk\" gives 38400; remove this key");
  expect_error({lora, "radio.spreading_factor=9"}, "gives 7; remove this key");
  expect_error({lora, "radio.overhead_bytes=7"}, "the LoRa modulation gives 16");
  expect_error({"radio.coding_rate=6"}, "applies only to LoRa");
  expect_error({"radio.spreading_factor=7"}, "need this key");
  expect_error({"radio.spreading_factor=6", "radio.bandwidth_hz=125000"}, "expected 7 to 12");
  expect_error({"radio.spreading_factor=12", "radio.bandwidth_hz=7800"}, "the minimum is 100");
  EXPECT_EQ(load_with({lora, "radio.preamble_symbols=16"}).radio.overhead_bytes, 21);
}

}  // namespace
}  // namespace ridgeline
