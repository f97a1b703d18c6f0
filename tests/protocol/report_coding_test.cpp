// The predictor, the reporter's decisions and the lattice, without a channel.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <array>

#include "protocol/generators.hpp"
#include "protocol/harness/test_mesh.hpp"
#include "protocol/tracking/reporter.hpp"

namespace ridgeline::core {
namespace {

using harness::draw_flag;
using harness::draw_integer;

constexpr int round_s = 15;
constexpr double error_bound_m = 9.95;

/// One radio's chain of reports.
class Sender {
 public:
  explicit Sender(std::uint32_t radio_count = 400)
      : context(harness::make_provisioning(radio_count), make_settings(radio_count), platform_) {}

  /// Reports a sample one round after the last one.
  Step report(Position position, MotionClass motion = foot_motion, Velocity velocity = {}) {
    time_s_ += round_s;
    const Observation sample{time_s_, position, accuracy_cm, motion, velocity};
    const Attributes attributes{.slack_level = slack_level,
                                .gnss_level = context.model.find_gnss_level(accuracy_cm).value()};
    if (!can_step(context, track, time_s_)) {
      track = {time_s_, time_s_, find_nearest_cell(position), {}, motion, true, 0, attributes};
      return {};
    }
    const Step step = make_step(context, track, sample, attributes);
    track = context.model.apply_step(track, step);
    return step;
  }

  [[nodiscard]] Position predict(int age_s) const {
    return predict_position(context.model.get_fix(track), track.confirmed_time_s + age_s);
  }

 private:
  static Settings make_settings(std::uint32_t radio_count) {
    const auto overrides = std::to_array<SettingValue>(
        {{"cycle_s", 5}, {"shard_count", 3}, {"error_bound_m", error_bound_m}});
    return resolve_settings(harness::make_provisioning(radio_count), overrides);
  }

  harness::MemoryPlatform platform_{1};
  IncidentTimeS time_s_ = 0;

