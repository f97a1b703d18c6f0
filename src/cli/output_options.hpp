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
/// Calls `prepare_output_files` for the files of a scenario and for `other_names`. Also throws
/// `InputError` if one of them exists, unless `may_replace_files`.
void check_scenario_outputs(const OutputOptions& options,
                            std::span<const std::filesystem::path> input_paths,
                            std::vector<std::filesystem::path> other_names = {});
/// Writes the scenario, together with the files that `transaction` holds, and prints its path.
void publish_scenario(const Scenario& scenario, const OutputOptions& options,
                      OutputTransaction& transaction);
/// Calls `check_scenario_outputs`, writes the scenario and prints its path.
void publish_scenario(const Scenario& scenario, const OutputOptions& options);

}  // namespace ridgeline
