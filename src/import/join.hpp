#pragma once

#include <vector>

#include "import/recording.hpp"

namespace ridgeline {

/// Joins the repaired recordings of one file that follow each other in time, as one device's do,
/// and have the same name unless `ignores_names`. Of several predecessors, the nearest is chosen.
std::vector<Recording> join_consecutive_recordings(std::vector<Recording> recordings,
                                                   bool ignores_names);

}  // namespace ridgeline
