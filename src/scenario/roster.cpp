#include "scenario/roster.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <cmath>

#include "scenario/csv_reader.hpp"
#include "scenario/csv_writer.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

enum Column : std::uint8_t {
  radio_column,
  name_column,
  crew_column,
  role_column,
  division_column,
  kind_column,
  latitude_column,
  longitude_column
};

double read_degrees(const CsvBlock& block, Column column, double limit_deg) {
  const double degrees = block.get_number(column);
  if (std::abs(degrees) > limit_deg) {
    block.throw_cell_error(column, fmt::format("must be from -{0} to {0}", limit_deg));
  }
  return degrees;
}

std::optional<GeodeticPosition> read_surveyed_position(const CsvBlock& block) {
  if (block.get_text(latitude_column).empty() && block.get_text(longitude_column).empty()) {
    return std::nullopt;
  }
  return GeodeticPosition{read_degrees(block, latitude_column, 90),
                          read_degrees(block, longitude_column, 180)};
}

}  // namespace

std::optional<RadioKind> find_radio_kind(std::string_view name) {
  const auto to_lower = [](unsigned char character) { return std::tolower(character); };
  for (std::size_t index = 0; index < radio_kind_names.size(); ++index) {
    if (std::ranges::equal(name, radio_kind_names.at(index), {}, to_lower)) {
      return static_cast<RadioKind>(index);
    }
  }
  return std::nullopt;
}

std::string describe_duty(Duty duty) {
  std::string text(get_duty_name(duty));
  std::ranges::replace(text, '_', ' ');
  return text;
}

std::string read_roster_text(const CsvBlock& block, std::size_t column_index) {
  const std::string_view text = block.get_text(column_index);
  if (!is_valid_utf8(text)) {
    block.throw_cell_error(column_index, "not UTF-8");
  }
  if (text.size() > max_roster_text_bytes) {
    block.throw_cell_error(column_index,
                           fmt::format("exceeds the limit of {} bytes", max_roster_text_bytes));
  }
  return to_single_line(text);
}

RadioKind read_radio_kind(const CsvBlock& block, std::size_t column_index,
                          const std::filesystem::path& path, std::vector<std::string>& warnings) {
  const std::string_view text = block.get_text(column_index);
  const std::optional<RadioKind> kind = find_radio_kind(text);
  if (!kind && !text.empty()) {
    warnings.push_back(
        fmt::format("{}:{}: kind = {} is not foot, vehicle or aircraft, and is ignored",
                    path.string(), block.get_line_number(), quote_text(text)));
  }
  return kind.value_or(RadioKind::unspecified);
}

Roster read_roster(const std::filesystem::path& path, std::size_t radio_count,
                   std::vector<std::string>& warnings) {
  CsvReader reader(path, {{"radio"},
                          {"name"},
                          {"crew", false},
                          {"role", false},
                          {"division", false},
                          {"kind", false},
                          {"surveyed_latitude_deg", false},
                          {"surveyed_longitude_deg", false}});
  Roster roster(radio_count);
  std::vector<std::size_t> line_numbers(radio_count);
  while (auto block = reader.read_block()) {
    while (block->read_row()) {
      if (block->get_text(radio_column).empty()) {
        warnings.push_back(fmt::format("{}:{}: the row with name = {} has no radio and is skipped",
                                       path.string(), block->get_line_number(),
                                       quote_text(block->get_text(name_column))));
        continue;
      }
      const std::size_t radio_id = block->get_index(radio_column, radio_count);
      const RosterEntry entry{read_roster_text(*block, name_column),
                              read_roster_text(*block, crew_column),
                              read_roster_text(*block, role_column),
                              read_roster_text(*block, division_column),
                              read_radio_kind(*block, kind_column, path, warnings),
                              read_surveyed_position(*block)};
      if (line_numbers[radio_id] != 0 && entry != roster[radio_id]) {
        block->throw_cell_error(radio_column, fmt::format("line {} lists this radio differently",
                                                          line_numbers[radio_id]));
      }
      roster[radio_id] = entry;
      line_numbers[radio_id] = block->get_line_number();
    }
  }
  return roster;
}

void write_roster(std::span<const RosterEntry> roster, std::ostream& stream) {
  const bool has_equipment = std::ranges::any_of(roster, [](const RosterEntry& entry) {
    return entry.kind != RadioKind::unspecified || entry.surveyed_position;
  });
  stream << "radio,name,crew,role,division"
         << (has_equipment ? ",kind,surveyed_latitude_deg,surveyed_longitude_deg\n" : "\n");
  for (std::size_t radio_id = 0; radio_id < roster.size(); ++radio_id) {
    const RosterEntry& entry = roster[radio_id];
    stream << radio_id;
    for (const std::string& text : {entry.name, entry.crew, entry.role, entry.division}) {
      stream << ',' << quote_csv_text(text);
    }
    if (has_equipment) {
      const std::optional<GeodeticPosition>& position = entry.surveyed_position;
      stream << ',' << get_kind_name(entry.kind) << ','
             << (position ? fmt::format("{},{}", position->latitude_deg, position->longitude_deg)
                          : ",");
    }
    stream << '\n';
  }
}

}  // namespace ridgeline
