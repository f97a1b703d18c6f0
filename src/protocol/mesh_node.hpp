#pragma once

#include <optional>

#include "protocol/catch_up.hpp"
#include "protocol/dissemination/legacy_exchange.hpp"
#include "protocol/frame_receiver.hpp"
#include "protocol/gossip_control.hpp"
#include "protocol/node/radio_node.hpp"

namespace ridgeline::core {

/// The Ridgeline protocol: routes the host's events to the components and keeps the timers.
class MeshNode final : public RadioNode {
 public:
  MeshNode(const Provisioning& provisioning, const Settings& settings, Platform& platform);

  [[nodiscard]] bool is_relay() const override { return state_.election.is_relay(); }
  void prefetch_state(std::span<const RadioId> senders) const override;

 private:
  /// A slot in which the node may send, or the start of a cycle's relay phase.
  struct Action {
    Slot slot;
    bool is_cycle_start = false;
    bool is_vacant_slot = false;
  };

  void plan_action(LocalTimeUs now_us);
  [[nodiscard]] std::optional<Action> find_action(Cycle cycle, IncidentTimeUs after_us) const;
  void run_action(LocalTimeUs now_us, const Action& action);
  void start_cycle(LocalTimeUs now_us, Cycle cycle);

  void handle_clock_step(LocalTimeUs now_us) override;
  void update_action_time(LocalTimeUs now_us, bool has_stepped) override;
  void receive_frame(LocalTimeUs now_us, const OpenedFrame& frame, float rssi_dbm) override;
  void run_due_actions(LocalTimeUs now_us) override;
  void handle_conditional_result(const ConditionalFrame& frame, bool is_sent) override;
  void handle_notice_change(LocalTimeUs now_us) override;
  void handle_tick(LocalTimeUs now_us, bool was_paused) override;
  [[nodiscard]] LocalTimeUs get_action_time_us() const override { return action_us_; }
  [[nodiscard]] LocalTimeUs get_earliest_slot_access(LocalTimeUs now_us) const override;

  NodeState state_;
  CatchUp catch_up_;
  GossipControl gossip_;
  UplinkSender uplinks_;
  RelaySender relay_;

  Requester requester_;
  Responder responder_;
  PeerExchange peers_;
  ContentionSender contention_;
  VacantSlotSender vacant_slots_;
  FrameReceiver receiver_;
  LegacyExchange exchange_{get_radio(), *this};

  std::optional<Action> action_;
  LocalTimeUs action_us_ = no_timeout;
  /// Encloses the submit times of the long contention slots of `started_cycle_`.
  LocalTimeUs long_slots_begin_us_ = 0;
  LocalTimeUs long_slots_end_us_ = 0;
  /// Slots up to this time are done.
  IncidentTimeUs planned_after_us_ = 0;
  Cycle started_cycle_ = never;
};

}  // namespace ridgeline::core
