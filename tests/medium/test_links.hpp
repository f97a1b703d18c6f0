#pragma once

#include <cmath>
#include <vector>

#include "medium/frame.hpp"
#include "medium/test_scenario.hpp"

namespace ridgeline {

/// Returns the distance at which a frame at full power has `margin_db` on the default channel.
inline double get_distance_m(double margin_db) { return 2500 * std::pow(10, -margin_db / 35); }

/// Radio 0 receives. Radio `i + 1` reaches it with `margins_db[i]`.
inline Scenario make_scenario(const std::vector<double>& margins_db) {
  std::vector<Vector2> positions_m(1);
  for (const double margin_db : margins_db) {
    positions_m.push_back({get_distance_m(margin_db), 0});
  }
  return make_static_scenario(positions_m);
}

inline Frame make_frame(RadioId sender, TrueTimeUs start_us, TrueTimeUs end_us,
                        double power_dbm = 30) {
  return {sender, start_us, end_us, power_dbm, std::vector<std::uint8_t>(8)};
}

}  // namespace ridgeline
