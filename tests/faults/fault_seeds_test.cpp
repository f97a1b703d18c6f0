// Each fault scenario on consecutive seeds on which nothing was tuned, with both protocols.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <map>
#include <ostream>
#include <string>
#include <vector>

#include "faults/fault_scenario.hpp"
#include "faults/suite_case.hpp"
#include "fuzz/fault_search.hpp"
#include "simulator/simulation.hpp"

namespace ridgeline {
namespace {

constexpr int first_seed = 9001;

struct FaultRun {
  [[nodiscard]] std::string get_name() const {
    return protocol_name + "_" + get_scenario_name(path) + "_" + std::to_string(seed);
  }

  std::string protocol_name;
  std::filesystem::path path;
  int seed = 0;
};

std::ostream& operator<<(std::ostream& stream, const FaultRun& run) {
  return stream << run.get_name();
}

/// Returns the kinds of failure that the run is known to have, or an empty string.
std::string get_known_failure_kinds(const FaultRun& run) {
  const std::map<std::string, std::string> kinds_by_name = {
      {"slotted_overlapping_9001", "vanished outdated"},
  };
  const auto entry = kinds_by_name.find(run.get_name());
  return entry == kinds_by_name.end() ? "" : entry->second;
}

std::vector<FaultRun> list_runs(bool has_known_failure) {
  std::vector<FaultRun> runs;
  for (const auto& [protocol_name, seed_count] : {std::pair("ridgeline", 10), {"slotted", 1}}) {
    for (const std::filesystem::path& path : list_scenario_paths()) {
      for (int seed = first_seed; seed < first_seed + seed_count; ++seed) {
        const FaultRun run{protocol_name, path, seed};
        if (get_known_failure_kinds(run).empty() != has_known_failure) {
          runs.push_back(run);
        }
      }
    }
  }
  return runs;
}

std::vector<SearchFailure> simulate_failures(const FaultRun& run) {
  const std::vector<std::string> overrides = {"seed=" + std::to_string(run.seed)};
  SimulationOptions options;
  options.thread_count = 1;
  return find_failures(run_simulation(load_scenario(run.path, overrides),
                                      make_protocol(run.protocol_name), options));
}

using FaultSeedTest = testing::TestWithParam<FaultRun>;

TEST_P(FaultSeedTest, KeepsEveryPromiseAndRecovers) {
  for (const SearchFailure& failure : simulate_failures(GetParam())) {
    ADD_FAILURE() << failure.description;
  }
}

INSTANTIATE_TEST_SUITE_P(Files, FaultSeedTest, testing::ValuesIn(list_runs(false)));

using ExpectedFailureFaultSeedTest = testing::TestWithParam<FaultRun>;

TEST_P(ExpectedFailureFaultSeedTest, KeepsEveryPromiseAndRecovers) {
  std::string failure_kinds;
  for (const SearchFailure& failure : simulate_failures(GetParam())) {
    failure_kinds += (failure_kinds.empty() ? "" : " ") + failure.kind;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failure_kinds, ""), "failure_kinds");
  EXPECT_EQ(failure_kinds, get_known_failure_kinds(GetParam()));
}

INSTANTIATE_TEST_SUITE_P(Files, ExpectedFailureFaultSeedTest, testing::ValuesIn(list_runs(true)));

}  // namespace
}  // namespace ridgeline
