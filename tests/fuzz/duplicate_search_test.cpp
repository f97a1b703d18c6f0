// Devices that run with the numbers of other radios.
#include <gtest/gtest.h>

#include <vector>

#include "fuzz/fault_search.hpp"
#include "fuzz/random_scenario.hpp"
#include "medium/test_scenario.hpp"
#include "scenario/input_error.hpp"
#include "simulator/simulation.hpp"
#include "support/temporary_directory.hpp"

namespace ridgeline {
namespace {

constexpr RadioId duplicated_radio = 0;

Report simulate_scenario(const Scenario& scenario) {
  SimulationOptions options;
  options.thread_count = 1;
  return run_simulation(scenario, Protocol(default_protocol_name), options);
}

/// The last of seven radios in a line runs with the first one's number from 60 s to 200 s.
Scenario make_line_scenario() {
  std::vector<Vector2> positions_m;
  positions_m.reserve(7);
  for (int radio = 0; radio < 7; ++radio) {
    positions_m.push_back({radio * 900.0, 0});
  }
  Scenario scenario = make_static_scenario(positions_m, 600);
  scenario.channel.range_m = 1500;
  Fault& fault = scenario.faults.emplace_back(make_fault(FaultKind::crash, {6}, 60, 140));
  fault.storage = CrashStorage::empty;
  fault.duplicate_number = duplicated_radio;
  return scenario;
}

TEST(DuplicateSearchTest, WrongEntriesOfTheDuplicatedNumberAreReportedSeparatelyAndEnd) {
  const Report report = simulate_scenario(make_line_scenario());
  EXPECT_EQ(report.violations.get_failure_count(), 0) << format_summary(report);
  const nlohmann::ordered_json json = convert_report_to_json(report).at("duplicate_numbers");
  EXPECT_EQ(json.at("subjects"), nlohmann::ordered_json::array({duplicated_radio}));
  EXPECT_GT(json.at("violation_count"), 0);
  EXPECT_GT(json.at("last_wrong_position_s"), 90);
  EXPECT_LT(json.at("last_wrong_position_s"), 320);
}

TEST(DuplicateSearchTest, ViolationsOfOtherSubjectsStillCount) {
  ViolationLog log;
  log.duplicated_subjects = {duplicated_radio};
  const auto format_detail = [] { return "detail"; };
  log.add_violation({0, 2, duplicated_radio, Check::radius, {}}, format_detail);
  log.add_violation({0, duplicated_radio, 1, Check::radius, {}}, format_detail);
  log.add_violation({0, duplicated_radio, duplicated_radio, Check::airtime, {}}, format_detail);
  EXPECT_EQ(log.duplicated_count, 1);
  EXPECT_EQ(log.get_failure_count(), 2);
}

TEST(DuplicateSearchTest, WrittenScenarioKeepsTheNumberAndNeedsEmptyStorage) {
  const TemporaryDirectory directory;
  const Scenario scenario = draw_scenario(first_duplicate_seed);
  ASSERT_TRUE(scenario.faults.back().duplicate_number);
  const std::filesystem::path path = write_scenario(scenario, directory.get_path());
  EXPECT_EQ(load_scenario(path).faults, scenario.faults);
  const std::vector<std::string> overrides = {
      "fault=[{at_s=1,kind='crash',radios=[0],duplicate_number=1}]"};
  EXPECT_THROW(load_scenario(path, overrides), InputError);
}

TEST(DuplicateSearchTest, NoOtherEntryIsWrongInTheFirstSmallScenarios) {
  std::uint64_t duplicated_count = 0;
  for (std::uint64_t seed = first_duplicate_seed; seed < first_duplicate_seed + 50; ++seed) {
    const Scenario scenario = draw_scenario(seed);
    if (scenario.get_radio_count() > 30) {
      continue;
    }
    const Report report = simulate_scenario(scenario);
    duplicated_count += report.violations.duplicated_count;
    for (const Check check : {Check::radius, Check::authenticity, Check::staleness}) {
      EXPECT_EQ(report.violations.get_count(check), 0) << format_summary(report);
    }
  }
  EXPECT_GT(duplicated_count, 0);
}

}  // namespace
}  // namespace ridgeline
