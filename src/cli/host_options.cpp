#include "cli/host_options.hpp"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

namespace ridgeline {

Deployment HostOptions::make_deployment(const Scenario& loaded_scenario) const {
  Deployment deployment =
      ridgeline::make_deployment(loaded_scenario, scenario.get_overrides(), hosts, host_index);
  deployment.protocol_name = protocol_name;
  deployment.transmit_lead_ms = medium.transmit_lead_ms;
  return deployment;
}

void add_host_options(CLI::App& command, HostOptions& options) {
  add_scenario_options(command, options.scenario);
  CLI::Option* host_list =
      command.add_option("--hosts", options.hosts, "All hosts, in the same order on each")
          ->type_name("HOST:PORT,...")
          ->delimiter(',')
          ->allow_extra_args(false);
  CLI::Option* host_index =
      command
          .add_option("--host-index", options.host_index, "This host's index in --hosts, from 0")
          ->needs(host_list);
  host_list->needs(host_index);
  command.add_option("--key-file", options.key_path, "Output of `ridgeline keygen`")
      ->type_name("FILE");
  command
      .add_option("--transmit-lead-ms", options.medium.transmit_lead_ms,
                  "Time by which radios submit each frame early")
      ->check(CLI::Range(0.0, 1000.0))
      ->capture_default_str();
  command
      .add_option("--join-timeout-s", options.medium.join_timeout_s,
                  "How long to wait for the other hosts before the start")
      ->check(CLI::Range(1.0, 86400.0))
      ->capture_default_str();
}

void start_logging(const std::string& name) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt(name));
}

}  // namespace ridgeline
