#pragma once

#include "import/recording.hpp"
#include "protocol/provisioning.hpp"

namespace ridgeline {

/// Gives each point a time, makes the times strictly increasing and drops position outliers.
/// Requires at least one point, and leaves at least one.
void repair_recording(Recording& recording, const MotionLimits& limits);

}  // namespace ridgeline
