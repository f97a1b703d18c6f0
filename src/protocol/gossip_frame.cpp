#include "protocol/gossip_frame.hpp"

namespace ridgeline::core {
namespace {

/// During a backlog above level 0, a gossip frame carries claims with this probability.
constexpr float backlog_claim_probability = 0.05F;
/// The shares of the roster that must have urgent updates for a radio to use the first turn of its
/// own gossip slot, or another's slot.
constexpr float first_turn_update_share = 0.05F;
constexpr float shared_slot_update_share = 0.15F;

}  // namespace

bool has_room_for_claims(const NodeState& state, Cycle cycle) {
  return !state.neighborhood.has_backlog() || state.gossip.get_level(cycle) == 0 ||
         state.context.draw_event(backlog_claim_probability);
}

bool prepare_gossip_frame(NodeState& state, const Slot& slot, bool has_needs) {
  GossipQueue& queue = state.gossip_queue;
  queue.list_updates(slot.cycle);
  // In a small roster every radio owns enough slots, so no owner waits for its neighbors.
  if ((slot.turn > 0 || state.context.is_small()) && state.gossip_access.is_owner(slot)) {
    return !queue.is_empty() || has_needs || state.backbone.has_unsent_claims();
  }
  const float min_share = slot.turn == 0 ? first_turn_update_share : shared_slot_update_share;
  return static_cast<float>(queue.count_urgent_updates()) >
             min_share * static_cast<float>(state.table.get_size()) ||
         (state.gossip_access.borrows_slots() && queue.has_overdue_update(slot.cycle));
}

}  // namespace ridgeline::core
