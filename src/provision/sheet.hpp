#pragma once

#include <string>
#include <string_view>

#include "provision/incident_record.hpp"

namespace ridgeline {

/// Returns the incident's window in UTC, as `START to END`.
std::string format_incident_window(const IncidentRecord& record);
/// Returns a sentence about the last key change, which `record` must have.
std::string describe_key_change(const IncidentRecord& record);
/// Returns an HTML page to print, which lists each crew's numbers. It holds no key.
std::string format_sheet(const IncidentRecord& record, std::string_view fingerprint,
                         std::string_view roster_id);

}  // namespace ridgeline