 public:
  Context context;
  Track track;
  std::uint8_t slack_level = 0;
  std::uint32_t accuracy_cm = 500;
};

int get_displacement_cm(std::int16_t speed_cmps, std::uint16_t period_s, int elapsed_s) {
  return predict_position({100, {}, {speed_cmps, 0}, period_s}, 100 + elapsed_s).east_cm;
}

TEST(PredictorTest, WithoutAPeriodVelocityIsConstantUpToTheHorizon) {
  EXPECT_EQ(get_displacement_cm(1500, 0, -5), 0);
  EXPECT_EQ(get_displacement_cm(1500, 0, 7), 10'500);
  EXPECT_EQ(get_displacement_cm(1500, 0, 1000), 90'000);
}

TEST(PredictorTest, SlowEstimateMovesInTheLastThirdOfEachPeriod) {
  EXPECT_EQ(get_displacement_cm(100, round_s, 10), 0);
  EXPECT_EQ(get_displacement_cm(100, round_s, 12), 600);
  EXPECT_EQ(get_displacement_cm(100, round_s, 15), 1500);
  EXPECT_EQ(get_displacement_cm(100, round_s, 25), 1500);
  EXPECT_EQ(get_displacement_cm(-100, round_s, 30), -3000);
}

TEST(PredictorTest, FastEstimateStopsAtItsLeadAndResumesAtItsLag) {
  EXPECT_EQ(get_displacement_cm(1000, round_s, 5), 5000);
  EXPECT_EQ(get_displacement_cm(1000, round_s, 8), 7500);
  EXPECT_EQ(get_displacement_cm(1000, round_s, 17), 7500);
  EXPECT_EQ(get_displacement_cm(1000, round_s, 20), 10'500);
}

RC_GTEST_PROP(ReporterTest, SlackCoversTheSampleAndOnlyADeltaChangesTheFix, ()) {
  Sender sender;
  Position position;
  for (int round = 0; round < 30; ++round) {
    const int limit_cm = *rc::gen::element(0, 600, 3000, 50'000);
    position.east_cm += draw_integer(-limit_cm, limit_cm);
    position.north_cm += draw_integer(-limit_cm, limit_cm);
    sender.accuracy_cm = draw_flag(5) ? draw_integer(1, 5000) : 500;
    sender.slack_level = draw_flag(5) ? draw_integer(0, slack_level_count - 1) : 0;
    const MotionClass motion = draw_flag() ? foot_motion : draw_integer(0, airborne_motion);
    const TrackModel& model = sender.context.model;
    const Fix previous_fix = model.get_fix(sender.track);
    const Step step =
        sender.report(position, motion, {draw_flag() ? std::int16_t{900} : std::int16_t{}, -300});

    RC_ASSERT(get_distance_cm(sender.predict(0), position) + sender.accuracy_cm <=
              model.get_slack_cm(sender.track));
    RC_ASSERT(sender.track.motion == motion);
    RC_ASSERT(round == 0 || step.is_delta == (model.get_fix(sender.track) != previous_fix));
  }
}

TEST(ReporterTest, NewFixHasLessSlackThanAConfirmation) {
  Sender sender;
  sender.report({0, 0});
  EXPECT_FALSE(sender.report({995, 0}).is_delta);
  EXPECT_EQ(sender.context.model.get_slack_cm(sender.track), 500U + 995);
  EXPECT_TRUE(sender.report({996, 0}).is_delta);
  EXPECT_EQ(sender.context.model.get_slack_cm(sender.track), 500U + max_rounding_cm);
}

TEST(ReporterTest, WideGnssBoundDoesNotMultiplyThePredictionBound) {
  Sender sender;
  sender.accuracy_cm = 4500;
  sender.report({0, 0});
  // The level's bound is 6 times the 8.99 m of a fix, minus the rounding.
  constexpr std::uint32_t gnss_bound_cm = 4995;
  EXPECT_FALSE(sender.report({995, 0}).is_delta);
  EXPECT_EQ(sender.context.model.get_slack_cm(sender.track), gnss_bound_cm + 995);
  EXPECT_TRUE(sender.report({996, 0}).is_delta);
  EXPECT_EQ(sender.context.model.get_slack_cm(sender.track), gnss_bound_cm + max_rounding_cm);
}

TEST(ReporterTest, SteadyWalkIsConfirmed) {
  Sender sender;
  sender.report({0, 0});
  EXPECT_TRUE(sender.report({2070, 0}).is_delta);
  EXPECT_FALSE(sender.report({4140, 0}).is_delta);
}

TEST(ReporterTest, ParkedVehicleSendsTheEmptyStepUntilItIsLeft) {
  constexpr MotionClass parked_motion = foot_motion + 1;
  Sender sender;
  sender.report({0, 0});
  EXPECT_EQ(sender.report({0, 0}, parked_motion).motion, parked_motion);
  EXPECT_EQ(sender.report({0, 0}, parked_motion), Step{});
  EXPECT_EQ(sender.track.motion, parked_motion);
  EXPECT_TRUE(sender.report({0, 0}).is_delta);
  EXPECT_EQ(sender.track.motion, foot_motion);
}

TEST(ReporterTest, EstimateFollowsTheHeadingAfterATurn) {
  Sender sender;
  const MotionClass motion = sender.context.model.get_aboard_class(1300);
  sender.report({0, 0}, motion, {1300, 0});
  EXPECT_EQ(sender.report({20'010, 0}, motion, {0, -1300}).turn, turn_count * 3 / 4);
  EXPECT_NEAR(sender.predict(5).east_cm, 20'010, 200);
  EXPECT_NEAR(sender.predict(5).north_cm, -0.8 * 1200 * 5, 200);
}

TEST(LatticeTest, NoPointOfACellIsRoundedByMoreThan4Meters) {
  for (const std::int32_t origin_cm : {-max_coordinate_cm, -350, max_coordinate_cm - 1200}) {
    for (std::int32_t north_cm = origin_cm; north_cm <= origin_cm + 1200; ++north_cm) {
      for (std::int32_t east_cm = origin_cm; east_cm <= origin_cm + 700; ++east_cm) {
        const Position position{east_cm, north_cm};
        ASSERT_LE(get_distance_cm(position, get_cell_center(find_nearest_cell(position))), 400U)
            << "east_cm=" << east_cm << " north_cm=" << north_cm;
      }
    }
  }
}

}  // namespace
}  // namespace ridgeline::core
