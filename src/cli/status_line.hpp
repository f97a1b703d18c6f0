#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <string_view>

namespace ridgeline {

/// Replaces the current line of standard error, if that is a terminal.
inline void show_status(std::string_view text) {
  if (isatty(STDERR_FILENO) != 0) {
    fmt::print(stderr, "\r\x1b[K{}", text);
  }
}

}  // namespace ridgeline
