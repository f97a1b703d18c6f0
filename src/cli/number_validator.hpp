#pragma once

#include <CLI/CLI.hpp>
#include <cmath>
#include <cstdlib>
#include <string>

namespace ridgeline {

/// As `CLI::Range`, which accepts NaN.
inline CLI::Validator make_range_validator(double minimum, double maximum) {
  const CLI::Range range(minimum, maximum);
  return {[range](std::string& text) {
            return std::isnan(std::strtod(text.c_str(), nullptr)) ? text + " is not a number"
                                                                  : range(text);
          },
          range.get_description()};
}

}  // namespace ridgeline
