#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "simulator/simulation.hpp"

namespace ridgeline {

inline Protocol make_protocol(std::string_view name = default_protocol_name) {
  return Protocol(name);
}

/// Simulates `file_name` of scenarios/suite on one thread.
inline Report simulate_suite_case(const std::string& file_name,
                                  const std::vector<std::string>& overrides,
                                  std::string_view protocol_name = default_protocol_name) {
  const std::filesystem::path path =
      std::filesystem::path(RIDGELINE_FAULT_SCENARIO_DIRECTORY).parent_path() / "suite" / file_name;
  SimulationOptions options;
  options.thread_count = 1;
  return run_simulation(load_scenario(path, overrides), make_protocol(protocol_name), options);
}

}  // namespace ridgeline
