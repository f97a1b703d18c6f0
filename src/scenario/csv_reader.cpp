#include "scenario/csv_reader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "scenario/input_error.hpp"
#include "scenario/spreadsheet_number.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

constexpr std::size_t block_size_bytes = std::size_t{1} << 20U;
constexpr std::size_t max_header_line_number = 100;

/// Replaces CRLF and CR with LF. `follows_carriage_return` carries a CRLF across two calls.
void normalize_line_endings(std::string& text, bool& follows_carriage_return) {
  if (!follows_carriage_return && text.find('\r') == std::string::npos) {
    return;
  }
  std::size_t size = 0;
  for (const char character : text) {
    if (character != '\n' || !follows_carriage_return) {
      text[size++] = character == '\r' ? '\n' : character;
    }
    follows_carriage_return = character == '\r';
  }
  text.resize(size);
}

/// Returns the index of the last line feed outside quotes, or else of the last line feed.
std::size_t find_last_record_end(std::string_view text) {
  std::size_t record_end = text.rfind('\n');
  if (text.find('"') != std::string_view::npos) {
    bool is_quoted = false;
    for (std::size_t index = 0; index < text.size(); ++index) {
      is_quoted = is_quoted != (text[index] == '"');
      record_end = text[index] == '\n' && !is_quoted ? index : record_end;
    }
  }
  return record_end;
}

}  // namespace

CsvReader::CsvReader(const std::filesystem::path& path, std::vector<CsvColumn> columns)
    : stream_(open_input_file(path)) {
  layout_.path = path.string();
  layout_.columns = std::move(columns);
  first_block_text_ = read_whole_lines();
  remove_byte_order_mark(first_block_text_);
  if (const std::size_t offset = first_block_text_.find('\0'); offset != std::string::npos) {
    throw InputError(
        fmt::format("{}:{}: a NUL character is not text; save the file as \"CSV UTF-8\"",
                    layout_.path, get_line_number(first_block_text_, offset)));
  }
  parse_header(first_block_text_);
  detect_decimal_mark(first_block_text_);
}

std::string CsvReader::read_text() {
  std::string text(block_size_bytes, '\0');
  stream_.read(text.data(), block_size_bytes);
  text.resize(static_cast<std::size_t>(stream_.gcount()));
  if (stream_.bad()) {
    throw InputError(fmt::format("{}:{}: read error", layout_.path, next_line_number_));
  }
  const bool is_first_read = layout_.cell_indices.empty();
  if (is_first_read && has_utf16_byte_order_mark(text)) {
    decoder_.emplace("UTF-16");
  }
  const bool is_valid = !decoder_ || decoder_->decode_text(text, !stream_);
  normalize_line_endings(text, follows_carriage_return_);
  if (!is_valid) {
    text.insert(0, incomplete_line_);
    throw InputError(
        fmt::format("{}:{}: the text is not valid UTF-16; save the file as \"CSV UTF-8\"",
                    layout_.path, next_line_number_ + get_line_number(text, text.size()) - 1));
  }
  return text;
}

std::string CsvReader::read_whole_lines() {
  std::string text = read_text();
  text.insert(0, std::exchange(incomplete_line_, {}));
  if (!stream_) {
    return text.empty() || text.back() == '\n' ? text : text + '\n';
  }
  const std::size_t record_end = find_last_record_end(text);
  if (record_end == std::string::npos || text.size() - record_end > block_size_bytes) {
    throw InputError(fmt::format("{}:{}: a row from this line on exceeds the limit of 1 MiB",
                                 layout_.path, next_line_number_));
  }
  incomplete_line_ = text.substr(record_end + 1);
  text.resize(record_end + 1);
  return text;
}

void CsvReader::parse_header(std::string& text) {
  for (const char separator : {',', ';', '\t', '|'}) {
    layout_.separator = separator;
    CsvBlock block(layout_, text, 1);
    while (block.read_record() && block.line_number_ <= max_header_line_number) {
      if (auto cell_indices = block.match_header()) {
        layout_.cell_indices = std::move(*cell_indices);
        layout_.header_cell_count = block.written_cell_count_;
        next_line_number_ = block.next_line_number_;
        text.erase(0, block.offset_);
        return;
      }
    }
  }
  std::vector<std::string_view> required_names;
  for (const CsvColumn& column : layout_.columns) {
    if (column.is_required) {
      required_names.push_back(column.name);
    }
  }
  throw InputError(fmt::format(
      "{}:1: expected a header with the columns {}; the file starts with {}", layout_.path,
      fmt::join(required_names, ","), quote_text(text.substr(0, text.find('\n')))));
}

void CsvReader::detect_decimal_mark(const std::string& text) {
  CsvBlock block(layout_, text, next_line_number_);
  while (!layout_.decimal_mark && block.read_record()) {
    for (std::size_t index = 0; index < layout_.columns.size() && !layout_.decimal_mark; ++index) {
      layout_.decimal_mark = find_decimal_mark(block.get_text(index));
    }
  }
}

std::optional<CsvBlock> CsvReader::read_block() {
  std::string text =
      first_block_text_.empty() ? read_whole_lines() : std::exchange(first_block_text_, {});
  if (text.empty()) {
    return std::nullopt;
  }
  const std::size_t first_line_number = next_line_number_;
  next_line_number_ += static_cast<std::size_t>(std::count(text.begin(), text.end(), '\n'));
  return CsvBlock(layout_, std::move(text), first_line_number);
}

}  // namespace ridgeline
