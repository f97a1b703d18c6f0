#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>

#include "scenario/scenario.hpp"

namespace ridgeline {

/// The arguments `--output` and `--force` of the commands that write a scenario.
struct OutputOptions {
  std::filesystem::path output_directory;
  bool may_replace_files = false;
};

/// `options` must outlive `command`.
void add_output_options(CLI::App& command, OutputOptions& options);
/// Throws `InputError` if the output directory has the file `name`, unless `may_replace_files`.
void check_output_file(const OutputOptions& options, std::string_view name);
/// Calls `check_output_file` for each file of a scenario.
void check_scenario_outputs(const OutputOptions& options);
/// Calls `check_scenario_outputs`, writes the scenario and prints its path.
void publish_scenario(const Scenario& scenario, const OutputOptions& options);

}  // namespace ridgeline
