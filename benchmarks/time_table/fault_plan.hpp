#pragma once

#include <vector>

#include "probe.hpp"

namespace ridgeline::time_table {

/// Replaces the faults and the duration of `scenario` with a cold start, ten emergencies, a restart
/// of 5% of the radios and a merge of the western and the eastern half. Returns those episodes.
std::vector<PlannedEpisode> plan_faults(Scenario& scenario);

}  // namespace ridgeline::time_table
