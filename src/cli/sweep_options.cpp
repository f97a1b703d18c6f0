#include "cli/sweep_options.hpp"

#include <fmt/format.h>

#include <utility>

#include "cli/commands.hpp"
#include "cli/option_values.hpp"
#include "cli/status_line.hpp"

namespace ridgeline {

void add_sweep_options(CLI::App& command, SweepOptions& options) {
  add_scenario_options(command, options.scenario);
  command.add_option("--protocols,--protocol", options.protocol_names, "Protocols to run")
      ->check(make_protocol_validator())
      ->delimiter(',')
      ->allow_extra_args(false)
      ->capture_default_str();
  command
      .add_option("--threads", options.thread_count,
                  "Threads for all runs together; results do not depend on it (default: all)")
      ->check(CLI::Range(1, 256));
}

Sweep create_sweep(const SweepOptions& options, std::vector<SweepAxis> axes) {
  Sweep sweep({.scenario_path = options.scenario.path,
               .overrides = options.scenario.get_overrides(),
               .axes = std::move(axes),
               .protocol_names = options.protocol_names,
               .thread_count = options.thread_count});
  print_warnings(sweep.get_warnings());
  return sweep;
}

int run_sweep(const Sweep& sweep, const std::function<void(const SweepResult&)>& handle_result) {
  int exit_status = exit_success;
  std::size_t finished_count = 0;
  const auto show_progress = [&] {
    show_status(fmt::format("{} of {} runs finished", finished_count, sweep.get_run_count()));
  };
  show_progress();
  sweep.run_simulations([&](const SweepResult& result) {
    show_status("");
    handle_result(result);
    if (!get_protocol_spec(result.report.protocol_name).is_baseline &&
        result.report.violations.get_failure_count() != 0) {
      exit_status = exit_promise_violated;
    }
    ++finished_count;
    show_progress();
  });
  show_status("");
  return exit_status;
}

}  // namespace ridgeline
