#pragma once

#include <cstddef>

#include "protocol/provisioning.hpp"

namespace ridgeline {

/// The errors of a noncoherent receiver in white noise, for binary FSK or for LoRa. The curve of
/// the modulation is shifted so that it has `bit_error_rate` at the sensitivity.
class BitErrorModel {
 public:
  /// `bit_error_rate` must be positive, and at most 0.01.
  BitErrorModel(const RadioParameters& radio, double bit_error_rate);

  /// Returns the probability of any error in a frame. `margin_ratio` is its ratio of signal to
  /// noise and interference, relative to that at the sensitivity.
  [[nodiscard]] double get_frame_error_rate(double margin_ratio, std::size_t payload_bytes) const;

 private:
  /// `symbol_snr` is the energy of a symbol over the noise density.
  [[nodiscard]] double get_symbol_error_rate(double symbol_snr) const;

  std::size_t overhead_bytes_;
  int bits_per_symbol_;
  /// For LoRa: the mean of the largest amplitude among the wrong symbols, and the standard
  /// deviation of its difference from the right symbol's. The unit is the noise amplitude.
  double noise_peak_ = 0;
  double peak_deviation_ = 0;
  double sensitivity_snr_ = 0;
};

}  // namespace ridgeline
