#include "sweep/axis.hpp"

#include <fmt/format.h>

#include <cmath>
#include <cstdint>
#include <cstdlib>
#include <optional>

#include "scenario/input_error.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

/// Splits at each `separator` outside brackets and double quotes, and trims the parts.
std::vector<std::string_view> split_text(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  std::size_t start_index = 0;
  int bracket_depth = 0;
  bool is_quoted = false;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    is_quoted = is_quoted != (character == '"');
    if (is_quoted) {
      continue;
    }
    bracket_depth += static_cast<int>(character == '[') - static_cast<int>(character == ']');
    if (character == separator && bracket_depth == 0) {
      parts.push_back(trim_whitespace(text.substr(start_index, index - start_index)));
      start_index = index + 1;
    }
  }
  parts.push_back(trim_whitespace(text.substr(start_index)));
  return parts;
}

/// A `double` cannot hold every 63-bit seed.
std::optional<long double> parse_bound(std::string_view text) {
  return parse_number(text) ? std::optional(std::strtold(std::string(text).c_str(), nullptr))
                            : std::nullopt;
}

void append_range(SweepAxis& axis, std::string_view item,
                  const std::vector<std::string_view>& bounds) {
  const auto make_error = [&](std::string_view cause) {
    return InputError(fmt::format("--vary {}: range {} {}", axis.key, quote_text(item), cause));
  };
  const std::optional<long double> start = parse_bound(bounds[0]);
  const std::optional<long double> stop = parse_bound(bounds[1]);
  const std::optional<long double> step = parse_bound(bounds.size() > 2 ? bounds[2] : "1");
  if (bounds.size() > 3 || !start || !stop || !step) {
    throw make_error("is not START:STOP or START:STOP:STEP");
  }
  if (*step == 0 || (*stop - *start) / *step < 0) {
    throw make_error(fmt::format("never reaches {} in steps of {}", *stop, *step));
  }
  // The tolerance keeps STOP in 0:0.3:0.1, where the quotient is just below 3.
  constexpr double tolerance = 1e-9;
  const long double step_count = std::floor((*stop - *start) / *step + tolerance);
  if (step_count + static_cast<double>(axis.values.size()) >= max_sweep_run_count) {
    throw make_error(fmt::format("exceeds the limit of {} values", max_sweep_run_count));
  }
  for (int index = 0; index <= static_cast<int>(step_count); ++index) {
    const long double value = *start + *step * index;
    const bool is_zero = std::abs(value / *step) < tolerance;
    const bool is_integer = value == std::trunc(value) && std::abs(value) < 0x1p63L;
    axis.values.push_back(is_integer || is_zero
                              ? fmt::to_string(static_cast<std::int64_t>(is_zero ? 0 : value))
                              : fmt::format("{:.14g}", static_cast<double>(value)));
  }
}

}  // namespace

SweepAxis parse_sweep_axis(std::string_view text) {
  const std::size_t equals_index = text.find('=');
  SweepAxis axis{std::string(trim_whitespace(text.substr(0, equals_index))), {}};
  if (equals_index == std::string_view::npos || axis.key.empty()) {
    throw InputError(fmt::format("--vary {}: expected KEY=VALUE,VALUE or KEY=START:STOP:STEP",
                                 quote_text(text)));
  }
  for (const std::string_view item : split_text(text.substr(equals_index + 1), ',')) {
    if (item.empty()) {
      throw InputError(fmt::format("--vary {}: a value is empty", quote_text(text)));
    }
    const std::vector<std::string_view> bounds = split_text(item, ':');
    if (bounds.size() == 1) {
      axis.values.emplace_back(item);
    } else {
      append_range(axis, item, bounds);
    }
  }
  return axis;
}

}  // namespace ridgeline
