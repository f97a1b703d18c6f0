#pragma once

#include <vector>

#include "scenario/generator/layout.hpp"
#include "scenario/generator/settings.hpp"
#include "scenario/scenario.hpp"

namespace ridgeline {

/// Sets `scenario.tracks` and `scenario.roster` from the scenario's seed, duration and motion
/// limits. The result is the same at any thread count, and a longer duration only appends rows.
void generate_movement(const GeneratorSettings& settings, Scenario& scenario);

/// Does the same for given `units`, whose members total `settings.radio_count`. Returns the radio
/// of each unit's first member.
std::vector<RadioId> generate_unit_movement(const std::vector<Unit>& units,
                                            const GeneratorSettings& settings,
                                            RandomGenerator& layout_random, Scenario& scenario);

}  // namespace ridgeline
