#include "scenario/text_decoder.hpp"

#include <cerrno>
#include <cstdint>
#include <system_error>
#include <utility>

namespace ridgeline {

TextDecoder::TextDecoder(const std::string& encoding) : converter_(nullptr, iconv_close) {
  iconv_t converter = iconv_open("UTF-8", encoding.c_str());
  if (reinterpret_cast<std::intptr_t>(converter) == -1) {
    throw std::system_error(errno, std::generic_category(), "iconv_open for " + encoding);
  }
  converter_.reset(converter);
}

bool TextDecoder::decode_text(std::string& text, bool is_last) {
  constexpr std::size_t max_expansion_factor = 4;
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
