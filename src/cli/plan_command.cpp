#include <fmt/format.h>
#include <tbb/task_arena.h>

#include <array>
#include <memory>

#include "baselines/registry.hpp"
#include "cli/commands.hpp"
#include "cli/option_values.hpp"
#include "cli/output_options.hpp"
#include "cli/scenario_options.hpp"
#include "cli/status_line.hpp"
#include "plan/confirmation.hpp"
#include "plan/coverage_map.hpp"
#include "plan/geographic_export.hpp"
#include "plan/summary.hpp"
#include "scenario/capacity.hpp"
#include "scenario/input_error.hpp"
#include "scenario/radio_region.hpp"
#include "scoring/connectivity.hpp"

namespace ridgeline {
namespace {

/// A shorter simulation has too few seconds after the radios have settled.
constexpr IncidentTimeS min_simulated_duration_s = 2 * settling_s;

struct PlanOptions {
  ScenarioOptions scenario;
  OutputOptions output;
  SearchGoal goal;
  ConfirmationSettings confirmation{std::string(default_protocol_name)};
  double mast_height_m = Repeater().mast_height_m;
  double battery_wh = 100;
  std::optional<double> tx_power_dbm;
  std::optional<double> margin_db;
  std::size_t max_hop_count = default_max_hop_count;
  int thread_count = tbb::task_arena::automatic;
};

struct ExportFile {
  const char* name;
  std::string (*format_content)(const Plan&);
};
constexpr std::array<ExportFile, 4> export_files = {
    {{"repeaters.geojson", format_sites_geojson},
     {"repeaters.gpx", format_sites_gpx},
     {"dead-zones.geojson", format_dead_zones_geojson},
     {"coverage.svg", format_coverage_map}}};

PlanSettings make_settings(const PlanOptions& options, const Scenario& scenario) {
  return {options.goal,
          {.name = "proposed",
           .position = scenario.origin,
           .mast_height_m = options.mast_height_m,
           .tx_power_dbm = options.tx_power_dbm.value_or(scenario.radio.tx_power_dbm[0]),
           .battery_wh = options.battery_wh},
          options.margin_db.value_or(get_default_margin_db(scenario)),
          options.max_hop_count};
}

/// Reports what would otherwise fail only after the search.
void check_inputs(const PlanOptions& options, const Scenario& scenario, const Repeater& equipment) {
  if (options.confirmation.seed_count > 0 && scenario.duration_s < min_simulated_duration_s) {
    throw InputError(
        fmt::format("duration_s = {} is too short to confirm a plan; use at least {}, "
                    "or pass --seed-count 0",
                    scenario.duration_s, min_simulated_duration_s));
  }
  Scenario with_repeater = scenario;
  append_repeaters(with_repeater, {&equipment, 1});
  Protocol(options.confirmation.protocol_name, scenario.protocol_settings)
      .check_scenario(with_repeater);
  if (equipment.tx_power_dbm <= scenario.radio.sensitivity_dbm) {
    throw InputError(fmt::format("--tx-power-dbm {} must exceed radio.sensitivity_dbm = {}",
                                 equipment.tx_power_dbm, scenario.radio.sensitivity_dbm));
  }
  if (const auto cause = find_power_error(scenario, equipment.tx_power_dbm)) {
    throw InputError(fmt::format("--tx-power-dbm {}", *cause));
  }
  std::vector<std::filesystem::path> export_names;
  std::ranges::transform(export_files, std::back_inserter(export_names), &ExportFile::name);
  check_scenario_outputs(options.output, scenario.input_paths, export_names);
}

void publish_plan(const Plan& plan, const OutputOptions& output) {
  OutputTransaction transaction;
  for (const ExportFile& file : export_files) {
    transaction.stage_file(output.output_directory / file.name,
                           [&](std::ostream& stream) { stream << file.format_content(plan); });
  }
  publish_scenario(plan.scenario, output, transaction);
  for (const ExportFile& file : export_files) {
    fmt::print("Wrote {}\n", (output.output_directory / file.name).string());
  }
}

int run_plan_command(PlanOptions options) {
  const Scenario scenario = load_scenario(options.scenario);
  print_warnings(list_capacity_warnings(scenario));
  const PlanSettings settings = make_settings(options, scenario);
  check_inputs(options, scenario, settings.equipment);
  std::string shown_status;
  const ProgressHandler show_progress = [&](std::string_view stage, double share) {
    std::string status = fmt::format("{}: {:.0f}%", stage, share * 100);
    if (status != shown_status) {
      show_status(status);
      shown_status = std::move(status);
    }
  };
  const Plan plan = plan_repeaters(scenario, settings, show_progress);
  show_status("");
  fmt::print("{}\n", format_plan_summary(plan, settings));
  publish_plan(plan, options.output);
  std::fflush(stdout);
  options.confirmation.tests_loss = options.goal.survives_loss;
  const std::vector<ConfirmationRun> runs = confirm_plan(plan, options.confirmation, show_progress);
  show_status("");
  fmt::print("{}", format_confirmation_summary(plan, runs));
  return plan.is_target_met && std::ranges::all_of(runs, &ConfirmationRun::is_confirmed)
             ? exit_success
             : exit_promise_violated;
}

void add_search_options(CLI::App& command, PlanOptions& options) {
  command.add_flag("--survive-loss", options.goal.survives_loss,
                   "Meet the target without any one repeater too");
  command
      .add_option("--target-share", options.goal.target_share,
                  "Share of the time for which each division needs a path to the command post")
      ->check(CLI::Range(0.0, 1.0))
      ->capture_default_str();
  command
      .add_option("--max-hops", options.max_hop_count, "Most links on a path to the command post")
      ->check(CLI::Range(1, 100))
      ->capture_default_str();
  command.add_option("--max-repeaters", options.goal.max_repeater_count, "Most sites to propose")
      ->check(CLI::Range(0, 100))
      ->capture_default_str();
  command
      .add_option("--margin-db", options.margin_db,
                  "Least median margin of a link (default: 3 + 1.645 * channel.shadowing_db)")
      ->check(CLI::Range(0.0, 100.0));
  command.add_option("--mast-height-m", options.mast_height_m, "Antenna height of each repeater")
      ->check(CLI::Range(0.0, max_mast_height_m))
      ->capture_default_str();
  command
      .add_option("--tx-power-dbm", options.tx_power_dbm,
                  "Highest power of each repeater (default: that of [radio])")
      ->check(CLI::Range(-100.0, 60.0));
  command.add_option("--battery-wh", options.battery_wh, "Battery of each repeater")
      ->check(CLI::Range(0.001, 1e6))
      ->capture_default_str();
}

void add_confirmation_options(CLI::App& command, ConfirmationSettings& settings) {
  command.add_option("--seed-count", settings.seed_count, "Simulations that confirm the plan")
      ->check(CLI::Range(0, 100))
      ->capture_default_str();
  command
      .add_option("--max-simulated-s", settings.max_duration_s,
                  "Limit on each simulation's duration (default: none)")
      ->check(CLI::Range(min_simulated_duration_s, max_duration_s));
  command.add_option("--protocol", settings.protocol_name, "Protocol that the radios run")
      ->check(make_protocol_validator())
      ->capture_default_str();
}

}  // namespace

void add_plan_command(CLI::App& app, int& exit_status) {
  const auto options = std::make_shared<PlanOptions>();
  CLI::App& command = *app.add_subcommand(
      "plan", "Propose repeater sites that connect every division to the command post");
  add_scenario_options(command, options->scenario);
  add_output_options(command, options->output);
  add_search_options(command, *options);
  add_confirmation_options(command, options->confirmation);
  command
      .add_option("--threads", options->thread_count,
                  "Worker threads; the result does not depend on it (default: all)")
      ->check(CLI::Range(1, 256));
  command.callback([options, &exit_status] {
    exit_status =
        tbb::task_arena(options->thread_count).execute([&] { return run_plan_command(*options); });
  });
}

}  // namespace ridgeline
