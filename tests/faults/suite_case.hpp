#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "simulator/simulation.hpp"

namespace ridgeline {

inline Protocol make_protocol() { return Protocol(default_protocol_name); }

/// Simulates `file_name` of scenarios/suite on one thread.
inline Report simulate_suite_case(const std::string& file_name,
                                  const std::vector<std::string>& overrides) {
  const std::filesystem::path path =
      std::filesystem::path(RIDGELINE_FAULT_SCENARIO_DIRECTORY).parent_path() / "suite" / file_name;
  SimulationOptions options;
  options.thread_count = 1;
  return run_simulation(load_scenario(path, overrides), make_protocol(), options);
}

}  // namespace ridgeline
