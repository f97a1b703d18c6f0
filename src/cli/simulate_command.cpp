#include <unistd.h>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>

#include "baselines/registry.hpp"
#include "cli/commands.hpp"
#include "cli/option_values.hpp"
#include "cli/progress_bar.hpp"
#include "cli/report_options.hpp"
#include "cli/scenario_options.hpp"
#include "report/html_report.hpp"
#include "scenario/capacity.hpp"
#include "scenario/text_file.hpp"
#include "simulator/simulation.hpp"

namespace ridgeline {
namespace {

struct SimulateOptions {
  ScenarioOptions scenario;
  ReportOptions report;
  std::filesystem::path html_path;
  std::string protocol_name{default_protocol_name};
  std::uint32_t thread_count = 0;
  std::uint32_t transmit_lead_ms = 0;
};

Report simulate(const Scenario& scenario, const SimulateOptions& options,
                ReplayRecorder& recorder) {
  SimulationOptions simulation{.thread_count = options.thread_count,
                               .transmit_lead_us = std::int64_t{options.transmit_lead_ms} * 1000,
                               .record_directory = options.report.record_directory,
                               .recorded_observers = options.report.observers,
                               .observers = {}};
  ProgressBar progress_bar(scenario.duration_s);
  if (isatty(STDERR_FILENO) != 0) {
    simulation.observers.push_back(&progress_bar);
  }
  if (!options.html_path.empty()) {
    simulation.observers.push_back(&recorder);
  }
  return run_simulation(scenario, Protocol(options.protocol_name, scenario.protocol_settings),
                        simulation);
}

int run_simulate_command(const SimulateOptions& options) {
  const Scenario scenario = load_scenario(options.scenario);
  print_warnings(list_capacity_warnings(scenario));
  prepare_outputs(options.report, scenario, options.html_path);
  ReplayRecorder recorder(scenario);
  const Report report = simulate(scenario, options, recorder);
  const int exit_status = publish_report(options.report, report, convert_report_to_json(report));
  if (!options.html_path.empty()) {
    write_text_file(options.html_path, [&](std::ostream& file) {
      file << format_html_report(scenario, report, recorder.finish_replay());
    });
  }
  return exit_status;
}

}  // namespace

void add_simulate_command(CLI::App& app, int& exit_status) {
  const auto options = std::make_shared<SimulateOptions>();
  CLI::App& command =
      *app.add_subcommand("simulate", "Simulate a scenario and score every radio's map");
  add_scenario_options(command, options->scenario);
  command.add_option("--protocol", options->protocol_name, "Protocol that the radios run")
      ->check(make_protocol_validator())
      ->capture_default_str();
  command
      .add_option("--threads", options->thread_count,
                  "Worker threads; the result does not depend on it (default: automatic)")
      ->check(CLI::Range(1, 256));
  command
      .add_option("--transmit-lead-ms", options->transmit_lead_ms,
                  "Time by which radios submit each frame early, as a real-time host requires")
      ->check(CLI::Range(0, 1000))
      ->capture_default_str();
  add_report_options(command, options->report);
  command
      .add_option("--html", options->html_path, "Write the verdict, replay and plots as one page")
      ->type_name("FILE.html");
  command.callback([options, &exit_status] { exit_status = run_simulate_command(*options); });
}

}  // namespace ridgeline
