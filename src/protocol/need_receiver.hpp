#pragma once

#include "protocol/catch_up.hpp"
#include "protocol/node_state.hpp"
#include "protocol/responder.hpp"
#include "protocol/uplink_sender.hpp"

namespace ridgeline::core {

/// Queues the items that the sender of a digest lacks. It has no state of its own.
class NeedReceiver {
 public:
  NeedReceiver(NodeState& state, UplinkSender& uplinks, Responder& responder,
               const CatchUp& catch_up)
      : state_(state), uplinks_(uplinks), responder_(responder), catch_up_(catch_up) {}

  /// Handles the absences and needs of `NodeState::digest`. Call after its items are merged.
  void receive(Cycle cycle);

 private:
  /// Queues the answer to `need` for this radio's frames of the relay phase.
  void queue_repair(const NeedEntry& need, Cycle cycle);
  void receive_absences(Cycle cycle);
  void receive_relay_needs(Cycle cycle);
  void offer_answer(const NeedEntry& need, Cycle cycle);
  void receive_contention_needs(Cycle cycle);

  NodeState& state_;
  UplinkSender& uplinks_;
  Responder& responder_;
  const CatchUp& catch_up_;
};

}  // namespace ridgeline::core
