#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "scenario/csv_reader.hpp"
#include "scenario/roster.hpp"

// The cells of a crew table that only provisioning reads. Errors are `InputError`s with the line.

namespace ridgeline {

/// Returns the key that identifies a crew or a person across tables. It ignores case, Unicode
/// forms, the typography of apostrophes and dashes, and the amount of whitespace. It keeps
/// punctuation: `Engine 1-2` must not inherit the numbers of `Engine 12`.
std::string make_identity_key(std::string_view name);

/// An empty cell means `on_shift`.
Duty read_duty(const CsvBlock& row, std::size_t column_index);
/// Returns up to `head_count` distinct names, which semicolons or line breaks separate.
std::vector<std::string> read_members(const CsvBlock& row, std::size_t column_index,
                                      std::size_t head_count);

}  // namespace ridgeline
