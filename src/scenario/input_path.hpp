#pragma once

#include <filesystem>
#include <string_view>

#include "scenario/scenario.hpp"
#include "scenario/table_reader.hpp"

namespace ridgeline {

/// Returns the file that `key` names, relative to the scenario file's directory, or an empty path.
/// Adds the file to `scenario.input_paths`.
std::filesystem::path find_input_path(TableReader& table, std::string_view key, Scenario& scenario);

}  // namespace ridgeline
