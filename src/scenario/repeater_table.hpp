#pragma once

#include <string>
#include <vector>

#include "scenario/scenario.hpp"
#include "scenario/table_reader.hpp"

namespace ridgeline {

/// Reads all `[[repeater]]` tables. `scenario` supplies the origin and the defaults.
std::vector<Repeater> read_repeaters(TableReader& root, const Scenario& scenario);

}  // namespace ridgeline
