#pragma once

#include <string>

#include "plan/plan.hpp"

namespace ridgeline {

/// Returns an SVG map of the relief, the coverage, the tracks, and the repeaters with their links.
std::string format_coverage_map(const Plan& plan);

}  // namespace ridgeline
