#include "scenario/roster.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <iomanip>

#include "scenario/csv_reader.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

enum Column : std::uint8_t { radio_column, name_column, crew_column, role_column, division_column };

}  // namespace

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

Roster read_roster(const std::filesystem::path& path, std::size_t radio_count,
                   std::vector<std::string>& warnings) {
  CsvReader reader(path,
                   {{"radio"}, {"name"}, {"crew", false}, {"role", false}, {"division", false}});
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
      const RosterEntry entry{
          read_roster_text(*block, name_column), read_roster_text(*block, crew_column),
          read_roster_text(*block, role_column), read_roster_text(*block, division_column)};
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
  stream << "radio,name,crew,role,division\n";
  for (std::size_t radio_id = 0; radio_id < roster.size(); ++radio_id) {
    const RosterEntry& entry = roster[radio_id];
    stream << radio_id;
    for (const std::string& text : {entry.name, entry.crew, entry.role, entry.division}) {
      // A leading space, which the reader trims, stops a spreadsheet from evaluating the text.
      const bool is_formula = text.find_first_of("=+-@") == 0;
      stream << ',' << std::quoted(is_formula ? ' ' + text : text, '"', '"');
    }
    stream << '\n';
  }
}

}  // namespace ridgeline
