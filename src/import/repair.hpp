#pragma once

#include "import/recording.hpp"
#include "import/time_window.hpp"
#include "protocol/provisioning.hpp"

namespace ridgeline {

/// Gives each point a time, makes the times strictly increasing and drops position outliers.
/// Requires at least one point, and leaves at least one. `window` selects the clock after a step.
void repair_recording(Recording& recording, const TimeWindow& window, const MotionLimits& limits);

}  // namespace ridgeline
