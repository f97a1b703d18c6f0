#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "scenario/fault_table.hpp"
#include "scenario/input_error.hpp"
#include "scenario/number_keys.hpp"
#include "scenario/scenario.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

std::string format_parameter_table(const Scenario& scenario, std::string_view name) {
  std::string text = fmt::format("\n[{}]\n", name);
  visit_number_keys(scenario, name, [&](std::string_view key, auto value, ValueRange /*range*/) {
    text += fmt::format("{} = {}\n", key, value);
  });
  if (name == "radio") {
    const auto levels =
        std::span(scenario.radio.tx_power_dbm).first(scenario.radio.power_level_count);
    text += fmt::format("tx_power_dbm = [{}]\n", fmt::join(levels, ", "));
    text += fmt::format("late_capture = {}\n", scenario.radio.late_capture);
  } else if (name == "terrain") {
    text += "grid = \"terrain.asc\"\n";
  }
  return text;
}

std::string format_scenario(const Scenario& scenario, bool has_roster) {
  std::string text =
      fmt::format("seed = {}\nduration_s = {}\ntracks = \"tracks.csv\"\n{}", scenario.seed,
                  scenario.duration_s, has_roster ? "roster = \"roster.csv\"\n" : "");
  for (const std::string_view name : parameter_table_names) {
    if (name != "terrain" || scenario.terrain.grid) {
      text += format_parameter_table(scenario, name);
    }
  }
  if (!scenario.protocol_settings.empty()) {
    text += "\n[protocol]\n";
  }
  for (const ProtocolSetting& setting : scenario.protocol_settings) {
    text += fmt::format("{} = {}\n", setting.name, setting.value);
  }
  for (const Fault& fault : scenario.faults) {
    text.append("\n").append(format_fault(fault));
  }
  return text;
}

}  // namespace

std::filesystem::path write_scenario(const Scenario& scenario,
                                     const std::filesystem::path& output_directory) {
  std::error_code error;
  std::filesystem::create_directories(output_directory, error);
  if (error) {
    throw InputError(fmt::format("{}: cannot create the directory: {}", output_directory.string(),
                                 error.message()));
  }
  write_tracks(*scenario.tracks, output_directory / "tracks.csv");
  const bool has_roster = std::any_of(scenario.roster.begin(), scenario.roster.end(),
                                      [](const auto& entry) { return entry != RosterEntry{}; });
  if (has_roster) {
    write_roster(scenario.roster, output_directory / "roster.csv");
  }
  if (scenario.terrain.grid) {
    write_elevation_grid(*scenario.terrain.grid, output_directory / "terrain.asc");
  }
  std::filesystem::path path = output_directory / "scenario.toml";
  write_text_file(path,
                  [&](std::ostream& stream) { stream << format_scenario(scenario, has_roster); });
  return path;
}

}  // namespace ridgeline
