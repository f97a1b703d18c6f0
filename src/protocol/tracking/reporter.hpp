#pragma once

#include <cstdint>
#include <optional>

#include "protocol/tracking/context.hpp"
#include "protocol/tracking/sample_filter.hpp"

namespace ridgeline::core {

/// The inputs of a report, other than the radio's own track.
struct ReportInput {
  Observation observation;
  std::uint8_t load_level = 0;
  bool is_anchor_required = false;
  /// Unlike `load_level`, it widens the bound on foot too.
  std::uint8_t congestion_level = 0;
  /// The attributes other than the slack level.
  Attributes attributes{};
};

struct OwnReport {
  /// If present, this is the report, and `step` is unused.
  std::optional<Track> anchor;
  Step step;
};

/// Returns `ReportInput::load_level` for a map with `live_count` live entries, `aboard_count` of
/// them aboard. Above 0, radios aboard widen their error bound; radios on foot ignore this level.
/// Radios need not agree on the level, because each report states its own bound.
std::uint8_t get_load_level(const Context& context, int aboard_count, int live_count);

/// Returns the report for `input`, as an anchor or a step: a confirmation while the
/// sample is within the error bound of the prediction from `own_track`, and otherwise a new fix.
/// Returns `nullopt` if the sample is too inaccurate for any slack level.
std::optional<OwnReport> make_report(const Context& context, const Track& own_track,
                                     const ReportInput& input);

}  // namespace ridgeline::core
