#include "medium/bit_errors.hpp"

#include <gtest/gtest.h>

#include <cmath>

#include "scenario/radio_profile.hpp"

namespace ridgeline {
namespace {

TEST(BitErrors, FskFollowsTheNoncoherentCurveThroughTheSensitivity) {
  const BitErrorModel model({}, 0.001);
  EXPECT_NEAR(model.get_frame_error_rate(1, 5), 1 - std::pow(0.999, 96), 1e-9);
  EXPECT_NEAR(model.get_frame_error_rate(1, 255), 0.877, 0.001);
  // A BER of 0.1% needs an Eb/N0 of 10.94 dB, and 10^-5 needs 13.35 dB.
  const double margin_ratio = std::pow(10, (13.353 - 10.944) / 10);
  EXPECT_NEAR(model.get_frame_error_rate(margin_ratio, 255), 1 - std::pow(1 - 1e-5, 2096), 2e-4);
  EXPECT_EQ(model.get_frame_error_rate(100, 255), 0);
}

TEST(BitErrors, Sx1262LosesOnePercentOfItsReferenceFramesAtTheLoraSensitivity) {
  const Scenario scenario = make_default_scenario("sx1262-lora", "");
  const BitErrorModel model(scenario.radio, scenario.channel.bit_error_rate);
  EXPECT_NEAR(model.get_frame_error_rate(1, 64 + 2), 0.01, 0.0002);
}

/// Integrates the error rate of noncoherent orthogonal signals over the Rice distribution.
double integrate_symbol_error_rate(double symbol_snr, int symbol_count) {
  constexpr double step = 0.02;
  double error_rate = 0;
  for (int index = 1; index < 500; ++index) {
    const double amplitude = index * step;
    const double density = 2 * amplitude * std::exp(-amplitude * amplitude - symbol_snr) *
                           std::cyl_bessel_i(0, 2 * amplitude * std::sqrt(symbol_snr));
    error_rate +=
        density * step * (1 - std::pow(1 - std::exp(-amplitude * amplitude), symbol_count - 1));
  }
  return error_rate;
}

TEST(BitErrors, LoraIsWithinAFifthOfADecibelOfTheExactIntegral) {
  for (const std::uint8_t spreading_factor : {7, 12}) {
    const int symbol_count = 1 << spreading_factor;
    const double sensitivity_snr = spreading_factor == 7 ? 21.0 : 28.0;
    const auto get_expected_rate = [&](double margin_db) {
      const double snr = sensitivity_snr * std::pow(10, margin_db / 10);
      return 1 - std::pow(1 - integrate_symbol_error_rate(snr, symbol_count),
                          8.0 * 271 / spreading_factor);
    };
    const BitErrorModel model({.overhead_bytes = 16, .spreading_factor = spreading_factor},
                              integrate_symbol_error_rate(sensitivity_snr, symbol_count) / 2);
    for (const double margin_db : {0.0, 0.5, 1.0, 2.0}) {
      const double rate = model.get_frame_error_rate(std::pow(10, margin_db / 10), 255);
      EXPECT_LT(rate, get_expected_rate(margin_db - 0.2)) << "margin_db=" << margin_db;
      EXPECT_GT(rate, get_expected_rate(margin_db + 0.2)) << "margin_db=" << margin_db;
    }
  }
}

}  // namespace
}  // namespace ridgeline
