#pragma once

#include "import/recording.hpp"

namespace ridgeline {

/// Removes each lasting backward step of the logger's clock, such as the end of daylight saving
/// time, by shifting times. The longest part between steps keeps its times.
void remove_clock_steps(Recording& recording);

}  // namespace ridgeline
