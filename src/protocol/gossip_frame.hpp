#pragma once

#include "protocol/node_state.hpp"

namespace ridgeline::core {

/// True if the next gossip frame should carry the queued claims.
bool has_room_for_claims(const NodeState& state, Cycle cycle);

/// Lists the updates for a gossip frame. Returns false if they are not worth one in `slot`.
bool prepare_gossip_frame(NodeState& state, const Slot& slot, bool has_needs);

}  // namespace ridgeline::core
