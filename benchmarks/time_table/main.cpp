// Prints where a protocol's bytes and time go. docs/results.md defines the figures.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <future>

#include "fault_plan.hpp"
#include "tables.hpp"

namespace ridgeline::time_table {
namespace {

struct Options {
  std::string scenario_path;
  std::vector<std::string> overrides;
  std::string protocol_name{default_protocol_name};
  IncidentTimeS trace_duration_s = 3600;
  std::uint32_t fault_run_count = 3;
  bool is_only_faults = false;
  SimulationOptions simulation;
};

struct ProbedRun {
  Report report;
  Measurements measurements;
};

Report run_protocol(const Scenario& scenario, const Options& options) {
  return run_simulation(scenario, Protocol(options.protocol_name, scenario.protocol_settings),
                        options.simulation);
}

ProbedRun run_probe(const Scenario& scenario, Options options, Probe probe) {
  options.simulation.thread_count = 1;
  options.simulation.observers = {&probe};
  options.simulation.node_observer = &probe;
  return {run_protocol(scenario, options), probe.get_measurements()};
}

ProbedRun trace_reports(Scenario scenario, const Options& options) {
  scenario.duration_s = std::min(scenario.duration_s, options.trace_duration_s);
  // The cold start has its own row.
  return run_probe(scenario, options, Probe(scenario, {}, episode_timeout_s));
}

ProbedRun run_faults(Scenario scenario, const Options& options, std::uint32_t seed_offset) {
  scenario.seed += seed_offset;
  std::vector<PlannedEpisode> plan = plan_faults(scenario);
  return run_probe(scenario, options, Probe(scenario, std::move(plan), std::nullopt));
}

/// Prints the bytes of the whole scenario, and returns the traced reports.
Measurements measure_scenario(const Scenario& scenario, const Options& options) {
  auto oracle_run = std::async(std::launch::async, measure_oracle_costs, std::cref(scenario));
  auto traced_run = std::async(std::launch::async, trace_reports, scenario, options);
  std::optional<Report> full_report;
  if (scenario.duration_s > options.trace_duration_s) {
    full_report = run_protocol(scenario, options);
  }
  const auto [traced_report, measurements] = traced_run.get();
  print_bytes(full_report.value_or(traced_report), oracle_run.get());
  return measurements;
}

void print_tables(const Options& options) {
  const Scenario scenario = load_scenario(options.scenario_path, options.overrides);
  fmt::print("{} radios, a range of {} m, {} s, seed {}.\n", scenario.get_radio_count(),
             scenario.channel.range_m, scenario.duration_s, scenario.seed);
  std::vector<std::future<ProbedRun>> fault_runs;
  fault_runs.reserve(options.fault_run_count);
  for (std::uint32_t index = 0; index < options.fault_run_count; ++index) {
    fault_runs.push_back(std::async(std::launch::async, run_faults, scenario, options, index));
  }
  Measurements measurements =
      options.is_only_faults ? Measurements{} : measure_scenario(scenario, options);
  std::uint64_t violation_count = 0;
  for (std::future<ProbedRun>& future : fault_runs) {
    const ProbedRun run = future.get();
    std::ranges::copy(run.measurements.episodes, std::back_inserter(measurements.episodes));
    violation_count += run.report.violations.get_failure_count();
  }
  fmt::print("The {} runs with faults had {} violations.\n", fault_runs.size(), violation_count);
  print_phases(measurements);
  print_delays(measurements);
}

}  // namespace
}  // namespace ridgeline::time_table

int main(int argc, char** argv) try {
  CLI::App app("Print where a protocol's bytes and time go, as Markdown");
  app.option_defaults()->always_capture_default();
  ridgeline::time_table::Options options;
  app.add_option("scenario", options.scenario_path)->required();
  app.add_option("--set", options.overrides, "Replace a scenario key, as in channel.range_m=1500");
  app.add_option("--protocol", options.protocol_name);
  app.add_option("--trace-s", options.trace_duration_s, "Trace the reports of this many seconds")
      ->check(CLI::PositiveNumber);
  app.add_option("--fault-runs", options.fault_run_count, "Seeds for the phases with faults")
      ->check(CLI::Range(0, 100));
  app.add_flag("--only-faults", options.is_only_faults, "Omit the bytes and the reports");
  app.add_option("--threads", options.simulation.thread_count,
                 "Threads for a run that is longer than --trace-s; 0 selects a count");
  CLI11_PARSE(app, argc, argv);
  ridgeline::time_table::print_tables(options);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
