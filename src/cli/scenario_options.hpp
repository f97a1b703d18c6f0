#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "scenario/scenario.hpp"

namespace ridgeline {

/// The arguments `SCENARIO`, `--seed`, `--duration-s` and `--set`.
struct ScenarioOptions {
  std::filesystem::path path;
  std::optional<std::uint64_t> seed;
  std::optional<std::uint64_t> duration_s;
  std::vector<std::string> assignments;

  /// Returns the `overrides` argument of `load_scenario`.
  [[nodiscard]] std::vector<std::string> get_overrides() const;
};

/// `options` must outlive `command`.
void add_scenario_options(CLI::App& command, ScenarioOptions& options);
/// Also prints the scenario's warnings.
Scenario load_scenario(const ScenarioOptions& options);
/// Writes one line for each warning to standard error.
void print_warnings(const std::vector<std::string>& warnings);

}  // namespace ridgeline
