#include "scenario/generator/settings.hpp"

#include <fmt/format.h>

#include "scenario/scenario.hpp"
#include "scenario/table_reader.hpp"

namespace ridgeline {

GeneratorSettings read_generator_settings(TableReader& table, IncidentTimeS duration_s) {
  constexpr ValueRange extent_range_m{100, max_coordinate_m};
  GeneratorSettings settings;
  table.read_number("radio_count", settings.radio_count, {1, max_radio_count});
  table.read_choice("layout", settings.layout, layout_names);
  table.read_number("length_m", settings.length_m, extent_range_m);
  table.read_number("width_m", settings.width_m, extent_range_m);
  table.read_number("crew_size", settings.crew_size, {1, 100});
  table.read_number("vehicle_capacity", settings.vehicle_capacity, {1, 100});
  table.read_number("min_drive_m", settings.min_drive_m, {0, max_coordinate_m});
  table.read_number("camp_share", settings.camp_share, {0, 1});
  table.read_number("lookout_count", settings.lookout_count,
                    {0, static_cast<double>(settings.radio_count)});
  if (table.find_node("lookout_count") != nullptr && !settings.has_lookouts()) {
    table.throw_key_error("lookout_count", "requires the layout canyon or chain");
  }
  if (table.find_node("driving_share") != nullptr) {
    table.read_number("driving_share", settings.driving_share.emplace(), {0, 1});
  }
  table.read_number("departure_s", settings.departure_s, {0, max_duration_s});
  table.read_number("departure_share", settings.departure_share, {0, 1});
  table.reject_unknown_keys();
  if (table.find_node("departure_share") != nullptr) {
    table.require_key("departure_s");
  }
  if (static_cast<double>(settings.radio_count) * duration_s > max_generated_row_count) {
    table.throw_key_error("radio_count",
                          fmt::format("radio_count * duration_s must be at most {}, with "
                                      "duration_s = {}",
                                      max_generated_row_count, duration_s));
  }
  return settings;
}

}  // namespace ridgeline
