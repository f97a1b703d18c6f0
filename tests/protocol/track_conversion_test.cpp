#include "protocol/tracking/track_conversion.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "protocol/generators.hpp"

namespace ridgeline::core {
namespace {

using harness::draw_integer;

TrackModel make_model(double round_s, double error_bound_m) {
  Settings settings;
  settings.cycle_s = round_s;
  settings.shard_count = 1;
  settings.error_bound_m = error_bound_m;
  return {Provisioning{}, settings};
}

RC_GTEST_PROP(TrackConversionTest, ConfirmedCircleContainsTheOriginalOne, ()) {
  const TrackModel source = make_model(draw_integer(15, 80), draw_integer(10, 40));
  const TrackModel target = make_model(draw_integer(15, 80), draw_integer(10, 40));
  Track track{100, draw_integer(100, 200), {7, 9}};
  track.drift = find_nearest_cell({draw_integer(-30'000, 30'000), draw_integer(-3000, 3000)});
  track.attributes.slack_level = draw_integer(0, 9);
  track.attributes.gnss_level = draw_integer(0, 9);
  RC_ASSERT(convert_track(source, source, track) == track);

  const Track result = convert_track(source, target, track);
  RC_ASSERT(result.cell == track.cell);
  RC_ASSERT(result.fix_time_s == track.fix_time_s);
  RC_ASSERT(result.confirmed_time_s == track.confirmed_time_s);
  const std::uint32_t offset_cm =
      get_distance_cm(predict_position(source.get_fix(track), track.confirmed_time_s),
                      predict_position(target.get_fix(result), track.confirmed_time_s));
  RC_ASSERT(target.get_slack_cm(result) >= source.get_slack_cm(track) + offset_cm);
}

TEST(TrackConversionTest, ConfirmationBeyondEveryLevelFallsBackToTheFix) {
  Track track{100, 200, {7, 9}};
  track.attributes.slack_level = slack_level_count - 1;
  const Track result = convert_track(make_model(15, 40), make_model(15, 10), track);
  EXPECT_EQ(result.cell, track.cell);
  EXPECT_EQ(result.confirmed_time_s, track.fix_time_s);
  EXPECT_EQ(result.motion, airborne_motion);
}

}  // namespace
}  // namespace ridgeline::core
