#pragma once

#include <cstdint>

#include "protocol/state/subject_table.hpp"

namespace ridgeline::core {

/// Returns `get_load_level` for the entries of `table` that are live at `time_s`.
std::uint8_t estimate_load_level(const Context& context, const SubjectTable& table,
                                 IncidentTimeS time_s);

}  // namespace ridgeline::core
