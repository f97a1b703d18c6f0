#pragma once

#include <algorithm>
#include <cmath>

namespace ridgeline::core {

/// Returns a turn from 1 to `last_turn` for a `quantile` in `(0, 1)`. Early turns are exponentially
/// rarer, so that usually one radio has the earliest, among two or among `neighbor_count`.
inline int select_contention_turn(float quantile, int neighbor_count, int last_turn) {
  constexpr int unknown_contender_count = 4;
  const auto contender_count = static_cast<float>(unknown_contender_count + neighbor_count);
  const float lead =
      -std::log(quantile) / std::log(contender_count) * static_cast<float>(last_turn - 1);
  return static_cast<int>(std::max(1.0F, static_cast<float>(last_turn) - std::floor(lead)));
}

}  // namespace ridgeline::core
