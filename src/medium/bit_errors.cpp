#include "medium/bit_errors.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace ridgeline {
namespace {

/// Above this `margin_ratio`, fewer than 1 in 10^12 frames have an error.
constexpr double max_margin_ratio = 10;

}  // namespace

BitErrorModel::BitErrorModel(const RadioParameters& radio, double bit_error_rate)
    : overhead_bytes_(radio.overhead_bytes),
      bits_per_symbol_(std::max<int>(radio.spreading_factor, 1)) {
  const int symbol_count = 1 << bits_per_symbol_;
  if (bits_per_symbol_ > 1) {
    // The largest noise power among the wrong symbols has this mean, and a variance of pi^2 / 6.
    double harmonic_number = 0;
    for (int index = 1; index < symbol_count; ++index) {
      harmonic_number += 1.0 / index;
    }
    const double squared_peak =
        std::sqrt(harmonic_number * harmonic_number - std::numbers::pi * std::numbers::pi / 12);
    noise_peak_ = std::sqrt(squared_peak);
    peak_deviation_ = std::sqrt(harmonic_number - squared_peak + 0.5);
  }
  const double symbol_error_rate = bit_error_rate * 2 * (symbol_count - 1) / symbol_count;
  constexpr int bisection_count = 60;
  for (int index = 0; index < bisection_count; ++index) {
    const double snr = sensitivity_snr_ + std::ldexp(1024, -index);
    sensitivity_snr_ = get_symbol_error_rate(snr) > symbol_error_rate ? snr : sensitivity_snr_;
  }
}

double BitErrorModel::get_symbol_error_rate(double symbol_snr) const {
  if (bits_per_symbol_ == 1) {
    return std::exp(-symbol_snr / 2) / 2;
  }
  return std::erfc((std::sqrt(symbol_snr) - noise_peak_) / peak_deviation_ / std::numbers::sqrt2) /
         2;
}

double BitErrorModel::get_frame_error_rate(double margin_ratio, std::size_t payload_bytes) const {
  if (margin_ratio > max_margin_ratio) {
    return 0;
  }
  const double symbol_count =
      8 * static_cast<double>(overhead_bytes_ + payload_bytes) / bits_per_symbol_;
  return -std::expm1(symbol_count *
                     std::log1p(-get_symbol_error_rate(margin_ratio * sensitivity_snr_)));
}

}  // namespace ridgeline
