#pragma once

#include <cstddef>
#include <span>

#include "scoring/bit_matrix.hpp"
#include "scoring/connectivity.hpp"

namespace ridgeline {

/// Returns the `members` that each of `sources` reaches within `max_link_count` links between
/// members. `row_indices` is indexed like `sources`, and the rows are distinct. The result equals
/// one breadth-first search per source.
JoinedPairs find_bounded_reach(const BitMatrix& links, const RadioSet& members,
                               std::span<const std::size_t> sources, std::size_t max_link_count,
                               const TaskRunner& run_parts);

}  // namespace ridgeline
