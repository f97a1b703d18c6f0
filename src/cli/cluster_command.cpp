#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>

#include "baselines/registry.hpp"
#include "cli/commands.hpp"
#include "cli/host_options.hpp"
#include "cli/option_values.hpp"
#include "cli/report_options.hpp"
#include "cli/work_directory.hpp"
#include "cluster/cluster_report.hpp"
#include "cluster/launcher.hpp"
#include "cluster/record_file.hpp"
#include "cluster/recorded_scenario.hpp"
#include "daemon/cot_sender.hpp"
#include "daemon/key_file.hpp"
#include "scenario/input_error.hpp"
#include "simulator/scoring_inputs.hpp"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;

struct ClusterOptions {
  HostOptions host;
  ReportOptions report;
  LaunchSettings launch;
  bool has_protocol_option = false;
  bool is_score_only = false;
};

/// Returns a command line with the arguments that `medium` and `radio` share.
std::vector<std::string> make_command(const std::string& subcommand, const HostOptions& options) {
  std::vector<std::string> command = {fs::read_symlink("/proc/self/exe"),
                                      subcommand,
                                      options.scenario.path,
                                      "--protocol",
                                      options.protocol_name,
                                      "--key-file",
                                      options.key_path,
                                      "--transmit-lead-ms",
                                      fmt::format("{}", options.medium.transmit_lead_ms)};
  for (const std::string& assignment : options.scenario.get_overrides()) {
    command.insert(command.end(), {"--set", assignment});
  }
  return command;
}

fs::path get_default_key_path(const ClusterOptions& options) {
  return options.launch.work_directory / "incident.key";
}

void prepare_cluster_outputs(const ClusterOptions& options, const Scenario& scenario) {
  const fs::path& work_directory = options.launch.work_directory;
  std::vector<fs::path> input_paths = list_run_directories(work_directory);
  input_paths.insert(input_paths.end(), {options.host.key_path, get_default_key_path(options)});
  prepare_outputs(options.report, scenario,
                  options.is_score_only ? fs::path() : get_roster_path(work_directory),
                  input_paths);
}

ScoringSetup make_setup(const ClusterOptions& options, const Scenario& scenario,
                        const std::string& protocol_name) {
  ScoringSetup setup =
      make_scoring_setup(scenario, protocol_name, get_recorded_predictor(protocol_name));
  setup.record_directory = options.report.record_directory;
  setup.recorded_observers = options.report.observers;
  return setup;
}

bool launch_host(ClusterOptions options, const Scenario& scenario, Deployment deployment,
                 WorkDirectory& work_directory) {
  HostOptions& host = options.host;
  LaunchSettings& launch = options.launch;
  if (host.key_path.empty()) {
    host.key_path = get_default_key_path(options);
    if (!fs::exists(host.key_path)) {
      create_key_file(host.key_path);
    }
  }
  deployment.key = read_key_file(host.key_path);
  launch.radio_command = make_command("radio", host);
  // A radio that restarts must not see later edits of the scenario, of its grid, or of the incident
  // files from which the default origin is derived.
  launch.radio_command.insert(
      launch.radio_command.end(),
      {"--scenario-copy", get_scenario_copy_path(launch.work_directory).string(),
       fmt::format("--set=origin.latitude_deg={}", scenario.origin.latitude_deg),
       fmt::format("--set=origin.longitude_deg={}", scenario.origin.longitude_deg)});
  launch.medium_command = make_command("medium", host);
  if (!host.hosts.empty()) {
    launch.medium_command.insert(
        launch.medium_command.end(),
        {"--hosts", fmt::format("{}", fmt::join(host.hosts, ",")), "--host-index",
         std::to_string(host.host_index), "--join-timeout-s",
         fmt::format("{}", host.medium.join_timeout_s)});
  }
  return run_host(scenario, deployment, make_setup(options, scenario, host.protocol_name), launch,
                  work_directory.take_interrupt_guard());
}

Scenario load_cluster_scenario(const ClusterOptions& options) {
  const ScenarioOptions& source = options.host.scenario;
  const fs::path directory = get_record_directory(options.launch.work_directory);
  if (!options.is_score_only || !fs::is_directory(directory)) {
    return load_scenario(source);
  }
  return load_recorded_scenario(source.path, source.get_overrides(),
                                find_oldest_record_version(directory));
}

