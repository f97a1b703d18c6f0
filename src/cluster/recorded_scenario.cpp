#include "cluster/recorded_scenario.hpp"

#include <fmt/format.h>

#include <array>
#include <string_view>

#include "scenario/input_error.hpp"
#include "scenario/table_reader.hpp"

namespace ridgeline {
namespace {

struct FormerDefault {
  /// The newest record version that was written with this default.
  std::uint8_t last_format_version;
  std::string_view key;
  std::string_view value;
};

/// In descending order of `last_format_version`, because the last assignment of a key takes effect.
constexpr auto former_defaults = std::to_array<FormerDefault>({
    {4, "incident.confine_movement", "false"},
    {3, "radio.carrier_sense_us", "0"},
    {3, "radio.rssi_bias_db", "0"},
    {3, "radio.rssi_noise_db", "0"},
    {3, "radio.late_capture", "true"},
    {3, "channel.range_m", "2500"},
    {3, "terrain.model", "pessimistic"},
    {3, "terrain.crs", "local"},
    {3, "terrain.elevation_unit", "m"},
});

}  // namespace

Scenario load_recorded_scenario(const std::filesystem::path& path,
                                const std::vector<std::string>& overrides,
                                std::uint8_t format_version) {
  const toml::table document = parse_toml_file(path.string(), overrides);
  std::vector<std::string> assignments = overrides;
  for (const auto& [last_format_version, key, value] : former_defaults) {
    // Such a key would create its table, which is an error without the table's files.
    const std::string_view table = key.substr(0, key.find('.'));
    const bool is_applicable =
        (table != "terrain" && table != "incident") || document.contains(table);
    if (format_version <= last_format_version && is_applicable && !document.at_path(key)) {
      assignments.push_back(fmt::format("{}={}", key, value));
    }
  }
  try {
    return load_scenario(path, assignments);
  } catch (const MissingCrsError&) {
    // Before version 6, such a grid was read as local meters.
    if (format_version >= 6) {
      throw;
    }
  }
  assignments.emplace_back("terrain.crs=local");
  return load_scenario(path, assignments);
}

}  // namespace ridgeline
