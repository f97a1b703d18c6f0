#pragma once

#include <algorithm>
#include <filesystem>
#include <string>
#include <vector>

namespace ridgeline {

/// Returns the files of scenarios/faults, sorted by name.
inline std::vector<std::filesystem::path> list_scenario_paths() {
  const std::filesystem::directory_iterator entries(RIDGELINE_FAULT_SCENARIO_DIRECTORY);
  std::vector<std::filesystem::path> paths(begin(entries), end(entries));
  std::sort(paths.begin(), paths.end());
  return paths;
}

/// Returns the stem of `path` as an identifier.
inline std::string get_scenario_name(const std::filesystem::path& path) {
  std::string name = path.stem();
  std::replace(name.begin(), name.end(), '-', '_');
  return name;
}

}  // namespace ridgeline
