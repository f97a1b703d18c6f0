#include "protocol/tracking/reporter.hpp"

#include <algorithm>

#include "protocol/core.hpp"

namespace ridgeline::core {
namespace {

/// Returns the turn that aligns `movement` best with `velocity`.
std::uint8_t select_turn(Cell movement, Velocity velocity) {
  // At this length, rounding to the lattice does not favor a direction.
  const Cell reference =
      scale_cell(movement, 4096, std::max<std::uint32_t>(1U, get_ring(movement)));
  std::uint8_t best_turn = 0;
  std::int64_t best_product = 0;
  for (std::uint8_t turn = 0; turn < turn_count; ++turn) {
    const Position direction = get_cell_center(rotate_cell(reference, turn));
    const std::int64_t product = std::int64_t{direction.east_cm} * velocity.east_cmps +
                                 std::int64_t{direction.north_cm} * velocity.north_cmps;
    if (product > best_product) {
      best_turn = turn;
      best_product = product;
    }
  }
  return best_turn;
}

}  // namespace

bool can_confirm(const Context& context, const Track& track, const Observation& sample,
                 std::uint8_t slack_level) {
  const TrackModel& model = context.model;
  const Fix fix = model.get_fix(track);
  // The slack level and the lag select how the estimate is predicted, which only a new fix may
  // change.
  Track confirmed = track;
  confirmed.attributes.slack_level = slack_level;
  confirmed.sample_lag_s = sample.lag_s;
  const bool has_alighted = sample.motion == foot_motion && track.motion != foot_motion;
  if (context.settings.suppression == 0 || has_alighted || model.get_fix(confirmed) != fix) {
    return false;
  }
  return get_distance_cm(predict_position(fix, sample.get_sample_time_s()), sample.position) <=
         model.get_prediction_bound_cm(slack_level);
}

bool is_keyframe_due(const Context& context, IncidentTimeS time_s) {
  const auto period = static_cast<int>(context.settings.keyframe_rounds);
  const int round = time_s / context.schedule.get_round_s();
  return period > 0 && (round + context.get_own_id()) % period == 0;
}

bool can_step(const Context& context, const Track& track, IncidentTimeS time_s) {
  return track.confirmed_time_s != no_time &&
         track.confirmed_time_s + context.schedule.get_round_s() == time_s;
}

Step make_step(const Context& context, const Track& base, const Observation& sample,
               const Attributes& attributes) {
  Step step{.motion = sample.motion};
  step.is_delta = !can_confirm(context, base, sample, attributes.slack_level);
  if (step.is_delta) {
    const Cell cell = find_nearest_cell(sample.position);
    step.sample_lag_s = sample.lag_s;
    step.residual = cell - context.model.get_expected_cell(base);
    step.turn = has_known_speed(step.motion) ? select_turn(cell - base.cell, sample.velocity) : 0;
  } else if (step.motion == base.motion) {
    step.motion = foot_motion;
  }
  if (attributes != base.attributes || step.sample_lag_s > 0) {
    step.has_attributes = true;
    step.attributes = attributes;
  }
  return step;
}

}  // namespace ridgeline::core
