#pragma once

#include "import/recording.hpp"

namespace ridgeline {

/// Unsets the times that the recording's other points contradict. Leaves at least one time, if
/// there is any.
void clear_time_outliers(Recording& recording);

}  // namespace ridgeline
