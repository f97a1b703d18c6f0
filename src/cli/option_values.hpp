#pragma once

#include <CLI/CLI.hpp>

namespace ridgeline {

/// Makes each option of each subcommand of `app` refuse an empty value, and read numbers as finite
/// decimals. CLI11 alone reads `010` as 8 and an empty value as 0, and its ranges accept NaN.
/// A numeric option is one whose type name starts with `INT`, `UINT` or `FLOAT`.
void add_value_checks(CLI::App& app);

/// Accepts the names of the protocol registry, and lists them in the help.
CLI::Validator make_protocol_validator();

}  // namespace ridgeline
