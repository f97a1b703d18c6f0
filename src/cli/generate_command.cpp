#include <memory>

#include "baselines/registry.hpp"
#include "cli/commands.hpp"
#include "cli/option_values.hpp"
#include "cli/output_options.hpp"
#include "cli/scenario_options.hpp"

namespace ridgeline {

void add_generate_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "generate", "Check a scenario and write it with explicit tracks, roster and defaults");
  auto scenario_options = std::make_shared<ScenarioOptions>();
  auto output_options = std::make_shared<OutputOptions>();
  add_scenario_options(command, *scenario_options);
  add_output_options(command, *output_options);
  auto protocol_name = std::make_shared<std::string>(default_protocol_name);
  command.add_option("--protocol", *protocol_name, "Protocol for which the settings are checked")
      ->check(make_protocol_validator())
      ->capture_default_str();
  command.callback([=] {
    const Scenario scenario = load_scenario(*scenario_options);
    Protocol(*protocol_name, scenario.protocol_settings).check_scenario(scenario);
    publish_scenario(scenario, *output_options);
  });
}

}  // namespace ridgeline
