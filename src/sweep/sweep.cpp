#include "sweep/sweep.hpp"

#include <fmt/format.h>
#include <tbb/info.h>
#include <tbb/parallel_pipeline.h>
#include <tbb/task_arena.h>

#include <algorithm>
#include <set>
#include <utility>

#include "scenario/input_error.hpp"
#include "simulator/simulation.hpp"

namespace ridgeline {
namespace {

/// Finished runs wait for slower earlier ones. This many may do so before threads become idle.
constexpr std::size_t max_pending_run_count = 1024;

struct Run {
  std::size_t index = 0;
  Scenario scenario;
};

template <typename Value>
void append_distinct(std::vector<Value>& values, const std::vector<Value>& additions) {
  for (const Value& addition : additions) {
    if (std::ranges::count(values, addition) == 0) {
      values.push_back(addition);
    }
  }
}

}  // namespace

Sweep::Sweep(SweepPlan plan) : plan_(std::move(plan)) {
  std::set<std::string_view> keys;
  for (const SweepAxis& axis : plan_.axes) {
    if (!keys.insert(axis.key).second) {
      throw InputError(fmt::format("--vary {}: the key is varied twice", axis.key));
    }
    combination_count_ *= axis.values.size();
    if (get_run_count() > max_sweep_run_count) {
      throw InputError(fmt::format("--vary {}: the sweep exceeds the limit of {} runs", axis.key,
                                   max_sweep_run_count));
    }
  }
  for (std::size_t index = 0; index < combination_count_; ++index) {
    const Scenario scenario = load_combination(index);
    append_distinct(input_paths_, scenario.input_paths);
    while (write_times_.size() < input_paths_.size()) {
      write_times_.push_back(last_write_time(input_paths_[write_times_.size()]));
    }
    append_distinct(warnings_, scenario.warnings);
    for (const std::string& name : plan_.protocol_names) {
      Protocol(name, scenario.protocol_settings).check_scenario(scenario);
    }
  }
}

std::size_t Sweep::get_run_count() const {
  return combination_count_ * plan_.protocol_names.size();
}

void Sweep::run_simulations(const std::function<void(const SweepResult&)>& handle_result) const {
  const std::size_t protocol_count = plan_.protocol_names.size();
  const int thread_count = plan_.thread_count != 0 ? static_cast<int>(plan_.thread_count)
                                                   : tbb::info::default_concurrency();
  SimulationOptions options;
  options.thread_count = std::max<std::size_t>(1, thread_count / get_run_count());

  // The protocols of one combination share its tracks.
  Scenario scenario;
  std::size_t next_index = 0;
  std::exception_ptr input_error;
  const auto load_run = [&](tbb::flow_control& control) {
    try {
      if (next_index < get_run_count() && next_index % protocol_count == 0) {
        scenario = tbb::this_task_arena::isolate(
            [&] { return load_combination(next_index / protocol_count); });
        check_inputs_unchanged();
      }
    } catch (const InputError&) {
      input_error = std::current_exception();
    }
    if (input_error || next_index == get_run_count()) {
      control.stop();
      return Run{};
    }
    return Run{next_index++, scenario};
  };
  const auto simulate_run = [&](const Run& run) {
    const Protocol protocol(plan_.protocol_names[run.index % protocol_count],
                            run.scenario.protocol_settings);
    return SweepResult{get_axis_values(run.index / protocol_count),
                       run_simulation(run.scenario, protocol, options)};
  };
  tbb::task_arena(thread_count).execute([&] {
    tbb::parallel_pipeline(
        max_pending_run_count,
        tbb::make_filter<void, Run>(tbb::filter_mode::serial_in_order, load_run) &
            tbb::make_filter<Run, SweepResult>(tbb::filter_mode::parallel, simulate_run) &
            tbb::make_filter<SweepResult, void>(tbb::filter_mode::serial_in_order, handle_result));
  });
  if (input_error) {
    std::rethrow_exception(input_error);
  }
}

void Sweep::check_inputs_unchanged() const {
  for (std::size_t index = 0; index < input_paths_.size(); ++index) {
    if (std::error_code error; last_write_time(input_paths_[index], error) != write_times_[index]) {
      throw InputError(
          fmt::format("{} changed during the sweep; all results so far are of its former content",
                      input_paths_[index].string()));
    }
  }
}

std::vector<std::string> Sweep::get_axis_values(std::size_t combination_index) const {
  std::vector<std::string> values;
  std::size_t stride = combination_count_;
  for (const SweepAxis& axis : plan_.axes) {
    stride /= axis.values.size();
    values.push_back(axis.values[combination_index / stride % axis.values.size()]);
  }
  return values;
}

Scenario Sweep::load_combination(std::size_t combination_index) const {
  std::vector<std::string> overrides = plan_.overrides;
  const std::vector<std::string> values = get_axis_values(combination_index);
  for (std::size_t index = 0; index < values.size(); ++index) {
    overrides.push_back(plan_.axes[index].key + "=" + values[index]);
  }
  return load_scenario(plan_.scenario_path, overrides);
}

}  // namespace ridgeline
