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

void check_output_file(const OutputOptions& options, std::string_view name) {
  const std::filesystem::path path = options.output_directory / name;
  std::error_code ignored;  // `write_scenario` reports an inaccessible directory.
  if (!options.may_replace_files && std::filesystem::exists(path, ignored)) {
    throw InputError(
        fmt::format("{} exists; choose another --output or pass --force", path.string()));
  }
}

void check_scenario_outputs(const OutputOptions& options) {
  for (const char* name : {"scenario.toml", "tracks.csv", "roster.csv", "terrain.asc"}) {
    check_output_file(options, name);
  }
}

void publish_scenario(const Scenario& scenario, const OutputOptions& options) {
  check_scenario_outputs(options);
  const std::filesystem::path path = write_scenario(scenario, options.output_directory);
  fmt::print("Wrote {}: radio_count = {}, duration_s = {}\n", path.string(),
             scenario.get_radio_count(), scenario.duration_s);
}

}  // namespace ridgeline
