#pragma once

#include "protocol/dissemination/frame_builder.hpp"
#include "protocol/dissemination/legacy_exchange.hpp"
#include "protocol/dissemination/medium_access.hpp"
#include "protocol/dissemination/notice_queue.hpp"
#include "protocol/dissemination/peer_access.hpp"
#include "protocol/dissemination/recovery.hpp"
#include "protocol/dissemination/relay_selection.hpp"
#include "protocol/dissemination/uplink_builder.hpp"
#include "protocol/node/radio_node.hpp"

namespace ridgeline::core {

/// The slotted flood: routes frames to the components of dissemination, and keeps their timers.
class FloodNode final : public RadioNode {
 public:
  FloodNode(const Provisioning& provisioning, const Settings& settings, Platform& platform);

  [[nodiscard]] bool is_relay() const override { return selection_.is_relay(); }

 private:
  /// In their order within a cycle.
  enum class Action : std::uint8_t { start_cycle, send_uplink, plan_slots, send_frame };

  void handle_clock_step(LocalTimeUs now_us) override;
  void update_action_time(LocalTimeUs now_us, bool has_stepped) override;
  void receive_frame(LocalTimeUs now_us, const OpenedFrame& frame, float rssi_dbm) override;
  void run_due_actions(LocalTimeUs now_us) override;
  void handle_conditional_result(const ConditionalFrame& frame, bool is_sent) override;
  void handle_tick(LocalTimeUs now_us, bool was_paused) override;
  [[nodiscard]] LocalTimeUs get_action_time_us() const override {
    return std::min(action_us_, peers_.get_next_timeout());
  }
  [[nodiscard]] LocalTimeUs get_earliest_slot_access(LocalTimeUs now_us) const override {
    return std::clamp(get_action_time_us(), now_us, now_us + PeerAccess::min_delay_us);
  }

  void plan_action(Action action, const Slot& slot);
  /// Plans the action that follows `action_`.
  void plan_next_action(LocalTimeUs now_us);
  void start_cycle(LocalTimeUs now_us);
  void send_uplink(LocalTimeUs now_us);
  void send_frame(LocalTimeUs now_us);
  /// The frame is in `digest_`.
  void record_sent(const FloodHeader& header);
  /// These return false for a malformed message.
  bool receive_uplink(const OpenedFrame& frame, float margin_db);
  bool receive_peer_frame(LocalTimeUs now_us, const OpenedFrame& frame);
  bool receive_relay_frame(const OpenedFrame& frame, float margin_db);

  RadioState& radio_;
  const Context& context_;
  NeighborTable neighbors_;
  ReportQueue queue_;
  RelaySelection selection_;
  MediumAccess access_;
  NeedTracker needs_;
  NoticeQueue notices_;
  UplinkBuilder uplink_builder_;
  FrameBuilder frame_builder_;
  /// The one digest that is being decoded or built.
  Digest digest_;
  WitnessTable witnesses_;
  Recovery recovery_;
  PeerRequester requester_;
  PeerResponder responder_;
  PeerAccess peers_;
  LegacyExchange exchange_{get_radio(), *this};

  Cycle cycle_ = never;
  Action action_ = Action::start_cycle;
  Slot action_slot_;
  LocalTimeUs action_us_ = no_timeout;
};

}  // namespace ridgeline::core
