#include "cli/option_values.hpp"

#include <fmt/format.h>

#include <charconv>
#include <cstdint>
#include <string>

#include "baselines/registry.hpp"
#include "scenario/input_error.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

/// Rewrites an integer `text` without leading zeros. Returns an error message, or an empty string.
std::string normalize_value(std::string& text, std::string_view type_name) {
  if (text.empty()) {
    return "the value is empty";
  }
  std::string_view number = trim_whitespace(text);
  number.remove_prefix(number.starts_with('+') ? 1 : 0);
  if (type_name.starts_with("FLOAT") && !parse_number(number)) {
    return text + " is not a number";
  }
  if (type_name.starts_with("INT") || type_name.starts_with("UINT")) {
    std::int64_t value = 0;
    const auto [end, error] = std::from_chars(number.begin(), number.end(), value);
    if (error != std::errc() || end != number.end()) {
      return text + " is not a decimal integer of at most 64 bits";
    }
    if (value < 0 && type_name.starts_with("UINT")) {
      return text + " is negative";
    }
    text = std::to_string(value);
  }
  return {};
}

}  // namespace

void add_value_checks(CLI::App& app) {
  for (CLI::App* command : app.get_subcommands({})) {
    for (CLI::Option* option : command->get_options()) {
      option->transform(CLI::Validator(
          [type_name = option->get_type_name()](std::string& text) {
            return normalize_value(text, type_name);
          },
          ""));
    }
  }
}

CLI::Validator make_protocol_validator() {
  return {[](const std::string& name) -> std::string {
            try {
              get_protocol_spec(name);
              return {};
            } catch (const InputError& error) {
              return error.what();
            }
          },
          fmt::format("{{{}}}", fmt::join(get_protocol_names(), ","))};
}

}  // namespace ridgeline
