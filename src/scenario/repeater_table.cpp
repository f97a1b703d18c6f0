#include "scenario/repeater_table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <iomanip>
#include <regex>
#include <sstream>

#include "scenario/radio_region.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

GeodeticPosition read_position(TableReader& table, GeodeticPosition origin) {
  GeodeticPosition position;
  table.require_key("latitude_deg");
  table.require_key("longitude_deg");
  table.read_number("latitude_deg", position.latitude_deg, {-90, 90});
  table.read_number("longitude_deg", position.longitude_deg, {-180, 180});
  const Vector2 position_m = LocalProjection(origin).to_local(position);
  if (std::max(std::abs(position_m.east), std::abs(position_m.north)) > max_coordinate_m) {
    table.throw_key_error(
        "latitude_deg",
        fmt::format("({}, {}) is {:.0f} km from [origin] at ({}, {}); the limit is {:.0f} km",
                    position.latitude_deg, position.longitude_deg, get_length(position_m) / 1000,
                    origin.latitude_deg, origin.longitude_deg, max_coordinate_m / 1000));
  }
  return position;
}

Repeater read_repeater(TableReader& table, const Scenario& scenario, std::size_t number) {
  Repeater repeater{.name = to_single_line(
                        table.find_string("name").value_or(fmt::format("Repeater {}", number))),
                    .position = read_position(table, scenario.origin),
                    .tx_power_dbm = scenario.radio.tx_power_dbm[0],
                    .battery_wh = scenario.budget.battery_wh};
  table.read_number("mast_height_m", repeater.mast_height_m, {0, max_mast_height_m});
  table.read_number("tx_power_dbm", repeater.tx_power_dbm, {-100, 60});
  table.read_number("battery_wh", repeater.battery_wh, {0.001, 1e6});
  table.reject_unknown_keys();
  if (repeater.name.size() > max_roster_text_bytes) {
    table.throw_key_error("name",
                          fmt::format("exceeds the limit of {} bytes", max_roster_text_bytes));
  }
  if (repeater.tx_power_dbm <= scenario.radio.sensitivity_dbm) {
    table.throw_key_error("tx_power_dbm", fmt::format("must exceed radio.sensitivity_dbm = {}",
                                                      scenario.radio.sensitivity_dbm));
  }
  if (const auto cause = find_power_error(scenario, repeater.tx_power_dbm)) {
    table.throw_key_error("tx_power_dbm", *cause);
  }
  return repeater;
}

}  // namespace

std::vector<Repeater> read_repeaters(TableReader& root, const Scenario& scenario) {
  std::vector<Repeater> repeaters;
  for (TableReader& table : root.find_tables("repeater")) {
    repeaters.push_back(read_repeater(table, scenario, repeaters.size() + 1));
  }
  return repeaters;
}

std::string format_repeater(const Repeater& repeater) {
  std::ostringstream name;
  name << std::quoted(repeater.name);
  return fmt::format(
      "[[repeater]]\nname = {}\nlatitude_deg = {}\nlongitude_deg = {}\nmast_height_m = {}\n"
      "tx_power_dbm = {}\nbattery_wh = {}\n",
      // TOML allows no literal DEL, and a name has no other control character.
      std::regex_replace(name.str(), std::regex("\x7F"), "\\u007F"), repeater.position.latitude_deg,
      repeater.position.longitude_deg, repeater.mast_height_m, repeater.tx_power_dbm,
      repeater.battery_wh);
}

}  // namespace ridgeline
