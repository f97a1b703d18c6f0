#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "scenario/fault.hpp"
#include "scenario/table_reader.hpp"

namespace ridgeline {

/// Reads one `[[fault]]` table, and appends each of its repetitions to `faults`. Keys that do not
/// apply to its kind are errors.
void read_fault(TableReader& table, std::uint32_t radio_count, IncidentTimeS scenario_duration_s,
                std::vector<Fault>& faults);
/// Returns the `[[fault]]` table that `read_fault` reads as `fault`.
std::string format_fault(const Fault& fault);

}  // namespace ridgeline
