#pragma once

#include <algorithm>
#include <cmath>
#include <numbers>

namespace ridgeline {

/// Saturates at 300 dB, which keeps every sum of the results finite.
inline float to_power_ratio(float gain_db) {
  return std::exp(std::min(gain_db, 300.0F) * (std::numbers::ln10_v<float> / 10));
}

}  // namespace ridgeline
