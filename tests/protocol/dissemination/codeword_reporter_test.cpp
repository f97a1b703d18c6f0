#include "protocol/tracking/codeword_reporter.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "protocol/generators.hpp"
#include "protocol/harness/test_mesh.hpp"

namespace ridgeline::core {
namespace {

using harness::draw_flag;
using harness::draw_integer;

/// One radio that reports once per round, and the track that its codewords lead to.
struct Reporter {
  explicit Reporter(std::uint32_t radio_count = 400)
      : provisioning(harness::make_provisioning(radio_count)) {
    sample.time_s = 0;
    sample.accuracy_cm = context.model.get_accuracy_cm(0);
  }

  /// Reports `sample` one round later, and returns the codeword.
  Codeword send_report() {
    sample.time_s += context.schedule.get_round_s();
    const Codeword codeword =
        make_own_codeword(context, code, track, sample, policy, has_emergency).value();
    track = code.is_keyframe(codeword)
                ? code.decode_keyframe(codeword, sample.time_s).value()
                : context.model.apply_step(track, code.decode_step(codeword, track).value());
    return codeword;
  }

  Provisioning provisioning;
  harness::MemoryPlatform platform{1};
  Context context{provisioning, resolve_settings(provisioning, {}), platform};
  ReportCode code{context.settings};
  Track track;
  Observation sample;
  ReportPolicy policy;
  bool has_emergency = false;
};

RC_GTEST_PROP(CodewordReporterTest, EachTrackCoversItsSample, ()) {
  Reporter reporter(draw_flag() ? 400 : 2000);
  const TrackModel& model = reporter.context.model;
  Observation& sample = reporter.sample;
  for (int round = 0; round < 100; ++round) {
    const int limit_cm = 1 << draw_integer(6, draw_flag(8) ? 20 : 14);
    sample.position.east_cm += draw_integer(-limit_cm, limit_cm);
    sample.position.north_cm += draw_integer(-limit_cm, limit_cm);
    sample.velocity = {static_cast<std::int16_t>(draw_integer(-2000, 2000)), 500};
    if (draw_flag(4)) {
      sample.motion = static_cast<MotionClass>(draw_flag() ? 0 : draw_integer(1, airborne_motion));
    }
    if (draw_flag(8)) {
      sample.accuracy_cm = static_cast<std::uint32_t>(draw_integer(1, 3000));
    }
    if (draw_flag(8)) {
      reporter.policy.foot_slack_level = static_cast<std::uint8_t>(2 * draw_integer(0, 3));
      reporter.policy.aboard_slack_level = static_cast<std::uint8_t>(2 * draw_integer(0, 7));
    }
    reporter.policy.is_keyframe_required = draw_flag(20);
    reporter.has_emergency = reporter.has_emergency != draw_flag(20);

    const Codeword codeword = reporter.send_report();
    const Track& track = reporter.track;
    RC_ASSERT(reporter.code.is_keyframe(codeword) || !reporter.policy.is_keyframe_required);
    RC_ASSERT(track.confirmed_time_s == sample.time_s);
    RC_ASSERT(track.attributes.has_emergency == reporter.has_emergency);
    RC_ASSERT(track.motion >= sample.motion);
    RC_ASSERT((track.motion == foot_motion) == (sample.motion == foot_motion));
    const Position estimate = predict_position(model.get_fix(track), sample.time_s);
    RC_ASSERT(get_distance_cm(estimate, sample.position) + sample.accuracy_cm <=
              model.get_slack_cm(track));
  }
}

TEST(CodewordReporterTest, AKeyframeStartsTheChainAndFollowsAMissedRound) {
  Reporter reporter;
  EXPECT_TRUE(reporter.code.is_keyframe(reporter.send_report()));
  EXPECT_EQ(reporter.send_report(), 0U);
  reporter.sample.time_s += reporter.context.schedule.get_round_s();
  EXPECT_TRUE(reporter.code.is_keyframe(reporter.send_report()));
}

TEST(CodewordReporterTest, AttributeChangesNeedNoKeyframe) {
  Reporter reporter;
  reporter.send_report();
  reporter.sample.accuracy_cm = reporter.context.model.get_accuracy_cm(3);
  reporter.sample.position.east_cm += 2000;
  EXPECT_FALSE(reporter.code.is_keyframe(reporter.send_report()));
  EXPECT_EQ(reporter.track.attributes.gnss_level, 3);
  reporter.has_emergency = true;
  EXPECT_FALSE(reporter.code.is_keyframe(reporter.send_report()));
  EXPECT_TRUE(reporter.track.attributes.has_emergency);
}

TEST(CodewordReporterTest, TheSlackLevelFollowsItsTargetWithHysteresis) {
  Reporter reporter;
  reporter.send_report();
  const auto report_level = [&](float target_level) {
    reporter.policy.foot_slack_level = target_level;
    reporter.send_report();
    return int{reporter.track.attributes.slack_level};
  };
  EXPECT_EQ(report_level(6), 0);
  reporter.sample.position.east_cm += 2000;
  EXPECT_EQ(report_level(6), 6);
  EXPECT_EQ(report_level(5.2F), 6);
  EXPECT_EQ(report_level(2), 2);
  EXPECT_EQ(report_level(0), 0);
}

TEST(CodewordReporterTest, AParkedVehicleLeavesTheSlackLevelAboard) {
  Reporter reporter;
  reporter.policy.aboard_slack_level = 8;
  reporter.sample.motion = foot_motion + 1;
  reporter.send_report();
  reporter.sample.position.east_cm += 20'000;
  reporter.sample.slow_count = 30;
  reporter.send_report();
  EXPECT_EQ(reporter.track.attributes.slack_level, 8);
  reporter.sample.slow_count = 150;
  reporter.send_report();
  EXPECT_EQ(reporter.track.attributes.slack_level, 0);
}

TEST(CodewordReporterTest, ASampleBeyondAllGnssLevelsHasNoCodeword) {
  Reporter reporter;
  reporter.sample.accuracy_cm = reporter.context.model.get_accuracy_cm(gnss_level_count - 1) + 1;
  EXPECT_EQ(make_own_codeword(reporter.context, reporter.code, {}, reporter.sample, {}, false),
            std::nullopt);
}

}  // namespace
}  // namespace ridgeline::core
