#include "fuzz/fault_search.hpp"

#include <fmt/format.h>
#include <tbb/parallel_pipeline.h>
#include <tbb/task_arena.h>

#include <algorithm>
#include <exception>

namespace ridgeline {
namespace {

SeedResult check_scenario(const Scenario& scenario, const ScenarioRunner& run_scenario) {
  SeedResult result;
  result.seed = scenario.seed;
  result.radio_count = scenario.get_radio_count();
  result.fault_count = scenario.faults.size();
  try {
    const Report report = run_scenario(scenario);
    result.checked_entry_count = report.view_count * (report.radio_count - 1);
    result.scored_entry_count = report.scored_entry_count;
    result.failures = find_failures(report);
  } catch (const std::exception& error) {
    result.failures = {
        {"exception", fmt::format("exception: seed={}: {}", scenario.seed, error.what())}};
  }
  return result;
}

/// Removes each fault without which a failure of the first kind remains, and updates `failures`.
void minimize_faults(Scenario& scenario, std::vector<SearchFailure>& failures,
                     const ScenarioRunner& run_scenario) {
  const std::string kind = failures.front().kind;
  for (auto index = std::ssize(scenario.faults) - 1; index >= 0; --index) {
    Scenario candidate = scenario;
    candidate.faults.erase(candidate.faults.begin() + index);
    std::vector<SearchFailure> remaining = check_scenario(candidate, run_scenario).failures;
    if (std::any_of(remaining.begin(), remaining.end(),
                    [&](const SearchFailure& failure) { return failure.kind == kind; })) {
      scenario = std::move(candidate);
      failures = std::move(remaining);
    }
  }
}

SeedResult check_seed(std::uint64_t seed, const SearchOptions& options,
                      const ScenarioRunner& run_scenario) {
  Scenario scenario = draw_scenario(seed, options.distribution);
  SeedResult result = check_scenario(scenario, run_scenario);
  if (!result.failures.empty() && !options.output_directory.empty()) {
    if (options.should_minimize) {
      minimize_faults(scenario, result.failures, run_scenario);
    }
    result.scenario_path =
        write_scenario(scenario, options.output_directory / fmt::format("seed-{}", seed));
  }
  return result;
}

}  // namespace

std::vector<SearchFailure> find_failures(const Report& report) {
  std::vector<SearchFailure> failures;
  for (std::size_t index = 0; index < check_names.size(); ++index) {
    if (const std::uint64_t count = report.violations.counts.at(index); count > 0) {
      const Violation& first = report.violations.examples.at(index).front();
      failures.push_back(
          {std::string(check_names.at(index)),
           fmt::format("{} (count={})", format_violation(first, report.seed), count)});
    }
  }
  if (const UnrecoveredEntries& entries = report.minutes.back().unrecovered; entries.count > 0) {
    failures.push_back(
        {"recovery", fmt::format("recovery: seed={} observer={} subject={}: in the last minute, a "
                                 "scored entry had not been live for 120 s (count={})",
                                 report.seed, entries.first_pair.first, entries.first_pair.second,
                                 entries.count)});
  }
  if (const UnrecoveredEntries& entries = report.recovery.outdated; entries.count > 0) {
    failures.push_back(
        {"outdated", fmt::format("outdated: seed={} observer={} subject={}: a silent subject's "
                                 "position stayed older than a neighbor's for 120 s (count={})",
                                 report.seed, entries.first_pair.first, entries.first_pair.second,
                                 entries.count)});
  }
  return failures;
}

void search_faults(const SearchOptions& options, const ScenarioRunner& run_scenario,
                   const std::function<void(const SeedResult&)>& handle_result) {
  // Enough finished seeds may wait behind a large roster to keep all threads busy.
  constexpr std::size_t max_pending_seed_count = 4096;
  std::uint64_t next_index = 0;
  const auto get_next_seed = [&](tbb::flow_control& control) {
    if (next_index == options.seed_count) {
      control.stop();
    }
    return options.first_seed + next_index++;
  };
  const auto run_seed = [&](std::uint64_t seed) { return check_seed(seed, options, run_scenario); };
  tbb::task_arena arena(options.thread_count == 0 ? tbb::task_arena::automatic
                                                  : static_cast<int>(options.thread_count));
  arena.execute([&] {
    tbb::parallel_pipeline(
        max_pending_seed_count,
        tbb::make_filter<void, std::uint64_t>(tbb::filter_mode::serial_in_order, get_next_seed) &
            tbb::make_filter<std::uint64_t, SeedResult>(tbb::filter_mode::parallel, run_seed) &
            tbb::make_filter<SeedResult, void>(tbb::filter_mode::serial_in_order, handle_result));
  });
}

}  // namespace ridgeline
