#include "fuzz/fault_search.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <stdexcept>

#include "fuzz/broken_node.hpp"
#include "fuzz/random_scenario.hpp"

namespace ridgeline {
namespace {

std::vector<SeedResult> collect_results(const SearchOptions& options,
                                        const ScenarioRunner& run_scenario) {
  std::vector<SeedResult> results;
  search_faults(options, run_scenario,
                [&](const SeedResult& result) { results.push_back(result); });
  return results;
}

/// The fixed quick set: seeds 1 to 200, in blocks that can run in parallel.
class QuickSearchTest : public testing::TestWithParam<int> {};
constexpr int quick_block_seed_count = 25;

TEST_P(QuickSearchTest, FindsNoFailure) {
  SearchOptions options;
  options.first_seed = GetParam();
  options.seed_count = quick_block_seed_count;
  options.thread_count = 1;
  SimulationOptions simulation;
  simulation.thread_count = 1;
  const Protocol protocol(default_protocol_name);
  std::uint64_t scored_entry_count = 0;
  for (const SeedResult& result : collect_results(options, [&](const Scenario& scenario) {
         return run_simulation(scenario, protocol, simulation);
       })) {
    scored_entry_count += result.scored_entry_count;
    for (const SearchFailure& failure : result.failures) {
      ADD_FAILURE() << failure.description;
    }
  }
  EXPECT_GT(scored_entry_count, 100'000);
}

INSTANTIATE_TEST_SUITE_P(FirstSeed, QuickSearchTest, testing::Range(1, 201, quick_block_seed_count),
                         testing::PrintToStringParamName());

INSTANTIATE_TEST_SUITE_P(FirstFlagSeed, QuickSearchTest, testing::Values(first_flag_seed),
                         testing::PrintToStringParamName());

class FailureOutputTest : public testing::Test {
 protected:
  FailureOutputTest() {
    options_.seed_count = 1;
    // The first seed with a small roster and several faults.
    while (draw_scenario(options_.first_seed).get_radio_count() > 10 ||
           draw_scenario(options_.first_seed).faults.size() < 5) {
      ++options_.first_seed;
    }
    options_.output_directory = testing::TempDir() + "fault-search-" + std::to_string(getpid());
  }
  void TearDown() override { std::filesystem::remove_all(options_.output_directory); }

  SearchOptions& get_options() { return options_; }

 private:
  SearchOptions options_;
};

TEST_F(FailureOutputTest, WrittenScenarioReproducesTheFailure) {
  const auto run_scenario = [](const Scenario& scenario) {
    return run_broken_protocol(scenario, shift_estimate);
  };
  const SeedResult result = collect_results(get_options(), run_scenario).at(0);
  ASSERT_FALSE(result.failures.empty());
  const Report report = run_scenario(load_scenario(result.scenario_path));
  EXPECT_EQ(find_failures(report).at(0).description, result.failures.at(0).description);
  EXPECT_EQ(convert_report_to_json(report).dump(),
            convert_report_to_json(run_scenario(draw_scenario(result.seed))).dump());
}

TEST_F(FailureOutputTest, WrittenScenarioKeepsTerrainBatteryAndStorage) {
  SearchOptions& options = get_options();
  options.distribution = ScenarioDistribution::wide;
  options.first_seed = 130;
  const Scenario drawn = draw_scenario(options.first_seed, options.distribution);
  ASSERT_TRUE(drawn.terrain.grid && drawn.budget.initial_charge < 1 && drawn.storage.sync_ms > 5);
  const auto run_scenario = [](const Scenario& scenario) {
    return run_broken_protocol(scenario, shift_estimate);
  };
  const Scenario loaded = load_scenario(collect_results(options, run_scenario).at(0).scenario_path);
  EXPECT_EQ(loaded.terrain.grid->elevations_m, drawn.terrain.grid->elevations_m);
  EXPECT_EQ(convert_report_to_json(run_scenario(loaded)).dump(),
            convert_report_to_json(run_scenario(drawn)).dump());
}

TEST_F(FailureOutputTest, MinimizingKeepsOnlyTheFaultThatCausesAnException) {
  const Fault cause = draw_scenario(get_options().first_seed).faults.at(2);
  get_options().should_minimize = true;
  const auto run_scenario = [&](const Scenario& scenario) {
    if (std::count(scenario.faults.begin(), scenario.faults.end(), cause) > 0) {
      throw std::logic_error("overlapping frames");
    }
    Report report;
    report.minutes.resize(1);
    return report;
  };
  const SeedResult result = collect_results(get_options(), run_scenario).at(0);
  EXPECT_THAT(result.failures.at(0).description, testing::EndsWith("overlapping frames"));
  EXPECT_EQ(load_scenario(result.scenario_path).faults, std::vector{cause});
}

TEST(FaultSearchTest, ResultsArriveInSeedOrder) {
  SearchOptions options;
  options.first_seed = 7;
  options.seed_count = 40;
  options.thread_count = 4;
  const auto results = collect_results(
      options, [](const Scenario&) -> Report { throw std::logic_error("not simulated"); });
  ASSERT_EQ(results.size(), 40);
  for (std::size_t index = 0; index < results.size(); ++index) {
    EXPECT_EQ(results[index].seed, 7 + index);
  }
}

}  // namespace
}  // namespace ridgeline
