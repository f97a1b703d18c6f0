#pragma once

#include "protocol/tracking/track.hpp"

namespace ridgeline::core {

/// Returns a track with the same fix position and time, which claims no more under `target` than
/// `track` does under `source`. It is not a valid base for the subject's steps.
Track convert_track(const TrackModel& source, const TrackModel& target, const Track& track);

}  // namespace ridgeline::core
