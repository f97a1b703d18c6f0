#include "cli/scenario_options.hpp"

#include <fmt/format.h>

#include <iostream>

namespace ridgeline {

std::vector<std::string> ScenarioOptions::get_overrides() const {
  std::vector<std::string> overrides = assignments;
  if (seed) {
    overrides.push_back(fmt::format("seed={}", *seed));
  }
  if (duration_s) {
    overrides.push_back(fmt::format("duration_s={}", *duration_s));
  }
  return overrides;
}

void add_scenario_options(CLI::App& command, ScenarioOptions& options) {
  command.add_option("SCENARIO", options.path, "Scenario file (TOML)")->required();
  command.add_option("--seed", options.seed, "Replace the scenario's seed");
  command.add_option("--duration-s", options.duration_s, "Replace the scenario's duration_s");
  command
      .add_option("--set", options.assignments,
                  "Replace a scenario key, as in channel.loss=0.3; may be repeated")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
}

Scenario load_scenario(const ScenarioOptions& options) {
  Scenario scenario = load_scenario(options.path, options.get_overrides());
  print_warnings(scenario.warnings);
  return scenario;
}

void print_warnings(const std::vector<std::string>& warnings) {
  for (const std::string& warning : warnings) {
    // `fmt::print` would throw if standard error is unwritable.
    std::cerr << "warning: " + warning + '\n';
  }
}

}  // namespace ridgeline
