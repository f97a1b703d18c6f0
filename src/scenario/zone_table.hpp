#pragma once

#include <filesystem>
#include <string>

#include "scenario/scenario.hpp"
#include "scenario/table_reader.hpp"

namespace ridgeline {

/// Reads the `[[zone]]` tables into `scenario.zones`, around `scenario.origin`. Throws
/// `InputError`.
void read_zones(TableReader& root, Scenario& scenario);

/// Stages one GeoJSON file for each of `scenario.zones`, and returns the tables that name them.
std::string stage_zones(const Scenario& scenario, const std::filesystem::path& output_directory,
                        OutputTransaction& transaction);

}  // namespace ridgeline
