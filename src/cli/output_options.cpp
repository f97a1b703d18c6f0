#include "cli/output_options.hpp"

#include <fmt/format.h>

#include "scenario/input_error.hpp"

namespace ridgeline {

void add_output_options(CLI::App& command, OutputOptions& options) {
  command.add_option("--output", options.output_directory, "Directory for the scenario's files")
      ->type_name("DIRECTORY")
      ->required();
  command.add_flag("--force", options.may_replace_files, "Replace a scenario in that directory");
}

void check_scenario_outputs(const OutputOptions& options,
                            std::span<const std::filesystem::path> input_paths,
                            std::vector<std::filesystem::path> other_names) {
  std::vector<std::filesystem::path> paths = std::move(other_names);
  paths.insert(paths.begin(), {"scenario.toml", "tracks.csv", "roster.csv", "terrain.asc"});
  for (std::filesystem::path& path : paths) {
    path = options.output_directory / path;
  }
  prepare_output_files(paths, input_paths);
  for (const std::filesystem::path& path : paths) {
    if (!options.may_replace_files && std::filesystem::exists(path)) {
      throw InputError(
          fmt::format("{} exists; choose another --output or pass --force", path.string()));
    }
  }
}

void publish_scenario(const Scenario& scenario, const OutputOptions& options) {
  check_scenario_outputs(options, scenario.input_paths);
  OutputTransaction transaction;
  publish_scenario(scenario, options, transaction);
}

void publish_scenario(const Scenario& scenario, const OutputOptions& options,
                      OutputTransaction& transaction) {
  const std::filesystem::path path =
      stage_scenario(scenario, options.output_directory, transaction);
  transaction.commit_files();
  fmt::print("Wrote {}: radio_count = {}, duration_s = {}\n", path.string(),
             scenario.get_radio_count(), scenario.duration_s);
}

}  // namespace ridgeline
