#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <cmath>

#include "scenario/csv_reader.hpp"
#include "scenario/input_error.hpp"
#include "scenario/spreadsheet_number.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

/// Keeps only letters and digits, in lower case.
std::string normalize_column_name(std::string_view name) {
  std::string result = to_lowercase(name);
  std::erase_if(result, [](unsigned char character) { return std::isalnum(character) == 0; });
  return result;
}

/// `headings` are normalized.
auto find_heading(const std::vector<std::string>& headings, const CsvColumn& column) {
  auto heading = std::ranges::find(headings, normalize_column_name(column.name));
  for (const std::string_view alias : column.aliases) {
    if (heading == headings.end()) {
      heading = std::ranges::find(headings, normalize_column_name(alias));
    }
  }
  return heading;
}

std::vector<std::string_view> split_text(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  for (std::size_t start = 0; start <= text.size(); start += parts.back().size() + 1) {
    parts.push_back(text.substr(start, text.find(separator, start) - start));
  }
  return parts;
}

/// Returns how many lines of `record` would be data rows without quoting: they have each required
/// column, and a number in the first. Two stray quotes, such as ditto marks, are valid CSV that
/// merges such lines into one record.
std::size_t count_data_lines(std::string_view record, const CsvLayout& layout) {
  std::size_t required_cell_count = 0;
  for (std::size_t index = 0; index < layout.columns.size(); ++index) {
    if (layout.columns[index].is_required) {
      required_cell_count = std::max(required_cell_count, layout.cell_indices[index].value() + 1);
    }
  }
  std::size_t line_count = 0;
  for (const std::string_view line : split_text(record, '\n')) {
    const std::vector<std::string_view> cells = split_text(line, layout.separator);
    if (cells.size() >= required_cell_count &&
        parse_number(trim_whitespace(cells[layout.cell_indices.front().value()]))) {
      ++line_count;
    }
  }
  return line_count;
}

}  // namespace

CsvBlock::CsvBlock(const CsvLayout& layout, std::string text, std::size_t first_line_number)
    : layout_(&layout), text_(std::move(text)), next_line_number_(first_line_number) {}

std::string_view CsvBlock::read_quoted_cell() {
  const std::size_t opening_line_number = next_line_number_;
  std::string& cell = quoted_cells_.emplace_back();
  for (++offset_; offset_ + 1 < text_.size(); ++offset_) {
    if (text_[offset_] == '"' && text_[++offset_] != '"') {
      const std::size_t quoted_size = cell.size();
      while (text_[offset_] != layout_->separator && text_[offset_] != '\n') {
        cell += text_[offset_++];
      }
      // On a later line, a quote that text follows opens another cell instead of closing this one.
      has_unclosed_quote_ |= next_line_number_ != opening_line_number &&
                             !trim_whitespace(std::string_view{cell}.substr(quoted_size)).empty();
      return cell;
    }
    next_line_number_ += text_[offset_] == '\n' ? 1 : 0;
    cell += text_[offset_];
  }
  has_unclosed_quote_ = true;
  return {};
}

std::string_view CsvBlock::read_cell() {
  while (text_[offset_] == ' ') {
    ++offset_;
  }
  if (text_[offset_] == '"') {
    return read_quoted_cell();
  }
  const std::string_view rest = std::string_view{text_}.substr(offset_);
  const char separator = layout_->separator;
  std::size_t size = 0;
  while (rest[size] != separator && rest[size] != '\n') {
    ++size;
  }
  offset_ += size;
  return rest.substr(0, size);
}

bool CsvBlock::read_record() {
  if (offset_ == text_.size()) {
    return false;
  }
  line_number_ = next_line_number_++;
  const std::size_t start_offset = offset_;
  has_unclosed_quote_ = false;
  cells_.clear();
  quoted_cells_.clear();
  do {
    cells_.push_back(trim_whitespace(read_cell()));
  } while (text_[offset_++] != '\n');
  record_ = std::string_view{text_}.substr(start_offset, offset_ - start_offset);
  written_cell_count_ = cells_.size();
  while (!cells_.empty() && cells_.back().empty()) {
    cells_.pop_back();
  }
  return true;
}

