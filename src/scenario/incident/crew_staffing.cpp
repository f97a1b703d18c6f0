#include "scenario/incident/crew_staffing.hpp"

#include <fmt/format.h>
#include <utf8proc.h>

#include <algorithm>
#include <cstdlib>
#include <map>
#include <memory>
#include <set>

#include "scenario/input_error.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

std::vector<std::string> split_names(std::string_view text) {
  std::vector<std::string> names;
  while (!text.empty()) {
    const std::size_t size = std::min(text.find_first_of(";\n"), text.size());
    if (const std::string_view name = trim_whitespace(text.substr(0, size)); !name.empty()) {
      names.push_back(to_single_line(name));
    }
    text.remove_prefix(std::min(size + 1, text.size()));
  }
  return names;
}

}  // namespace

std::string make_identity_key(std::string_view name) {
  utf8proc_uint8_t* folded = nullptr;
  const utf8proc_ssize_t size = utf8proc_map(
      reinterpret_cast<const utf8proc_uint8_t*>(name.data()), std::ssize(name), &folded,
      static_cast<utf8proc_option_t>(UTF8PROC_STABLE | UTF8PROC_COMPOSE | UTF8PROC_COMPAT |
                                     UTF8PROC_CASEFOLD | UTF8PROC_IGNORE | UTF8PROC_LUMP));
  const std::unique_ptr<utf8proc_uint8_t, decltype(&std::free)> owner(folded, &std::free);
  if (size < 0) {
    throw InputError(fmt::format("{}: {}", quote_text(name), utf8proc_errmsg(size)));
  }
  std::string key(trim_whitespace(std::string(folded, folded + size)));
  const auto are_spaces = [](char first, char second) { return first == ' ' && second == ' '; };
  key.erase(std::unique(key.begin(), key.end(), are_spaces), key.end());
  return key;
}

Duty read_duty(const CsvBlock& row, std::size_t column_index) {
  static const std::map<std::string, Duty> duties = {
      {"", Duty::on_shift},         {"on", Duty::on_shift},        {"onshift", Duty::on_shift},
      {"onduty", Duty::on_shift},   {"active", Duty::on_shift},    {"assigned", Duty::on_shift},
      {"off", Duty::off_shift},     {"offshift", Duty::off_shift}, {"offduty", Duty::off_shift},
      {"released", Duty::released}, {"demob", Duty::released},     {"demobilized", Duty::released}};
  const auto duty = duties.find(normalize_name(row.get_text(column_index)));
  if (duty == duties.end()) {
    row.throw_cell_error(column_index, "expected on shift, off shift, released or an empty cell");
  }
  return duty->second;
}

std::vector<std::string> read_members(const CsvBlock& row, std::size_t column_index,
                                      std::size_t head_count) {
  if (!is_valid_utf8(row.get_text(column_index))) {
    row.throw_cell_error(column_index, "not UTF-8");
  }
  std::vector<std::string> names = split_names(row.get_text(column_index));
  if (names.size() > head_count) {
    row.throw_cell_error(column_index, fmt::format("{} names exceed the head count of {}",
                                                   names.size(), head_count));
  }
  std::set<std::string> keys;
  for (const std::string& name : names) {
    if (name.size() > max_roster_text_bytes) {
      row.throw_cell_error(
          column_index, fmt::format("a name exceeds the limit of {} bytes", max_roster_text_bytes));
    }
    if (parse_number(name)) {
      row.throw_cell_error(column_index,
                           "expected names; the number of people belongs in the column Head count");
    }
    if (names.size() == 1 && head_count > 1 && name.find(',') != std::string::npos) {
      row.throw_cell_error(column_index,
                           "this may be one name or several; separate names with semicolons, and "
                           "write a single one without a comma");
    }
    if (!keys.insert(make_identity_key(name)).second) {
      row.throw_cell_error(column_index, fmt::format("{} is listed twice", quote_text(name)));
    }
  }
  return names;
}

}  // namespace ridgeline
