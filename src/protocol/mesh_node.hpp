#pragma once

#include <optional>

#include "protocol/catch_up.hpp"
#include "protocol/flag_exchange.hpp"
#include "protocol/frame_receiver.hpp"
#include "protocol/gossip_control.hpp"
#include "protocol/node.hpp"
#include "protocol/sample_filter.hpp"

namespace ridgeline::core {

/// The Ridgeline protocol: routes the host's events to the components and keeps the timers.
class MeshNode final : public Node {
 public:
  MeshNode(const Provisioning& provisioning, const Settings& settings, Platform& platform);

  void handle_boot(LocalTimeUs now_us) override;
  void handle_gnss_sample(LocalTimeUs now_us, const GnssSample& sample, bool is_aboard) override;
  void handle_frame(LocalTimeUs now_us, const ReceivedFrame& frame) override;
  void handle_timeout(LocalTimeUs now_us) override;
  void handle_sync_result(LocalTimeUs now_us, bool is_durable) override;
  void handle_transmit_result(LocalTimeUs now_us, LocalTimeUs start_us, bool is_sent) override;
  void handle_emergency(LocalTimeUs now_us, bool is_raised) override;

  [[nodiscard]] LocalTimeUs get_next_timeout() const override;
  [[nodiscard]] LocalTimeUs get_earliest_channel_access(LocalTimeUs now_us) const override;
  void get_view(LocalTimeUs now_us, std::span<MapEntry> entries) const override;
  [[nodiscard]] NodeStatus get_status(LocalTimeUs now_us) const override;
  [[nodiscard]] bool is_relay() const override { return state_.election.is_relay(); }
  void prefetch_state(std::span<const RadioId> senders) const override;

 private:
  /// A slot in which the node may send, or the start of a cycle's relay phase.
  struct Action {
    Slot slot;
    bool is_cycle_start = false;
  };

  void plan_action(LocalTimeUs now_us);
  [[nodiscard]] std::optional<Action> find_action(Cycle cycle, IncidentTimeUs after_us) const;
  void run_action(LocalTimeUs now_us, const Action& action);
  void start_cycle(LocalTimeUs now_us, Cycle cycle);

  void run_tick(LocalTimeUs now_us);
  void plan_tick(LocalTimeUs now_us);
  void start_commit();
  /// Returns the time by which emergency requests are ordered, if the clock is verified.
  [[nodiscard]] std::optional<IncidentTimeS> get_verified_time_s(LocalTimeUs now_us) const;
  [[nodiscard]] LocalTimeUs get_earliest_slot_access(LocalTimeUs now_us) const;

  NodeState state_;
  SampleFilter filter_;
  CatchUp catch_up_;
  GossipControl gossip_;
  /// The sample of the current cycle. Newer samples may arrive before its uplink slot.
  Observation cycle_observation_;
  UplinkSender uplinks_;
  RelaySender relay_;

  Requester requester_;
  Responder responder_;
  PeerExchange peers_;
  ContentionSender contention_;
  FrameReceiver receiver_;
  FlagExchange flags_;

  std::optional<Action> action_;
  LocalTimeUs action_us_ = no_timeout;
  /// Encloses the submit times of the long contention slots of `started_cycle_`.
  LocalTimeUs long_slots_begin_us_ = 0;
  LocalTimeUs long_slots_end_us_ = 0;
  /// Slots up to this time are done.
  IncidentTimeUs planned_after_us_ = 0;
  Cycle started_cycle_ = never;
  /// Once a second the node commits its changes and checks its energy.
  LocalTimeUs tick_us_ = 0;

  LocalTimeUs last_sample_us_ = 0;

  /// The flag has changed during a sync, and is committed as soon as that ends.
  bool has_unsaved_emergency_ = false;
};

}  // namespace ridgeline::core
