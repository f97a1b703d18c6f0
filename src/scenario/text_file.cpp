#include "scenario/text_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <cerrno>
#include <charconv>
#include <cmath>
#include <locale>
#include <system_error>

#include "scenario/input_error.hpp"
#include "scenario/output_file.hpp"
#include "scenario/text_decoder.hpp"

namespace ridgeline {
namespace {

constexpr std::string_view utf8_byte_order_mark = "\uFEFF";

}  // namespace

std::ifstream open_input_file(const std::filesystem::path& path) {
  std::ifstream stream(path, std::ios::binary);
  stream.peek();  // Opening a directory succeeds; reading from it does not.
  if (stream.fail()) {
    throw InputError(
        fmt::format("{}: cannot read: {}", path.string(), std::generic_category().message(errno)));
  }
  return stream;
}

std::string read_binary_file(const std::filesystem::path& path, std::size_t max_size_mib) {
  constexpr std::size_t mebibyte = std::size_t{1} << 20U;
  std::ifstream stream = open_input_file(path);
  std::string text;
  while (stream) {
    const std::size_t offset = text.size();
    text.resize(offset + mebibyte);
    stream.read(&text[offset], mebibyte);
    text.resize(offset + static_cast<std::size_t>(stream.gcount()));
    if (text.size() > max_size_mib * mebibyte) {
      throw InputError(
          fmt::format("{}: the file exceeds the limit of {} MiB", path.string(), max_size_mib));
    }
  }
  return text;
}

std::string decode_file_content(std::string content, std::string encoding,
                                const std::filesystem::path& path) {
  if (has_utf16_byte_order_mark(content)) {
    encoding = "UTF-16";
  } else if (encoding == "UTF-8" || content.starts_with(utf8_byte_order_mark)) {
    remove_byte_order_mark(content);
    return content;
  }
  try {
    // An incomplete last character is dropped; the parser reports the truncation.
    if (!TextDecoder(encoding).decode_text(content, false)) {
      throw InputError(fmt::format("{}:{}: the text is not valid {}; save the file as UTF-8",
                                   path.string(), get_line_number(content, content.size()),
                                   encoding));
    }
  } catch (const std::system_error&) {
    throw InputError(fmt::format("{}:1: unknown encoding {}; `iconv --list` shows the known ones",
                                 path.string(), quote_text(encoding)));
  }
  return content;
}

std::string read_text_file(const std::filesystem::path& path, std::size_t max_size_mib) {
  return decode_file_content(read_binary_file(path, max_size_mib), "UTF-8", path);
}

void write_text_file(const std::filesystem::path& path,
                     const std::function<void(std::ostream&)>& write) {
  OutputTransaction transaction;
  transaction.stage_file(path, write);
  transaction.commit_files();
}

bool has_utf16_byte_order_mark(std::string_view text) {
  return text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF");
}

void remove_byte_order_mark(std::string& text) {
  if (text.starts_with(utf8_byte_order_mark)) {
    text.erase(0, utf8_byte_order_mark.size());
  }
}

std::string_view get_utf8_prefix(std::string_view text) {
  const std::u8string bytes(text.begin(), text.end());
  std::mbstate_t state{};
  const int valid_size =
      std::use_facet<std::codecvt<char32_t, char8_t, std::mbstate_t>>(std::locale::classic())
          .length(state, bytes.data(), bytes.data() + bytes.size(), bytes.size());
  // The facet accepts the surrogates U+D800 to U+DFFF, which UTF-8 excludes.
  const auto end = std::adjacent_find(
      bytes.begin(), bytes.begin() + valid_size,
      [](char8_t first, char8_t second) { return first == 0xED && second >= 0xA0; });
  return text.substr(0, static_cast<std::size_t>(end - bytes.begin()));
}

bool is_valid_utf8(std::string_view text) { return get_utf8_prefix(text).size() == text.size(); }

std::size_t get_line_number(std::string_view text, std::size_t offset) {
  const std::string_view prefix = text.substr(0, offset);
  return static_cast<std::size_t>(std::count(prefix.begin(), prefix.end(), '\n')) + 1;
}

std::string_view trim_whitespace(std::string_view text) {
  constexpr std::string_view no_break_space = "\u00A0";
  const auto is_space = [](char character) {
    return character == ' ' || (character >= '\t' && character <= '\r');
  };
  while (!text.empty() && (is_space(text.front()) || text.starts_with(no_break_space))) {
    text.remove_prefix(is_space(text.front()) ? 1 : no_break_space.size());
  }
  while (!text.empty() && (is_space(text.back()) || text.ends_with(no_break_space))) {
    text.remove_suffix(is_space(text.back()) ? 1 : no_break_space.size());
  }
  return text;
}

std::string to_single_line(std::string_view text) {
  std::string result(text);
  std::replace_if(
      result.begin(), result.end(), [](unsigned char character) { return character < ' '; }, ' ');
  return result;
}

std::string to_lowercase(std::string_view text) {
  std::string result(text);
  for (char& character : result) {
    character = std::tolower(character, std::locale::classic());
  }
  return result;
}

std::string normalize_name(std::string_view name) {
  std::string key = to_lowercase(name);
  for (const std::string_view separator : {"\u00A0", "\u2013"}) {
    for (std::size_t offset = 0; (offset = key.find(separator, offset)) != std::string::npos;) {
      key.erase(offset, separator.size());
    }
  }
  std::erase_if(key, [](char character) {
    return std::ispunct(character, std::locale::classic()) ||
           std::isspace(character, std::locale::classic());
  });
  return key;
}

std::string quote_text(std::string_view text) {
  constexpr std::size_t max_size = 60;
  return fmt::format("{:?}{}", text.substr(0, max_size), text.size() > max_size ? "..." : "");
}

std::optional<double> parse_number(std::string_view text) {
  if (text.starts_with('+') && !text.starts_with("+-")) {
    text.remove_prefix(1);
  }
  double value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc{} || end != text.data() + text.size() || !std::isfinite(value)) {
    return std::nullopt;
  }
  return value;
}

}  // namespace ridgeline
