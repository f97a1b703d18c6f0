#pragma once

#include <span>

#include "oracle.hpp"
#include "probe.hpp"
#include "scoring/report.hpp"

/// Each function prints Markdown to the standard output.
namespace ridgeline::time_table {

void print_bytes(const Report& full_report, std::span<const OracleCost> oracle_costs);
/// Prints the times of the phases, the radios' activity, and the causes of the tails.
void print_phases(const Measurements& measurements);
/// Prints nothing for a protocol that does not call `Platform::record_report_event`.
void print_delays(const Measurements& measurements);

}  // namespace ridgeline::time_table
