#pragma once

#include <cstdint>

namespace ridgeline {

/// Independent random streams of one scenario seed.
enum class RandomStream : std::uint8_t {
  shadowing,
  link_loss,
  corruption,
  gnss_position,
  gnss_measurement,
  clock_drift,
  storage,
  fault_selection,
  node,
  incident_key,
  movement,
  fault_search,
  rssi_bias,
  rssi_noise,
  terrain,
  bit_errors,
  carrier_miss,
  radio_deviation,
  foreign_traffic,
  person
};

/// The SplitMix64 finalizer: a bijection with full avalanche.
constexpr std::uint64_t mix_bits(std::uint64_t bits) {
  bits = (bits ^ (bits >> 30U)) * 0xbf58476d1ce4e5b9U;
  bits = (bits ^ (bits >> 27U)) * 0x94d049bb133111ebU;
  return bits ^ (bits >> 31U);
}

/// Splittable SplitMix64 generator. A model derives one generator per link, radio or instant with
/// `derive`, so that a draw depends on what it describes and never on the order of queries.
/// Only integer and correctly rounded operations define the uniform draws, unlike in `<random>`,
/// whose distributions differ between standard libraries.
class RandomGenerator {
 public:
  constexpr RandomGenerator(std::uint64_t seed, RandomStream stream)
      : state_(mix_bits(mix_bits(seed + increment) + static_cast<std::uint64_t>(stream))) {}

  /// Returns an independent generator for `key`.
  template <typename Integer>
  [[nodiscard]] constexpr RandomGenerator derive(Integer key) const {
    RandomGenerator child = *this;
    child.state_ = mix_bits(state_ ^ (static_cast<std::uint64_t>(key) * key_multiplier));
    return child;
  }

  constexpr std::uint64_t draw_bits() {
    state_ += increment;
    return mix_bits(state_);
  }
  /// Uniform in [0, 1).
  constexpr double draw_uniform() { return static_cast<double>(draw_bits() >> 11U) * 0x1p-53; }
  /// Uniform in [-bound, bound).
  constexpr double draw_symmetric(double bound) { return bound * (2 * draw_uniform() - 1); }
  /// Uniform in [0, count).
  constexpr std::uint32_t draw_index(std::uint32_t count) {
    return static_cast<std::uint32_t>(((draw_bits() >> 32U) * count) >> 32U);
  }

 private:
  static constexpr std::uint64_t increment = 0x9e3779b97f4a7c15U;
  static constexpr std::uint64_t key_multiplier = 0xd1b54a32d192ed03U;

  std::uint64_t state_;
};

}  // namespace ridgeline
