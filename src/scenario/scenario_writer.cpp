#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <span>

#include "scenario/contract_table.hpp"
#include "scenario/fault_table.hpp"
#include "scenario/input_error.hpp"
#include "scenario/key_change_table.hpp"
#include "scenario/landmarks.hpp"
#include "scenario/link_budget.hpp"
#include "scenario/number_keys.hpp"
#include "scenario/order_table.hpp"
#include "scenario/output_file.hpp"
#include "scenario/radio_profile.hpp"
#include "scenario/scenario.hpp"
#include "scenario/zone_table.hpp"

namespace ridgeline {
namespace {

std::string format_optional_keys(const Scenario& scenario, std::string_view table_name) {
  const Scenario default_scenario =
      make_default_scenario(scenario.radio_profile, scenario.radio_region);
  std::map<std::string_view, double> defaults;
  visit_optional_number_keys(
      default_scenario, table_name,
      [&](std::string_view key, double value, ValueRange /*range*/) { defaults[key] = value; });
  std::string text;
  visit_optional_number_keys(scenario, table_name,
                             [&](std::string_view key, double value, ValueRange /*range*/) {
                               if (value != defaults[key]) {
                                 text += fmt::format("{} = {}\n", key, value);
                               }
                             });
  if (table_name == "radio" && !scenario.radio_profile.empty()) {
    text += fmt::format("profile = \"{}\"\n", scenario.radio_profile);
  }
  if (table_name == "radio" && !scenario.radio_region.empty()) {
    text += fmt::format("region = \"{}\"\n", scenario.radio_region);
  }
  if (table_name == "channel" &&
      scenario.channel.mid_frame_fades != default_scenario.channel.mid_frame_fades) {
    text += fmt::format("mid_frame_fades = {}\n", scenario.channel.mid_frame_fades);
  }
  return text;
}

std::string format_parameter_table(const Scenario& scenario, std::string_view name) {
  std::string text = fmt::format("\n[{}]\n", name);
  visit_number_keys(scenario, name, [&](std::string_view key, auto value, ValueRange /*range*/) {
    // A derived range is omitted, so that it follows later changes to `[radio]`.
    if (key != "range_m" || scenario.channel.range_m != derive_range_m(scenario)) {
      text += fmt::format("{} = {}\n", key, value);
    }
  });
  text += format_optional_keys(scenario, name);
  if (name == "radio") {
    const auto levels =
        std::span(scenario.radio.tx_power_dbm).first(scenario.radio.power_level_count);
    text += fmt::format("tx_power_dbm = [{}]\n", fmt::join(levels, ", "));
    text += fmt::format("late_capture = {}\n", scenario.radio.late_capture);
  } else if (name == "terrain") {
    // `crs` and `elevation_unit` override any `terrain.prj` that the directory already holds.
    text += "grid = \"terrain.asc\"\ncrs = \"local\"\nelevation_unit = \"m\"\n";
    text += fmt::format("model = \"{}\"\n",
                        terrain_model_names.at(static_cast<std::size_t>(scenario.terrain.model)));
  }
  return text;
}

}  // namespace

std::string format_scenario(const Scenario& scenario, bool has_roster) {
  std::string text =
      fmt::format("seed = {}\nduration_s = {}\ntracks = \"tracks.csv\"\n{}", scenario.seed,
                  scenario.duration_s, has_roster ? "roster = \"roster.csv\"\n" : "");
  if (scenario.command_post) {
    text += fmt::format("command_post = {}\n", *scenario.command_post);
  }
  for (const std::string_view name : parameter_table_names) {
    const bool is_omitted = (name == "terrain" && !scenario.terrain.grid) ||
                            (name == "storage" && scenario.storage == StorageParameters{});
    if (!is_omitted) {
      text += format_parameter_table(scenario, name);
    }
  }
  text += format_contract(scenario.contract);
  if (!scenario.protocol_settings.empty()) {
    text += "\n[protocol]\n";
  }
  for (const ProtocolSetting& setting : scenario.protocol_settings) {
    text += fmt::format("{} = {}\n", setting.name, setting.value);
  }
  for (const Repeater& repeater : scenario.repeaters) {
    text.append("\n").append(format_repeater(repeater));
  }
  for (const Fault& fault : scenario.faults) {
    text.append("\n").append(format_fault(fault));
  }
  return text + format_key_changes(scenario.key_changes) + format_command_model(scenario.command) +
         format_orders(scenario.orders);
}

std::filesystem::path stage_scenario(const Scenario& scenario,
                                     const std::filesystem::path& output_directory,
                                     OutputTransaction& transaction) {
  std::error_code error;
  std::filesystem::create_directories(output_directory, error);
  if (error) {
    throw InputError(fmt::format("{}: cannot create the directory: {}", output_directory.string(),
                                 error.message()));
  }
  transaction.stage_file(output_directory / "tracks.csv", [&](std::ostream& stream) {
    write_tracks(std::span(*scenario.tracks).first(scenario.get_person_count()), stream);
  });
  const auto people =
      std::span(scenario.roster).first(scenario.roster.size() - scenario.repeaters.size());
  const bool has_roster =
      std::ranges::any_of(people, [](const auto& entry) { return entry != RosterEntry{}; });
  if (has_roster) {
    transaction.stage_file(output_directory / "roster.csv",
                           [&](std::ostream& stream) { write_roster(people, stream); });
  }
  if (scenario.terrain.grid) {
    transaction.stage_file(output_directory / "terrain.asc", [&](std::ostream& stream) {
      write_elevation_grid(*scenario.terrain.grid, stream);
    });
  }
  std::filesystem::path path = output_directory / "scenario.toml";
  std::string text = stage_landmarks(scenario, output_directory, transaction);
  text += format_scenario(scenario, has_roster);
  text += stage_zones(scenario, output_directory, transaction);
  transaction.stage_file(path, [&](std::ostream& stream) { stream << text; });
  return path;
}

std::filesystem::path write_scenario(const Scenario& scenario,
                                     const std::filesystem::path& output_directory) {
  OutputTransaction transaction;
  std::filesystem::path path = stage_scenario(scenario, output_directory, transaction);
  transaction.commit_files();
  return path;
}

}  // namespace ridgeline