std::optional<std::vector<std::optional<std::size_t>>> CsvBlock::match_header() const {
  std::vector<std::string> names(cells_.size());
  std::transform(cells_.begin(), cells_.end(), names.begin(), normalize_column_name);
  std::vector<std::optional<std::size_t>> cell_indices;
  for (const CsvColumn& column : layout_->columns) {
    const auto name = find_heading(names, column);
    if (name == names.end()) {
      if (column.is_required) {
        return std::nullopt;
      }
      cell_indices.emplace_back();
    } else if (std::ranges::count(names, *name) > 1) {
      throw InputError(fmt::format("{}:{}: the header has more than one {} column", layout_->path,
                                   line_number_, column.name));
    } else {
      cell_indices.emplace_back(name - names.cbegin());
    }
  }
  return cell_indices;
}

bool CsvBlock::read_row() {
  while (read_record()) {
    const bool is_multiline = next_line_number_ > line_number_ + 1;
    if (has_unclosed_quote_ || (is_multiline && count_data_lines(record_, *layout_) > 1)) {
      throw InputError(
          fmt::format("{}:{}: a quoted cell has no closing quote in its row; add one, or remove "
                      "the opening quote",
                      layout_->path, line_number_));
    }
    if (cells_.size() > layout_->header_cell_count) {
      throw InputError(fmt::format(
          "{}:{}: the row has {} cells, but the header has {}; quote cells that contain {:?}",
          layout_->path, line_number_, cells_.size(), layout_->header_cell_count,
          layout_->separator));
    }
    // The first column is numeric in data rows, so most rows need no comparison with the header.
    const std::string_view first_cell = get_text(0);
    const bool starts_with_digit =
        !first_cell.empty() && first_cell.front() >= '0' && first_cell.front() <= '9';
    if (starts_with_digit || (!cells_.empty() && match_header() != layout_->cell_indices)) {
      return true;
    }
  }
  return false;
}

std::string_view CsvBlock::get_text(std::size_t column_index) const {
  const std::optional<std::size_t> cell_index = layout_->cell_indices[column_index];
  return cell_index && *cell_index < cells_.size() ? cells_[*cell_index] : std::string_view{};
}

std::optional<double> CsvBlock::find_number(std::size_t column_index) const {
  const std::string_view text = get_text(column_index);
  const auto value = parse_spreadsheet_number(text, layout_->decimal_mark.value_or('.'));
  // Spreadsheets separate cells with semicolons where a point groups thousands.
  if (value && !layout_->decimal_mark &&
      text.find_first_of(layout_->separator == ';' ? ",." : ",") != std::string_view::npos &&
      !find_decimal_mark(text)) {
    throw_cell_error(column_index,
                     "ambiguous between decimals and thousands; save the file with commas between "
                     "cells, decimal points and no thousands separators");
  }
  return value;
}

double CsvBlock::get_number(std::size_t column_index) const {
  const std::optional<double> value = find_number(column_index);
  if (!value) {
    throw_cell_error(column_index, fmt::format("expected a number with the decimal mark {:?}",
                                               layout_->decimal_mark.value_or('.')));
  }
  return *value;
}

std::size_t CsvBlock::get_index(std::size_t column_index, std::size_t count) const {
  const double value = find_number(column_index).value_or(-1);
  if (value < 0 || value >= static_cast<double>(count) || value != std::floor(value)) {
    throw_cell_error(column_index, fmt::format("expected an integer from 0 to {}", count - 1));
  }
  return static_cast<std::size_t>(value);
}

bool CsvBlock::get_flag(std::size_t column_index) const {
  const std::string_view text = get_text(column_index);
  if (text == "0" || text == "1") {
    return text == "1";
  }
  const std::string word = to_lowercase(text);
  const auto number = parse_spreadsheet_number(text, layout_->decimal_mark.value_or('.'));
  if (word == "true" || word == "yes" || number == 1) {
    return true;
  }
  if (word == "false" || word == "no" || number == 0) {
    return false;
  }
  throw_cell_error(column_index, "expected 0 or 1");
}

void CsvBlock::throw_cell_error(std::size_t column_index, std::string_view cause) const {
  if (!is_valid_utf8(get_text(column_index))) {
    cause = "not UTF-8, and the file does not state its encoding; save it as \"CSV UTF-8\"";
  }
  throw InputError(fmt::format("{}:{}: {} = {}: {}", layout_->path, line_number_,
                               layout_->columns[column_index].name,
                               quote_text(get_text(column_index)), cause));
}

}  // namespace ridgeline
