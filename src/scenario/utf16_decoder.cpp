#include "scenario/utf16_decoder.hpp"

#include <cerrno>
#include <cstdint>
#include <system_error>
#include <utility>

namespace ridgeline {

Utf16Decoder::Utf16Decoder() : converter_(nullptr, iconv_close) {
  iconv_t converter = iconv_open("UTF-8", "UTF-16");
  if (reinterpret_cast<std::intptr_t>(converter) == -1) {
    throw std::system_error(errno, std::generic_category(), "iconv_open for UTF-16");
  }
  converter_.reset(converter);
}

bool Utf16Decoder::decode_text(std::string& text, bool is_last) {
  constexpr std::size_t max_expansion_factor = 2;
  std::string input = std::exchange(incomplete_character_, {}) + text;
  text.resize(input.size() * max_expansion_factor);
  char* input_cursor = input.data();
  char* output_cursor = text.data();
  std::size_t remaining_size = input.size();
  std::size_t free_size = text.size();
  iconv(converter_.get(), &input_cursor, &remaining_size, &output_cursor, &free_size);
  const bool is_valid = remaining_size == 0 || (errno == EINVAL && !is_last);
  text.resize(text.size() - free_size);
  incomplete_character_.assign(input_cursor, remaining_size);
  return is_valid;
}

}  // namespace ridgeline
