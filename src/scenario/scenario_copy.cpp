#include "scenario/scenario_copy.hpp"

#include <fmt/format.h>

#include "scenario/grid_protocol.hpp"
#include "scenario/input_error.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

std::filesystem::path get_grid_path(std::filesystem::path copy_path) {
  return copy_path.replace_filename("terrain.copy");
}

}  // namespace

void write_scenario_copy(const Scenario& scenario, const std::filesystem::path& copy_path) {
  write_text_file(copy_path,
                  [&](std::ostream& stream) { stream << open_input_file(scenario.path).rdbuf(); });
  if (scenario.terrain.grid) {
    write_text_file(get_grid_path(copy_path), [&](std::ostream& stream) {
      write_grid_response({make_map_grid(*scenario.terrain.grid), {}}, stream);
    });
  }
}

ElevationGrid read_grid_copy(const std::filesystem::path& copy_path) {
  const std::filesystem::path path = get_grid_path(copy_path);
  auto response = parse_grid_response(read_binary_file(path, /*max_size_mib=*/1));
  if (!response) {
    throw InputError(fmt::format("{}: expected a copy of the elevation grid", path.string()));
  }
  return std::move(response->grid);
}

}  // namespace ridgeline
