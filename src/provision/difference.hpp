#pragma once

#include <string>
#include <vector>

#include "provision/incident_record.hpp"

namespace ridgeline {

/// Returns a line such as `gnss.accuracy_m: 5 -> 10` for each key that differs, except repeaters.
std::vector<std::string> list_setting_changes(const Scenario& previous, const Scenario& next);
/// Returns one line for each change of a crew's consecutive numbers, and for each other change.
std::vector<std::string> list_changes(const IncidentRecord& previous, const IncidentRecord& next);

}  // namespace ridgeline
