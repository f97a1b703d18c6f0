#pragma once

#include <filesystem>

#include "scenario/scenario.hpp"

// What `cluster` saves for its radios, so that one that restarts needs none of the user's files.

namespace ridgeline {

/// Copies the scenario's file to `copy_path`, and writes its map grid, if any, beside that.
void write_scenario_copy(const Scenario& scenario, const std::filesystem::path& copy_path);
/// Returns the map grid that `write_scenario_copy` wrote. Throws `InputError`.
ElevationGrid read_grid_copy(const std::filesystem::path& copy_path);

}  // namespace ridgeline
