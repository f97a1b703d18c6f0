#pragma once

#include "scenario/random.hpp"
#include "scenario/scenario.hpp"

namespace ridgeline {

/// Draws the command posts, their orders until `end_s`, and faults that closely follow those.
void append_orders(RandomGenerator random, IncidentTimeS end_s, Scenario& scenario);

}  // namespace ridgeline
