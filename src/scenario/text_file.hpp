#pragma once

#include <filesystem>
#include <fstream>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

namespace ridgeline {

/// Opens a file for binary reading. Throws `InputError` with the system's reason.
std::ifstream open_input_file(const std::filesystem::path& path);
/// Throws `InputError` if the file cannot be read or is larger than `max_size_mib`.
std::string read_binary_file(const std::filesystem::path& path, std::size_t max_size_mib);
/// Returns the content of the file `path` as UTF-8 without a byte order mark. Such a mark overrides
/// `encoding`. UTF-8 is not validated. Throws `InputError`.
std::string decode_file_content(std::string content, std::string encoding,
                                const std::filesystem::path& path);
/// Reads a file in UTF-8, or in UTF-16 with a byte order mark. Throws `InputError`.
std::string read_text_file(const std::filesystem::path& path, std::size_t max_size_mib);
/// Writes one file in an `OutputTransaction`. Throws `std::system_error`.
void write_text_file(const std::filesystem::path& path,
                     const std::function<void(std::ostream&)>& write);

bool has_utf16_byte_order_mark(std::string_view text);
void remove_byte_order_mark(std::string& text);
/// Returns the longest prefix of `text` that is valid UTF-8.
std::string_view get_utf8_prefix(std::string_view text);
bool is_valid_utf8(std::string_view text);
/// Removes leading and trailing ASCII whitespace and no-break spaces.
std::string_view trim_whitespace(std::string_view text);
/// Returns the number, from 1, of the line that contains `text[offset]`.
std::size_t get_line_number(std::string_view text, std::size_t offset);
/// Replaces each ASCII control character, such as a line break, with a space.
std::string to_single_line(std::string_view text);
/// Converts ASCII letters only.
std::string to_lowercase(std::string_view text);
/// Returns a key under which `DP-1` equals `dp 1`: in lower case, without ASCII punctuation and
/// whitespace, no-break spaces and en dashes.
std::string normalize_name(std::string_view name);
/// Returns `text` in quotes for an error message: shortened, with control characters escaped.
std::string quote_text(std::string_view text);
/// Returns the value if all of `text` is one finite number with a decimal point.
std::optional<double> parse_number(std::string_view text);

}  // namespace ridgeline
