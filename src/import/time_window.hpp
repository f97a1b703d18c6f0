#pragma once

#include <cmath>
#include <string>
#include <string_view>

#include "import/recording.hpp"

namespace ridgeline {

/// Inclusive bounds in Unix time.
struct TimeWindow {
  double since_s = -HUGE_VAL;
  double until_s = HUGE_VAL;
};

/// Parses the values of `--since` and `--until`: each empty, an ISO 8601 time, or a date, which
/// includes that whole day in UTC. Throws `InputError`.
TimeWindow parse_time_window(std::string_view since, std::string_view until);

/// Drops the points outside `window`, which may leave none, and returns their number. A point
/// without a time goes with the previous point that has one, or else with the first.
std::size_t crop_recording(Recording& recording, const TimeWindow& window);

/// Names the options that select either side of a repaired recording's longest gap. Returns an
/// empty string if no gap exceeds an hour.
std::string suggest_time_window(const Recording& recording);

}  // namespace ridgeline
