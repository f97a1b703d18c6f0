#pragma once

#include <optional>

#include "protocol/catch_up.hpp"
#include "protocol/node_state.hpp"
#include "protocol/responder.hpp"
#include "protocol/uplink_sender.hpp"

namespace ridgeline::core {

/// In a large roster, a request below the two highest powers is answered only from this margin on.
/// Its sender has a nearer neighbor, and distant responders would not hear each other.
inline constexpr int min_request_margin_db = 13;

/// Queues the items that the sender of a digest lacks. Use one instance per digest.
class NeedReceiver {
 public:
  NeedReceiver(NodeState& state, UplinkSender& uplinks, Responder& responder, CatchUp& catch_up)
      : state_(state), uplinks_(uplinks), responder_(responder), catch_up_(catch_up) {}

  /// Handles the absences and needs of `NodeState::digest`. Call after its items are merged.
  void receive(Cycle cycle);

 private:
  /// Queues the answer to `need` for this radio's frames of the relay phase.
  void queue_repair(const NeedEntry& need, Cycle cycle);
  /// True if this radio is to answer `need` in a contention slot.
  [[nodiscard]] bool should_answer(const NeedEntry& need, Cycle cycle);
  /// True for the few radios that answer this digest in a large roster.
  [[nodiscard]] bool is_responder();
  /// Counts the absence of a step that only listeners hold.
  void record_unrelayed_step(RadioId subject, ItemMask step);
  void receive_absences(Cycle cycle);
  void receive_relay_needs(Cycle cycle);
  void offer_answer(const NeedEntry& need, Cycle cycle);
  void receive_contention_needs(Cycle cycle);

  NodeState& state_;
  UplinkSender& uplinks_;
  Responder& responder_;
  CatchUp& catch_up_;
  /// The draw of `is_responder` for the digest.
  std::optional<bool> is_responder_;
};

}  // namespace ridgeline::core