int score_run(const ClusterOptions& options, const Scenario& scenario,
              const Deployment& deployment) {
  const fs::path directory = get_record_directory(options.launch.work_directory);
  RunHistory history = load_run_history(directory, deployment);
  // After a run, the hosts' results already cover their view files.
  if (options.is_score_only) {
    add_view_files(history);
  }
  if (history.last_time_s < 1) {
    throw InputError(fmt::format("{} holds no second of a run", directory.string()));
  }
  const std::string& protocol_name = options.has_protocol_option || history.protocol_name.empty()
                                         ? options.host.protocol_name
                                         : history.protocol_name;
  history.check_protocol(protocol_name);
  spdlog::info("scoring the views of {} s", history.last_time_s);
  ReplayResult result =
      replay_run(scenario, deployment, history, make_setup(options, scenario, protocol_name));
  const nlohmann::ordered_json cluster = make_cluster_document(history, result);
  result.report.is_fully_checked =
      result.missing_records.empty() && !cluster["has_process_failure"];
  nlohmann::ordered_json document = convert_report_to_json(result.report);
  document["cluster"] = cluster;
  const int exit_status = publish_report(options.report, result.report, document);
  fmt::print("{}", format_cluster_summary(document["cluster"]));
  return exit_status == exit_success && !result.report.is_fully_checked ? exit_failure
                                                                        : exit_status;
}

int run_cluster_command(ClusterOptions options) {
  start_logging("cluster");
  const Scenario scenario = load_cluster_scenario(options);
  const Deployment deployment = options.host.make_deployment(scenario);
  // Records stay valid if a later release refuses to run their settings.
  if (!options.is_score_only) {
    Protocol(options.host.protocol_name, scenario.protocol_settings)
        .check_scenario(scenario, to_microseconds(options.host.medium.transmit_lead_ms / 1000));
  }
  if (std::ranges::any_of(scenario.faults,
                          [](const Fault& fault) { return fault.duplicate_number.has_value(); })) {
    throw InputError("a fault with duplicate_number runs only in `simulate`");
  }
  if (scenario.storage != StorageParameters{}) {
    spdlog::warn("storage.sync_ms = {} is ignored: radio processes sync to the real disk",
                 scenario.storage.sync_ms);
  }
  WorkDirectory work_directory(options.launch.work_directory);
  options.launch.work_directory = work_directory.get_path();
  prepare_cluster_outputs(options, scenario);
  if (!options.is_score_only && !launch_host(options, scenario, deployment, work_directory)) {
    spdlog::info("interrupted; all processes have ended");
    return exit_interrupted;
  }
  return score_run(options, scenario, deployment);
}

}  // namespace

void add_cluster_command(CLI::App& app, int& exit_status) {
  const auto options = std::make_shared<ClusterOptions>();
  CLI::App& command = *app.add_subcommand(
      "cluster", "Run a scenario with one process per radio, and score the maps that they serve");
  add_host_options(command, options->host);
  command.get_option("--hosts")->needs("--key-file");
  // `run_cluster_command` checks the name, because `--score-only` also accepts a removed one.
  command.add_option("--protocol", options->host.protocol_name, "Protocol that the radios run")
      ->check(make_protocol_validator().operation([](std::string&) { return std::string(); }))
      ->capture_default_str();
  add_report_options(command, options->report);
  command
      .add_option_function<std::string>(
          "--cot",
          [options](const std::string& url) {
            parse_cot_url(url);
            options->launch.first_radio_options = {"--cot", url};
          },
          "Send the view of this host's first radio as unencrypted Cursor on Target to "
          "udp://HOST:PORT or tcp://HOST:PORT")
      ->type_name("URL");
  command
      .add_option("--work-directory", options->launch.work_directory,
                  "Keep state, logs and raw records here; a restart with it rejoins the run "
                  "(default: temporary)")
      ->type_name("DIRECTORY");
  command
      .add_option("--merge-timeout-s", options->launch.merge_timeout_s,
                  "How long to wait after the end for the records of other hosts")
      ->check(CLI::Range(1, 86400))
      ->capture_default_str();
  command
      .add_flag("--score-only", options->is_score_only,
                "Start nothing, and score the records in the work directory")
      ->needs("--work-directory");
  command.callback([options, &command, &exit_status] {
    options->has_protocol_option = command.count("--protocol") > 0;
    exit_status = run_cluster_command(*options);
  });
}

}  // namespace ridgeline
