#pragma once

#include <optional>

#include "protocol/dissemination/frame_builder.hpp"
#include "protocol/dissemination/relay_lease.hpp"
#include "protocol/radio_node.hpp"

namespace ridgeline::core {

class TokenNode final : public RadioNode {
 public:
  TokenNode(const Provisioning& provisioning, const Settings& settings, Platform& platform);
  [[nodiscard]] bool is_relay() const override { return lease_.is_relay(); }

 private:
  void handle_clock_step(LocalTimeUs now_us) override;
  void update_action_time(LocalTimeUs, bool) override {}
  void receive_frame(LocalTimeUs now_us, const OpenedFrame& frame, float rssi_dbm) override;
  void run_due_actions(LocalTimeUs now_us) override;
  void handle_conditional_result(const ConditionalFrame&, bool) override {}
  void handle_notice_change(LocalTimeUs) override {}
  void handle_tick(LocalTimeUs now_us, bool was_paused) override;
  [[nodiscard]] LocalTimeUs get_action_time_us() const override;
  [[nodiscard]] LocalTimeUs get_earliest_slot_access(LocalTimeUs now_us) const override;

  void start_cycle(LocalTimeUs now_us);
  void send_uplink(LocalTimeUs now_us);
  void plan_slots();
  void send_frame(LocalTimeUs now_us);
  void add_needs(TokenUplink& uplink);
  bool is_won(int index) const;
  void plan_next();
  RadioState& radio_;
  const Context& context_;
  NeighborTable neighbors_;
  RelayLease lease_;
  ReportLedger ledger_;
  FrameBuilder builder_;
  Digest digest_;
  Body body_;
  Cycle cycle_ = never;
  LocalTimeUs cycle_us_ = no_timeout, uplink_us_ = no_timeout, plan_us_ = no_timeout, slot_us_ = no_timeout;
  std::vector<RadioId> rivals_;
  int slot_index_ = 0, slot_ticks_ = 1, slot_count_ = 0;
  bool has_offered_ = false;
  Cycle frame_cycle_ = never;
};

}  // namespace ridgeline::core
