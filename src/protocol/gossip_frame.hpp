#pragma once

#include "protocol/node_state.hpp"

namespace ridgeline::core {

/// True if the next gossip frame should carry the queued claims.
bool has_room_for_claims(const NodeState& state, Cycle cycle);

/// Lists the updates for a gossip frame. Returns false if they are not worth one in `slot`.
bool prepare_gossip_frame(NodeState& state, const Slot& slot, bool has_needs);

/// True while a radio without a near neighbor rebuilds its map. It may be the only link of a chain,
/// and the needs of the next radio may not reach it.
bool should_forward_eagerly(const NodeState& state);

}  // namespace ridgeline::core
