#pragma once

#include <string>

#include "plan/plan.hpp"

namespace ridgeline {

/// Returns one point for each repeater, existing or proposed.
std::string format_sites_geojson(const Plan& plan);
/// Returns one waypoint for each repeater, existing or proposed.
std::string format_sites_gpx(const Plan& plan);
/// Returns the dead zones that remain with the proposed repeaters, as rectangles.
std::string format_dead_zones_geojson(const Plan& plan);

}  // namespace ridgeline
