#pragma once

#include <string_view>
#include <vector>

#include "scenario/scenario.hpp"

namespace ridgeline {

struct OracleCost {
  std::string_view purpose;
  double bytes_per_radio_minute = 0;
};

/// Returns the cost of delivering every report when all links, and what every radio holds, are
/// known for free. The oracle uses the protocol's reports and entropy code and the simulator's
/// links, and cannot foresee a loss. It sends one frame at a time with no control traffic, and
/// ignores faults and `radio.max_payload_bytes`. It is greedy, so its cost is a reference and not a
/// lower bound.
std::vector<OracleCost> measure_oracle_costs(const Scenario& scenario);

}  // namespace ridgeline
