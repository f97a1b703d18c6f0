#pragma once

#include "import/recording.hpp"
#include "import/time_window.hpp"

namespace ridgeline {

/// Removes backward steps of the logger's clock by shifting times. If a forward step cancels one,
/// the points between the two are shifted. Otherwise, if sorting by time would make the carrier
/// jump, the longest part that has a point in `window` keeps its times. No recording proves either
/// choice, so `changes` names each step and each shift.
void remove_clock_steps(Recording& recording, const TimeWindow& window);

}  // namespace ridgeline
