#pragma once

#include <cstddef>
#include <deque>
#include <filesystem>
#include <fstream>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "scenario/text_decoder.hpp"

namespace ridgeline {

struct CsvColumn {
  /// In lower case with underscores. The header cell `Time (s)` matches `time_s`.
  std::string_view name;
  bool is_required = true;
  /// Other headings, in order of precedence, for a header without `name`.
  std::vector<std::string_view> aliases{};
};

/// What the start of a file says about all its rows.
struct CsvLayout {
  std::string path;
  std::vector<CsvColumn> columns;
  char separator = ',';
  /// Unset if no number shows which mark the file uses.
  std::optional<char> decimal_mark;
  /// The cell index for each of `columns`. Unset for an absent optional column.
  std::vector<std::optional<std::size_t>> cell_indices;
  std::size_t header_cell_count = 0;
};

/// Iterates over the rows in one part of a CSV file. Different blocks can be read concurrently.
/// `column_index` is an index into `CsvLayout::columns`. Errors are `InputError`s with the line.
class CsvBlock {
 public:
  CsvBlock(const CsvLayout& layout, std::string text, std::size_t first_line_number);

  /// Advances to the next data row, past empty rows and repeated headers. False at the end.
  bool read_row();

  /// Returns the unquoted and trimmed cell, which is empty if the row or the file lacks it.
  [[nodiscard]] std::string_view get_text(std::size_t column_index) const;
  [[nodiscard]] double get_number(std::size_t column_index) const;
  /// Returns a whole number from 0 to `count - 1`.
  [[nodiscard]] std::size_t get_index(std::size_t column_index, std::size_t count) const;
  /// Accepts 0 and 1, false and true, no and yes.
  [[nodiscard]] bool get_flag(std::size_t column_index) const;
  [[nodiscard]] std::size_t get_line_number() const { return line_number_; }
  /// Names the encoding instead of `cause` if the cell is not UTF-8.
  [[noreturn]] void throw_cell_error(std::size_t column_index, std::string_view cause) const;

 private:
  friend class CsvReader;

  /// Splits the next record into `cells_`. Returns false at the end of the block.
  bool read_record();
  std::string_view read_cell();
  std::string_view read_quoted_cell();
  /// Returns `nullopt` if the cell is not a number. Throws if it is an ambiguous one.
  [[nodiscard]] std::optional<double> find_number(std::size_t column_index) const;
  /// Returns the cell index of each column if the current record names all required columns.
  [[nodiscard]] std::optional<std::vector<std::optional<std::size_t>>> match_header() const;

  const CsvLayout* layout_;
  /// Ends with a line feed.
  std::string text_;
  std::size_t offset_ = 0;
  std::size_t line_number_ = 0;
  std::size_t next_line_number_;
  /// The current record as it is in `text_`.
  std::string_view record_;
  bool has_unclosed_quote_ = false;
  /// The unescaped text of the current record's quoted cells.
  std::deque<std::string> quoted_cells_;
  /// Without trailing empty cells, which `written_cell_count_` includes.
  std::vector<std::string_view> cells_;
  std::size_t written_cell_count_ = 0;
};

/// Streams a CSV file as spreadsheets save it: in UTF-8, or UTF-16 with a byte order mark, with any
/// of `, ; |` or tab as the separator, any line ending, title rows above the header, and columns in
/// any order among unknown ones.
class CsvReader {
 public:
  /// Finds the header. Throws `InputError` if there is none.
  CsvReader(const std::filesystem::path& path, std::vector<CsvColumn> columns);
  CsvReader(const CsvReader&) = delete;
  CsvReader& operator=(const CsvReader&) = delete;
  ~CsvReader() = default;

  /// Returns about 1 MiB of whole rows, or `nullopt` at the end. The reader must outlive the block.
  std::optional<CsvBlock> read_block();

 private:
  /// Returns the next part of the file as UTF-8.
  std::string read_text();
  std::string read_whole_lines();
  /// Sets the layout and removes the header and the lines above it from `text`.
  void parse_header(std::string& text);
  void detect_decimal_mark(const std::string& text);

  std::ifstream stream_;
  /// Unset for UTF-8.
  std::optional<TextDecoder> decoder_;
  CsvLayout layout_;
  std::string first_block_text_;
  std::string incomplete_line_;
  std::size_t next_line_number_ = 1;
  bool follows_carriage_return_ = false;
};

}  // namespace ridgeline
