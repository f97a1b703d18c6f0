#pragma once

#include "protocol/contention_sender.hpp"
#include "protocol/gossip_control.hpp"
#include "protocol/node_state.hpp"
#include "protocol/relay_sender.hpp"
#include "protocol/uplink_sender.hpp"
#include "protocol/vacant_slot_sender.hpp"

namespace ridgeline::core {

/// Merges authentic frames into the node's state, and queues their new items for forwarding.
class FrameReceiver {
 public:
  FrameReceiver(NodeState& state, UplinkSender& uplinks, RelaySender& relay,
                ContentionSender& contention, Requester& requester, Responder& responder,
                PeerExchange& peers, CatchUp& catch_up, GossipControl& gossip,
                VacantSlotSender& vacant_slots)
      : state_(state),
        uplinks_(uplinks),
        relay_(relay),
        contention_(contention),
        requester_(requester),
        responder_(responder),
        peers_(peers),
        catch_up_(catch_up),
        gossip_(gossip),
        vacant_slots_(vacant_slots) {}

  void receive(const OpenedFrame& frame, float rssi_dbm);

 private:
  /// What a frame does to the queues of the items that it carries.
  struct Routing {
    /// The frame is a relay's or a deputy's.
    bool is_relayed = false;
    /// New items join these queues.
    bool queues_gather = false;
    bool queues_spread = false;
    /// All items leave these queues.
    bool cancels_gather = false;
    bool cancels_spread = false;
    /// The sender reaches about the same radios as this one.
    bool is_near = false;
    /// The frame is from a long contention slot.
    bool is_reply = false;
    bool is_low_power = false;
    /// In gossip mode, for a frame of the relay phase.
    Overlap overlap = Overlap::low;
    IncidentTimeS time_s = 0;
    RadioId sender = 0;
  };

  void receive_uplink(const OpenedFrame& frame, float rssi_dbm);
  void receive_digest(const OpenedFrame& frame, float rssi_dbm);
  void receive_claims(RadioId sender, Cycle cycle);
  void record_relay(RadioId sender, Cycle cycle, float rssi_dbm);
  Routing receive_relay_header(RadioId sender, Cycle cycle, float rssi_dbm);
  Routing receive_gossip_header(RadioId sender, Cycle cycle, float rssi_dbm);
  void receive_items(Cycle cycle, const Routing& routing);
  void receive_renewal(const RenewalEntry& entry, const Routing& routing);
  void receive_uplink_renewal(const RenewalEntry& entry, const Routing& routing);
  /// Another radio has sent this radio's report of `time_s`.
  void record_echo(IncidentTimeS time_s, bool is_anchor, const Routing& routing);
  void receive_step(RadioId subject, IncidentTimeS time_s, const Step& step,
                    const Routing& routing);
  void receive_anchor(RadioId subject, const Track& track, const Routing& routing);
  void route_items(RadioId radio, ItemMask items, bool is_news, const Routing& routing);
  void record_news(RadioId subject, ItemMask items, const Routing& routing);
  void receive_notice(const NoticeEntry& entry, Cycle cycle, Overlap overlap = Overlap::low);
  void compare_backbone_hash(Cycle cycle);
  void queue_component(Cycle cycle);

  NodeState& state_;
  UplinkSender& uplinks_;
  RelaySender& relay_;
  ContentionSender& contention_;
  Requester& requester_;
  Responder& responder_;
  PeerExchange& peers_;
  CatchUp& catch_up_;
  GossipControl& gossip_;
  VacantSlotSender& vacant_slots_;
  Cycle component_cycle_ = never;
  Cycle mismatch_cycle_ = never;
  int mismatch_count_ = 0;
};

}  // namespace ridgeline::core
