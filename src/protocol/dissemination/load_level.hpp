#pragma once

#include <cstdint>

#include "protocol/state/subject_table.hpp"

namespace ridgeline::core {

/// Returns `get_load_level` for the entries of `table` that are live at `time_s`. With `is_partial`, they are a sample of the whole roster.
std::uint8_t estimate_load_level(const Context& context, const SubjectTable& table,
                                 IncidentTimeS time_s, bool is_partial);

}  // namespace ridgeline::core
