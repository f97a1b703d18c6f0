#include "protocol/tracking/track_conversion.hpp"

#include "protocol/tracking/predictor.hpp"

namespace ridgeline::core {

Track convert_track(const TrackModel& source, const TrackModel& target, const Track& track) {
  const Fix source_fix = source.get_fix(track);
  const Position source_position = extrapolate_fix(source_fix, track.confirmed_time_s);
  Track result = track;
  if (target.get_fix(track).velocity != source_fix.velocity) {
    result.drift = {};
  }
  const auto covers_source = [&] {
    const Position position = extrapolate_fix(target.get_fix(result), track.confirmed_time_s);
    return target.get_slack_cm(result) >=
           source.get_slack_cm(track) + get_distance_cm(position, source_position);
  };
  while (!covers_source()) {
    if (result.attributes.slack_level + 1 < slack_level_count) {
      ++result.attributes.slack_level;
    } else if (result.attributes.gnss_level + 1 < gnss_level_count) {
      ++result.attributes.gnss_level;
    } else {
      // No level covers the confirmation. The fix still holds, but its motion class is unknown.
      result.confirmed_time_s = result.fix_time_s;
      result.motion = airborne_motion;
      break;
    }
  }
  return result;
}

}  // namespace ridgeline::core
