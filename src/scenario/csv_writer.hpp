#pragma once

#include <iomanip>
#include <sstream>
#include <string>

namespace ridgeline {

/// Returns a user's `text` as a quoted cell. A leading space, which `CsvBlock` trims, stops a
/// spreadsheet from evaluating it.
inline std::string quote_csv_text(const std::string& text) {
  const bool is_formula = text.find_first_of("=+-@") == 0;
  std::ostringstream cell;
  cell << std::quoted(is_formula ? ' ' + text : text, '"', '"');
  return cell.str();
}

}  // namespace ridgeline
