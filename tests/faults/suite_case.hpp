#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "simulator/simulation.hpp"

namespace ridgeline {

inline Protocol make_protocol() { return Protocol(default_protocol_name); }

inline Report simulate_scenario(const Scenario& scenario, std::uint32_t thread_count = 1) {
  SimulationOptions options;
  options.thread_count = thread_count;
  return run_simulation(scenario, make_protocol(), options);
}

/// Simulates `file_name` of scenarios/suite on one thread.
inline Report simulate_suite_case(const std::string& file_name,
                                  const std::vector<std::string>& overrides) {
  const std::filesystem::path path =
      std::filesystem::path(RIDGELINE_FAULT_SCENARIO_DIRECTORY).parent_path() / "suite" / file_name;
  return simulate_scenario(load_scenario(path, overrides));
}

}  // namespace ridgeline
