#include <fmt/format.h>
#include <unistd.h>

#include <cstdint>
#include <cstdio>
#include <limits>
#include <map>
#include <memory>
#include <string>

#include "baselines/registry.hpp"
#include "cli/commands.hpp"
#include "cli/option_values.hpp"
#include "fuzz/fault_search.hpp"
#include "scenario/output_file.hpp"
#include "simulator/simulation.hpp"

namespace ridgeline {
namespace {

struct FuzzOptions {
  SearchOptions search;
  std::string protocol_name{default_protocol_name};
};

/// Prints each failure as it arrives, and the progress on a terminal.
class SearchPrinter {
 public:
  explicit SearchPrinter(std::uint64_t total_seed_count) : total_seed_count_(total_seed_count) {}

  void print_result(const SeedResult& result) {
    ++seed_count_;
    fault_count_ += result.fault_count;
    checked_entry_count_ += result.checked_entry_count;
    scored_entry_count_ += result.scored_entry_count;
    RosterTally& roster = roster_tallies_.lower_bound(result.radio_count)->second;
    ++roster.seed_count;
    print_progress("");
    for (const SearchFailure& failure : result.failures) {
      ++failed_seed_counts_[failure.kind];
      fmt::print("{}\n", failure.description);
    }
    if (!result.failures.empty()) {
      ++failed_seed_count_;
      ++roster.failed_seed_count;
      fmt::print("  {} radios; scenario: {}\n", result.radio_count, result.scenario_path.string());
      std::fflush(stdout);
    }
    print_progress(fmt::format("{} of {} seeds, {} failed", seed_count_, total_seed_count_,
                               failed_seed_count_));
  }

  void print_totals() const {
    print_progress("");
    fmt::print("{} seeds, {} failed; {} faults, {} entries checked, {} of them scored\n",
               seed_count_, failed_seed_count_, fault_count_, checked_entry_count_,
               scored_entry_count_);
    for (const auto& [kind, count] : failed_seed_counts_) {
      fmt::print("  {}: {} seeds\n", kind, count);
    }
    std::uint32_t min_count = 2;
    for (const auto& [max_count, roster] : roster_tallies_) {
      if (has_failure() && roster.seed_count > 0) {
        fmt::print("  {} to {} radios: {} of {} seeds failed\n", min_count, max_count,
                   roster.failed_seed_count, roster.seed_count);
      }
      min_count = max_count + 1;
    }
  }

  [[nodiscard]] bool has_failure() const { return failed_seed_count_ > 0; }

 private:
  struct RosterTally {
    std::uint64_t seed_count = 0;
    std::uint64_t failed_seed_count = 0;
  };

  /// Replaces the current terminal line.
  static void print_progress(std::string_view text) {
    if (isatty(STDERR_FILENO) != 0) {
      fmt::print(stderr, "\r\033[K{}", text);
    }
  }

  std::uint64_t total_seed_count_;
  std::uint64_t seed_count_ = 0;
  std::uint64_t failed_seed_count_ = 0;
  std::uint64_t fault_count_ = 0;
  std::uint64_t checked_entry_count_ = 0;
  std::uint64_t scored_entry_count_ = 0;
  std::map<std::string, std::uint64_t> failed_seed_counts_;
  /// The key is the largest radio count of a class.
  std::map<std::uint32_t, RosterTally> roster_tallies_ = {
      {60, {}}, {200, {}}, {400, {}}, {1000, {}}, {max_drawn_radio_count, {}}};
};

int run_fuzz_command(const FuzzOptions& options) {
  const Protocol protocol(options.protocol_name);
  SimulationOptions simulation;
  simulation.thread_count = 1;
  SearchPrinter printer(options.search.seed_count);
  search_faults(
      options.search,
      [&](const Scenario& scenario) { return run_simulation(scenario, protocol, simulation); },
      [&](const SeedResult& result) { printer.print_result(result); });
  printer.print_totals();
  return printer.has_failure() ? exit_promise_violated : exit_success;
}

}  // namespace

void add_fuzz_command(CLI::App& app, int& exit_status) {
  // A scenario file holds seeds as TOML integers, which are signed.
  constexpr std::int64_t max_seed = std::numeric_limits<std::int64_t>::max() / 2;
  const auto options = std::make_shared<FuzzOptions>();
  SearchOptions& search = options->search;
  search.output_directory = "fuzz-failures";
  CLI::App& command = *app.add_subcommand(
      "fuzz", "Search random scenarios with faults for a broken promise or a missed recovery");
  command.option_defaults()->always_capture_default();
  command.add_option("--first-seed", search.first_seed, "First seed")
      ->check(CLI::Range(std::int64_t{0}, max_seed).description(""));
  command.add_option("--seed-count", search.seed_count, "Number of consecutive seeds")
      ->check(CLI::Range(std::int64_t{1}, max_seed).description(""));
  command.add_flag_callback(
      "--wide", [options] { options->search.distribution = ScenarioDistribution::wide; },
      "Draw up to 2,000 radios, terrain, low batteries and slow storage");
  command.add_option("--protocol", options->protocol_name, "Protocol that the radios run")
      ->check(make_protocol_validator());
  command.add_option("--threads", search.thread_count, "Seeds to run at once; 0 is one per core")
      ->check(CLI::Range(0, 256));
  command.add_option("--output", search.output_directory,
                     "Directory that receives a scenario for each failing seed");
  command.add_flag("--minimize", search.should_minimize,
                   "Remove the faults that a failure does not need from its scenario");
  command.callback([options, &command, &exit_status] {
    // The default directory is created only for a failing seed.
    if (command.count("--output") > 0) {
      prepare_output_files(std::vector{options->search.output_directory / "seed-N"}, {});
    }
    exit_status = run_fuzz_command(*options);
  });
}

}  // namespace ridgeline
