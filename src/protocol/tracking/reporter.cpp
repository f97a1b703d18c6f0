#include "protocol/tracking/reporter.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "protocol/core.hpp"

namespace ridgeline::core {
namespace {

/// Typical sizes of a step at load level 0.
constexpr double foot_step_bits = 2.5;
constexpr double aboard_step_bits = 10;
/// Each threshold that the rate of all steps exceeds, as a share of the bit rate, adds a level. At
/// 20 kbps, 400 radios pass them with 60% and 82% aboard, and 2,000 radios with 2%, 10% and 27%.
constexpr std::array load_thresholds = {0.0093, 0.0115, 0.016};

/// Returns the sample's class and slack level, or wider ones if a radio aboard is under load: the
/// speed limit, which never changes, and 6, 12, 24 and so on times the slack.
std::pair<MotionClass, std::uint8_t> apply_load(std::uint8_t load_level, MotionClass motion) {
  if (load_level == 0 || motion == foot_motion) {
    return {motion, 0};
  }
  return {std::max(motion, speed_limit_motion), get_aboard_slack_level(load_level)};
}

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
  return period > 0 &&
         (round + context.get_own_id() / context.schedule.get_shard_count()) % period == 0;
}

bool can_step(const Context& context, const Track& track, IncidentTimeS time_s) {
  return track.confirmed_time_s != no_time &&
         track.confirmed_time_s + context.schedule.get_round_s() == time_s;
}

Step make_step(const Context& context, const Track& base, const Observation& sample,
               const Attributes& attributes, bool is_delta_required) {
  Step step{.motion = sample.motion};
  step.is_delta = is_delta_required || !can_confirm(context, base, sample, attributes.slack_level);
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

std::uint8_t get_load_level(const Context& context, int aboard_count, int live_count) {
  const double round_bits =
      aboard_step_bits * aboard_count + foot_step_bits * (live_count - aboard_count);
  const double share =
      round_bits / (context.schedule.get_round_s() * context.provisioning.radio.bitrate_bps);
  return static_cast<std::uint8_t>(
      std::lower_bound(load_thresholds.begin(), load_thresholds.end(), share) -
      load_thresholds.begin());
}

std::optional<Uplink> make_report(const Context& context, const Track& own_track,
                                  const ReportInput& input) {
  const TrackModel& model = context.model;
  const Observation& sample = input.observation;
  const auto [motion, load_slack_level] =
      apply_load(std::max<int>(input.load_level, 2 * input.congestion_level), sample.motion);
  const std::optional<std::uint8_t> gnss_level = model.find_gnss_level(sample.accuracy_cm);
  if (!gnss_level) {
    return std::nullopt;
  }
  Attributes attributes = input.attributes;
  attributes.slack_level = std::max(load_slack_level, get_foot_slack_level(input.congestion_level));
  attributes.gnss_level = *gnss_level;
  const Cell cell = find_nearest_cell(sample.position);
  Uplink report;
  const Track anchor{sample.time_s, sample.time_s, cell,         {},
                     motion,        true,          sample.lag_s, attributes};
  if (!can_step(context, own_track, sample.time_s)) {
    report.anchor = anchor;
    return report;
  }

  const bool needs_anchor = input.is_anchor_required || is_keyframe_due(context, sample.time_s);
  Observation claimed = sample;
  claimed.motion = motion;
  Step& step = report.step = make_step(context, own_track, claimed, attributes, needs_anchor);
  if (needs_anchor || (step.is_delta && context.settings.deltas == 0)) {
    report.anchor = model.apply_step(own_track, step);
    report.anchor->is_chain_start = true;
    step = {};
  }
  return report;
}

}  // namespace ridgeline::core
