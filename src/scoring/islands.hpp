#pragma once

#include <span>
#include <vector>

#include "scoring/command_post_tally.hpp"
#include "scoring/connectivity.hpp"
#include "scoring/inputs.hpp"

namespace ridgeline {

/// Returns each radio's parent in a forest that spans the links between `members`. The parent is
/// the nearest radio that is one link closer to the root. `first_root` is the root of its tree even
/// if it is not a member. A root or a non-member is its own parent.
std::vector<RadioId> find_link_parents(const BitMatrix& links, const RadioSet& members,
                                       std::span<const TruePosition> positions, RadioId first_root);

/// Returns the islands of `running` radios that contain a radio below `person_count`.
std::vector<Island> list_islands(const BitMatrix& links, const RadioSet& running,
                                 std::span<const TruePosition> positions, RadioId command_post,
                                 std::size_t person_count);

}  // namespace ridgeline
