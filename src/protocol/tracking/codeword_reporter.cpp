#include "protocol/tracking/codeword_reporter.hpp"

#include <algorithm>
#include <array>
#include <cmath>

#include "protocol/tracking/reporter.hpp"

namespace ridgeline::core {
namespace {

/// A vehicle that has stood for this many samples is parked. A wide slack then saves no bits, and
/// would keep others from seeing that it adds no load.
constexpr int min_parked_sample_count = 120;
constexpr int offset_count = 16;
constexpr float min_level_decrease = 1.5;
constexpr int min_forced_level_decrease = 4;

/// Returns the class of `motion` that has the shortest codewords and a ceiling at least as high.
MotionClass widen_motion(MotionClass motion) {
  return motion == foot_motion ? foot_motion : std::max(motion, speed_limit_motion);
}

/// Returns the level for this report, and the one to use if that gives no codeword. A change costs
/// bits, so the level rises only in place of a delta, and a small fall waits until it causes none.
/// Each radio has its own rounding offset, so that the mean level is continuous.
std::array<std::uint8_t, 2> select_slack_levels(const Context& context, const Track& base,
                                                const Observation& sample,
                                                const ReportPolicy& policy) {
  const std::uint8_t level = base.attributes.slack_level;
  const bool is_slow = sample.motion == foot_motion || sample.slow_count >= min_parked_sample_count;
  const float target = (is_slow ? policy.foot_slack_level : policy.aboard_slack_level) +
                       static_cast<float>(context.get_own_id() % offset_count) / offset_count -
                       0.5F;
  const auto new_level = static_cast<std::uint8_t>(
      std::clamp<long>(2 * std::lround(target / 2), 0, slack_level_count - 2));
  if (new_level >= level) {
    return {new_level == level || can_confirm(context, base, sample, level) ? level : new_level,
            level};
  }
  if (target + min_level_decrease >= static_cast<float>(level)) {
    return {level, level};
  }
  if (new_level == 0 || new_level + min_forced_level_decrease <= level) {
    return {new_level, new_level};
  }
  const bool causes_delta =
      can_confirm(context, base, sample, level) && !can_confirm(context, base, sample, new_level);
  return {causes_delta ? level : new_level, level};
}

std::optional<Codeword> find_step_codeword(const Context& context, const ReportCode& code,
                                           const Track& base, Observation sample,
                                           const Attributes& attributes) {
  if (attributes.slack_level > 0 || base.attributes.slack_level > 0) {
    sample.motion = widen_motion(sample.motion);
  }
  const Step step = make_step(context, base, sample, attributes);
  return step.is_delta && context.settings.deltas == 0 ? std::nullopt
                                                       : code.encode_step(step, base);
}

}  // namespace

std::optional<Codeword> make_own_codeword(const Context& context, const ReportCode& code,
                                          const Track& own_track, const Observation& sample,
                                          const ReportPolicy& policy, bool has_emergency) {
  const std::optional<std::uint8_t> gnss_level = context.model.find_gnss_level(sample.accuracy_cm);
  if (!gnss_level) {
    return std::nullopt;
  }
  const Attributes attributes{.has_emergency = has_emergency, .gnss_level = *gnss_level};
  if (!policy.is_keyframe_required && can_step(context, own_track, sample.time_s) &&
      !is_keyframe_due(context, sample.time_s)) {
    for (const std::uint8_t level : select_slack_levels(context, own_track, sample, policy)) {
      Attributes step_attributes = attributes;
      step_attributes.slack_level = level;
      if (const std::optional<Codeword> codeword =
              find_step_codeword(context, code, own_track, sample, step_attributes)) {
        return codeword;
      }
    }
  }
  // The next step states the exact class. A radio that nobody hears sends none, so its further
  // keyframes state it, if the channel and the slot have room for the longer codeword.
  const bool has_exact_motion = own_track.is_chain_start && policy.aboard_slack_level == 0 &&
                                context.layout.get_group_size() == 1;
  return code.encode_keyframe(
      {.cell = find_nearest_cell(sample.position),
       .motion = has_exact_motion ? sample.motion : widen_motion(sample.motion),
       .sample_lag_s = sample.lag_s,
       .attributes = attributes});
}

}  // namespace ridgeline::core
