#pragma once

#include <cstdint>
#include <optional>

#include "protocol/tracking/context.hpp"
#include "protocol/tracking/sample_filter.hpp"
#include "protocol/wire/report_code.hpp"

namespace ridgeline::core {

/// What the dissemination layer requires of the next own report.
struct ReportPolicy {
  /// The target slack levels. The reported level is even, and follows them with hysteresis.
  float foot_slack_level = 0;
  float aboard_slack_level = 0;
  bool is_keyframe_required = false;
};

/// Returns the report for `sample`: a step on `own_track` if there is one with a codeword, and
/// otherwise a keyframe. The caller applies it to `own_track` as a receiver does. Returns `nullopt`
/// if the sample is too inaccurate for any GNSS level.
std::optional<Codeword> make_own_codeword(const Context& context, const ReportCode& code,
                                          const Track& own_track, const Observation& sample,
                                          const ReportPolicy& policy, bool has_emergency);

}  // namespace ridgeline::core
