#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "scenario/scenario.hpp"
#include "scenario/table_reader.hpp"

namespace ridgeline {

/// Appends the lines, the polygons' rings and the named points of `features`.
void append_landmarks(std::vector<Feature> features, std::vector<Feature>& landmarks);

/// Appends the file that the key `landmarks` names to `scenario.landmarks`. Throws `InputError`.
void read_landmarks(TableReader& root, Scenario& scenario);

/// Stages a GeoJSON file unless `scenario.landmarks` is empty, and returns the line that names it.
std::string stage_landmarks(const Scenario& scenario, const std::filesystem::path& output_directory,
                            OutputTransaction& transaction);

}  // namespace ridgeline
