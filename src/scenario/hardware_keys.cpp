#include "scenario/hardware_keys.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "scenario/number_keys.hpp"
#include "scenario/radio_profile.hpp"
#include "scenario/radio_region.hpp"

namespace ridgeline {
namespace {

/// Returns the name of the element of `entries` that `key` selects. It may be `"none"`.
template <typename Entry>
std::string_view read_name(TableReader& table, std::string_view key, std::span<const Entry> entries,
                           std::string_view default_name) {
  std::vector<std::string_view> names = {"none"};
  std::ranges::transform(entries, std::back_inserter(names), &Entry::name);
  std::size_t index = names.size();
  table.read_choice(key, index, names);
  return index < names.size() ? names[index] : default_name;
}

/// Throws if `key` is present with a value other than `expected`.
void require_value(TableReader& table, std::string_view key, double value, double expected,
                   std::string_view source) {
  if (table.find_node(key) != nullptr && value != expected) {
    table.throw_key_error(key, fmt::format("{} gives {}; remove this key", source, expected));
  }
}

/// A profile's sensitivity holds only for its own modulation.
void check_profile_modulation(TableReader& table, const RadioProfile& profile,
                              const RadioParameters& radio) {
  const std::string source = fmt::format("radio.profile = \"{}\"", profile.name);
  const RadioParameters& expected = profile.radio;
  require_value(table, "bitrate_bps", radio.bitrate_bps, expected.bitrate_bps, source);
  require_value(table, "spreading_factor", radio.spreading_factor, expected.spreading_factor,
                source);
  require_value(table, "bandwidth_hz", radio.bandwidth_hz, expected.bandwidth_hz, source);
}

}  // namespace

Scenario read_hardware_defaults(TableReader& root) {
  auto table = root.find_table("radio");
  if (!table) {
    return {};
  }
  const std::string_view profile_name = read_name(*table, "profile", list_radio_profiles(), "");
  const RadioProfile* profile = find_radio_profile(profile_name);
  return make_default_scenario(profile_name,
                               read_name(*table, "region", list_radio_regions(),
                                         profile != nullptr ? profile->region_name : ""));
}

void resolve_modulation(TableReader& radio_table, Scenario& scenario) {
  radio_table.find_node("profile");
  radio_table.find_node("region");
  RadioParameters& radio = scenario.radio;
  if (const RadioProfile* profile = find_radio_profile(scenario.radio_profile)) {
    check_profile_modulation(radio_table, *profile, radio);
  }
  if (radio.bandwidth_hz == 0 &&
      (radio.spreading_factor != 0 || find_radio_region(scenario.radio_region) != nullptr)) {
    radio_table.throw_key_error("bandwidth_hz",
                                "radio.spreading_factor and radio.region need this key");
  }
  if (radio.spreading_factor == 0) {
    for (const std::string_view key : {"coding_rate", "preamble_symbols"}) {
      if (radio_table.find_node(key) != nullptr) {
        radio_table.throw_key_error(key, "applies only to LoRa; set radio.spreading_factor");
      }
    }
    return;
  }
  if (radio.spreading_factor < 7) {
    radio_table.throw_key_error("spreading_factor", "expected 7 to 12, or 0 for FSK");
  }
  const RadioParameters derived = derive_lora_means(radio);
  const std::string_view source = "the LoRa modulation";
  require_value(radio_table, "bitrate_bps", radio.bitrate_bps, derived.bitrate_bps, source);
  require_value(radio_table, "overhead_bytes", radio.overhead_bytes, derived.overhead_bytes,
                source);
  radio = derived;
  if (radio.bitrate_bps < min_bitrate_bps) {
    radio_table.throw_key_error(
        "spreading_factor",
        fmt::format("gives {:.0f} bit/s at bandwidth_hz = {}, and the minimum is {}",
                    radio.bitrate_bps, radio.bandwidth_hz, min_bitrate_bps));
  }
}

void check_region_rules(TableReader& root, const Scenario& scenario) {
  if (const std::optional<RegionError> error = find_region_error(scenario)) {
    // The region's own defaults keep its rules, so the key's table is present.
    root.find_table(error->table_name).value_or(root).throw_key_error(error->key, error->cause);
  }
}

}  // namespace ridgeline
