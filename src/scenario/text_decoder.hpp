#pragma once

#include <iconv.h>

#include <memory>
#include <string>
#include <type_traits>

namespace ridgeline {

/// Converts consecutive parts of a file to UTF-8. A character may span two parts.
class TextDecoder {
 public:
  /// `encoding` is a name that iconv knows. Throws `std::system_error` otherwise.
  explicit TextDecoder(const std::string& encoding);

  /// Converts `text` in place. Returns false at an invalid or, if `is_last`, incomplete character;
  /// `text` then ends before it.
  [[nodiscard]] bool decode_text(std::string& text, bool is_last);

 private:
  std::unique_ptr<std::remove_pointer_t<iconv_t>, int (*)(iconv_t)> converter_;
  std::string incomplete_character_;
};

}  // namespace ridgeline
