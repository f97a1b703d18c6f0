#pragma once

#include <string>
#include <vector>

#include "cluster/run_history.hpp"

namespace ridgeline {

/// Returns a description of each part of a run of `duration_s` that `history` does not cover,
/// except the outages of hosts.
std::vector<std::string> list_missing_records(const RunHistory& history, IncidentTimeS duration_s);

}  // namespace ridgeline
