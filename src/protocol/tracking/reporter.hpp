#pragma once

#include <cstdint>

#include "protocol/tracking/context.hpp"
#include "protocol/tracking/sample_filter.hpp"

namespace ridgeline::core {

/// True if a report at `time_s` can be a step on `track`.
bool can_step(const Context& context, const Track& track, IncidentTimeS time_s);
/// True if `sample` is within the bound of `slack_level` of the prediction from `track`.
bool can_confirm(const Context& context, const Track& track, const Observation& sample,
                 std::uint8_t slack_level);
/// True if `Settings::keyframe_rounds` requires a keyframe at `time_s`.
bool is_keyframe_due(const Context& context, IncidentTimeS time_s);
/// Returns the step from `base` to `sample`, with the sample's motion class and `attributes`: a
/// confirmation if `can_confirm` allows it, and otherwise a delta. Requires `can_step`.
Step make_step(const Context& context, const Track& base, const Observation& sample,
               const Attributes& attributes);

}  // namespace ridgeline::core
