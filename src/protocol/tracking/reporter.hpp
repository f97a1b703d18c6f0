#pragma once

#include <cstdint>
#include <optional>

#include "protocol/tracking/context.hpp"
#include "protocol/tracking/sample_filter.hpp"
#include "protocol/wire/message.hpp"

namespace ridgeline::core {

/// True if a report at `time_s` can be a step on `track`.
bool can_step(const Context& context, const Track& track, IncidentTimeS time_s);
/// True if `sample` is within the bound of `slack_level` of the prediction from `track`.
bool can_confirm(const Context& context, const Track& track, const Observation& sample,
                 std::uint8_t slack_level);
/// True if `Settings::keyframe_rounds` requires an anchor at `time_s`.
bool is_keyframe_due(const Context& context, IncidentTimeS time_s);
/// Returns the step from `base` to `sample`, with the sample's motion class and `attributes`: a
/// confirmation if `can_confirm` allows it, and otherwise a delta. Requires `can_step`.
Step make_step(const Context& context, const Track& base, const Observation& sample,
               const Attributes& attributes, bool is_delta_required = false);

/// The inputs of a report, other than the radio's own track.
struct ReportInput {
  Observation observation;
  std::uint8_t load_level = 0;
  bool is_anchor_required = false;
  /// See `CongestionControl` and `GossipMode`. It widens the bound on foot too.
  std::uint8_t congestion_level = 0;
  /// The attributes other than the slack level.
  Attributes attributes{};
};

/// Returns `ReportInput::load_level` for a map with `live_count` live entries, `aboard_count` of
/// them aboard. Above 0, radios aboard widen their error bound; radios on foot ignore this level.
/// Radios need not agree on the level, because each report states its own bound.
std::uint8_t get_load_level(const Context& context, int aboard_count, int live_count);

/// Returns the report for `input`, as an uplink with an anchor or a step: a confirmation while the
/// sample is within the error bound of the prediction from `own_track`, and otherwise a new fix.
/// Returns `nullopt` if the sample is too inaccurate for any slack level.
std::optional<Uplink> make_report(const Context& context, const Track& own_track,
                                  const ReportInput& input);

}  // namespace ridgeline::core
