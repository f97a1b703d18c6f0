#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "protocol/node.hpp"

namespace ridgeline {

/// Appends the incident time of a `--key-change-at` option to `times_s`. Throws `InputError` unless
/// it is within the incident and after the others, or if there are too many.
void append_key_change_time(std::vector<IncidentTimeS>& times_s, std::int64_t unix_time_s,
                            std::int64_t start_unix_s, IncidentTimeS duration_s);

/// Returns the problem that `status.missing_key_time_s` states, or an empty string.
std::string describe_missing_key(const NodeStatus& status, std::int64_t start_unix_s);

}  // namespace ridgeline
