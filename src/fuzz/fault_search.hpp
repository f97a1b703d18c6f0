#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "fuzz/random_scenario.hpp"
#include "scenario/scenario.hpp"
#include "scoring/report.hpp"

namespace ridgeline {

/// Simulates a scenario on the calling thread. It is called from several threads at once.
using ScenarioRunner = std::function<Report(const Scenario&)>;

struct SearchFailure {
  /// One of `check_names`, `recovery`, `outdated` or `exception`.
  std::string kind;
  std::string description;
};

/// Returns one failure for each check that fired, one for unrecovered entries in the last minute,
/// and one for outdated entries.
std::vector<SearchFailure> find_failures(const Report& report);

struct SeedResult {
  std::uint64_t seed = 0;
  std::uint32_t radio_count = 0;
  std::size_t fault_count = 0;
  std::uint64_t checked_entry_count = 0;
  std::uint64_t scored_entry_count = 0;
  std::vector<SearchFailure> failures;
  /// The scenario file that reproduces the first failure. Empty if none was written.
  std::filesystem::path scenario_path;
};

struct SearchOptions {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1000;
  ScenarioDistribution distribution = ScenarioDistribution::standard;
  /// 0 selects one thread per processor.
  std::uint32_t thread_count = 0;
  /// Receives the directory `seed-N` for each failing seed. Empty means that nothing is written.
  std::filesystem::path output_directory;
  /// Removes each fault that the first failure does not need before writing the scenario. It is
  /// off by default because it costs one more run per fault; turn it on to debug a known seed
  /// (journal/fault-search.md).
  bool should_minimize = false;
};

/// Runs the seeds in parallel. Calls `handle_result` for each, in seed order, one at a time.
void search_faults(const SearchOptions& options, const ScenarioRunner& run_scenario,
                   const std::function<void(const SeedResult&)>& handle_result);

}  // namespace ridgeline
