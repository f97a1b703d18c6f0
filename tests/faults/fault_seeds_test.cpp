// Each fault scenario on ten consecutive seeds.
#include <gtest/gtest.h>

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
    return get_scenario_name(path) + "_" + std::to_string(seed);
  }

  std::filesystem::path path;
  int seed = 0;
};

std::ostream& operator<<(std::ostream& stream, const FaultRun& run) {
  return stream << run.get_name();
}

std::vector<FaultRun> list_runs() {
  std::vector<FaultRun> runs;
  for (const std::filesystem::path& path : list_scenario_paths()) {
    for (int seed = first_seed; seed < first_seed + 10; ++seed) {
      runs.push_back({path, seed});
    }
  }
  return runs;
}

std::vector<SearchFailure> simulate_failures(const FaultRun& run) {
  const std::vector<std::string> overrides = {"seed=" + std::to_string(run.seed)};
  return find_failures(simulate_scenario(load_scenario(run.path, overrides)));
}

using FaultSeedTest = testing::TestWithParam<FaultRun>;

TEST_P(FaultSeedTest, KeepsEveryPromiseAndRecovers) {
  for (const SearchFailure& failure : simulate_failures(GetParam())) {
    ADD_FAILURE() << failure.description;
  }
}

INSTANTIATE_TEST_SUITE_P(Files, FaultSeedTest, testing::ValuesIn(list_runs()));

}  // namespace
}  // namespace ridgeline
