#include "scenario/input_path.hpp"

#include <fmt/format.h>

namespace ridgeline {

std::filesystem::path find_input_path(TableReader& table, std::string_view key,
                                      Scenario& scenario) {
  const auto name = table.find_string(key);
  if (!name) {
    return {};
  }
  std::filesystem::path path = scenario.path.parent_path() / *name;
  std::error_code error;
  if (!std::filesystem::exists(std::filesystem::status(path, error))) {
    table.throw_key_error(key, fmt::format("cannot read {}: {}", path.string(), error.message()));
  }
  scenario.input_paths.push_back(path);
  return path;
}

}  // namespace ridgeline
