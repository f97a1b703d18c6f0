#pragma once

#include <CLI/CLI.hpp>
#include <cstddef>
#include <filesystem>
#include <string>
#include <vector>

#include "baselines/registry.hpp"
#include "cli/scenario_options.hpp"
#include "cluster/medium_service.hpp"

namespace ridgeline {

/// The arguments that `medium` and `cluster` share.
struct HostOptions {
  ScenarioOptions scenario;
  std::vector<std::string> hosts;
  std::size_t host_index = 0;
  std::filesystem::path key_path;
  std::string protocol_name{default_protocol_name};
  MediumSettings medium;

  /// Throws `InputError`. The result has no key.
  [[nodiscard]] Deployment make_deployment(const Scenario& loaded_scenario) const;
};

/// `options` must outlive `command`.
void add_host_options(CLI::App& command, HostOptions& options);
/// Sends log lines to standard error, under `name`.
void start_logging(const std::string& name);

}  // namespace ridgeline
