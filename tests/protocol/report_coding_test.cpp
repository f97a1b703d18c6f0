// The predictor, the reporter's decisions and the entropy code of reports, without a channel.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <array>
#include <vector>

#include "protocol/generators.hpp"
#include "protocol/harness/test_mesh.hpp"
#include "protocol/tracking/reporter.hpp"
#include "protocol/wire/report_model.hpp"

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
    input.observation = {time_s_, position, accuracy_cm, motion, velocity};
    const OwnReport result = make_report(context, track, input).value();
    track = result.anchor ? *result.anchor : context.model.apply_step(track, result.step);
    return result.step;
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
  ReportInput input;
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
    sender.input.load_level = draw_flag(5) ? draw_integer(0, 255) : 0;
    const MotionClass motion = draw_flag() ? foot_motion : draw_integer(0, airborne_motion);
    const TrackModel& model = sender.context.model;
    const Fix previous_fix = model.get_fix(sender.track);
    const Step step =
        sender.report(position, motion, {draw_flag() ? std::int16_t{900} : std::int16_t{}, -300});

    RC_ASSERT(get_distance_cm(sender.predict(0), position) + sender.accuracy_cm <=
              model.get_slack_cm(sender.track));
    RC_ASSERT(sender.track.motion >= motion);
    RC_ASSERT(sender.track.motion == motion || sender.input.load_level > 0);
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

TEST(LoadLevelTest, RisesWithTheNumberOfRadiosAboard) {
  const Sender sender;
  EXPECT_EQ(get_load_level(sender.context, 0, 0), 0);
  EXPECT_EQ(get_load_level(sender.context, 220, 400), 0);
  EXPECT_EQ(get_load_level(sender.context, 280, 400), 1);
  EXPECT_EQ(get_load_level(sender.context, 400, 400), 2);
  EXPECT_EQ(get_load_level(Sender(100).context, 100, 100), 0);
}

TEST(LoadLevelTest, WidensOnlyTheBoundOfARadioAboard) {
  Sender sender;
  sender.input.load_level = 2;
  sender.report({0, 0});
  EXPECT_TRUE(sender.report({1100, 0}).is_delta);
  sender.report({1100, 0}, foot_motion + 1);
  EXPECT_EQ(sender.report({15'000, 0}, foot_motion + 4), Step{});
}

/// Returns the size of a message with `steps`, which must decode to the same steps.
std::size_t check_round_trip(const std::vector<Step>& steps, double bound_m = error_bound_m) {
  std::array<std::uint8_t, 4096> buffer{};
  RangeEncoder encoder(buffer);
  ReportModel model = ReportModel::for_digest(bound_m);
  for (Step step : steps) {
    model.code_step(encoder, step);
  }
  const std::size_t size = encoder.finish();
  RangeDecoder decoder({buffer.data(), size});
  model = ReportModel::for_digest(bound_m);
  std::vector<Step> decoded(steps.size());
  for (Step& step : decoded) {
    model.code_step(decoder, step);
  }
  EXPECT_TRUE(decoder.is_valid());
  EXPECT_EQ(decoded, steps);
  return size;
}

Step make_delta(Cell residual, MotionClass motion, int turn) {
  Step step;
  step.is_delta = true;
  step.residual = residual;
  step.motion = motion;
  step.turn = has_known_speed(motion) ? turn : 0;
  return step;
}

RC_GTEST_PROP(ReportModelTest, NearbyDeltasRoundTripAtAnyErrorBound, ()) {
  // The widest spread makes more clusters than the model holds.
  const int spread = *rc::gen::element(2, 10, 100);
  std::vector<Step> steps(draw_integer(0, 200));
  for (Step& step : steps) {
    step = make_delta(make_cell(draw_integer(-spread, spread), draw_integer(-spread, spread)),
                      draw_flag() ? 4 : draw_integer(0, airborne_motion),
                      draw_flag() ? 0 : draw_integer(0, turn_count - 1));
  }
  check_round_trip(steps, draw_integer(4, 200));
}

TEST(ReportModelTest, CrewInOneVehicleCostsLittleMoreThanOneRadio) {
  const Step step = make_delta({30, -12}, 5, 2);
  EXPECT_LT(check_round_trip(std::vector(20, step)), 4 * check_round_trip({step}));
}

}  // namespace
}  // namespace ridgeline::core
