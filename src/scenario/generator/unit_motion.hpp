#pragma once

#include "scenario/generator/layout.hpp"
#include "scenario/random.hpp"
#include "scenario/tracks.hpp"

namespace ridgeline {

/// Returns one track for each member of `unit`, with a row for each second up to `duration_s`.
Tracks generate_unit_tracks(const Unit& unit, const GeneratorSettings& settings,
                            const MotionLimits& limits, IncidentTimeS duration_s,
                            RandomGenerator random);

}  // namespace ridgeline
