#pragma once

#include "protocol/node/radio_state.hpp"
#include "protocol/tracking/sample_filter.hpp"

namespace ridgeline::core {

/// Returns the first stage that fails on the path from the GNSS receiver to other radios' maps.
/// `observation` is the last sample that the `SampleFilter` has accepted.
VisibilityFault find_visibility_fault(const RadioState& state, const Observation& observation,
                                      LocalTimeUs now_us);

}  // namespace ridgeline::core
