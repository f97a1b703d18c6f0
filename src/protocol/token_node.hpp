#pragma once

#include <optional>

#include "protocol/dissemination/frame_builder.hpp"
#include "protocol/dissemination/relay_lease.hpp"
#include "protocol/dissemination/token_walk.hpp"
#include "protocol/radio_node.hpp"

namespace ridgeline::core {

class TokenNode final : public RadioNode {
 public:
  TokenNode(const Provisioning& provisioning, const Settings& settings, Platform& platform);
  [[nodiscard]] bool is_relay() const override { return lease_.get_role() != Role::listener; }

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
  void start_walk(LocalTimeUs now_us);
  void start_turn(LocalTimeUs now_us, bool is_retry = false);
  void send_turn_frame(LocalTimeUs now_us);
  void check_handoff(LocalTimeUs now_us);
  void send_request(LocalTimeUs now_us);
  void send_reply(LocalTimeUs now_us);
  void plan_request(LocalTimeUs now_us);
  Slot find_slot(LocalTimeUs now_us, LocalTimeUs end_us) const;
  LocalTimeUs send_frame(const Slot& slot, const FrameHeader& header, const char* name);

  RadioState& radio_;
  const Context& context_;
  NeighborTable neighbors_;
  RelayLease lease_;
  ReportLedger ledger_;
  FrameBuilder builder_;
  TokenWalk walk_;
  Digest digest_;
  Body body_;
  Cycle cycle_ = never;
  LocalTimeUs cycle_us_ = no_timeout, uplink_us_ = no_timeout, lead_us_ = no_timeout,
              turn_us_ = no_timeout, check_us_ = no_timeout, request_us_ = no_timeout,
              reply_us_ = no_timeout;
  LocalTimeUs walk_begin_us_ = no_timeout, walk_end_us_ = 0;
  Move move_;
  int frame_index_ = 0, quota_ = 0;
  int tenure_ = 0, attempts_ = 0, backoff_ = 0, spread_count_ = 0;
  Cycle heard_cycle_ = never, request_cycle_ = never;
  std::uint8_t reply_power_ = 0;
  RadioId failed_peer_ = UINT16_MAX;
  int unvisited_ = 0;
  int members_ = 0;
  bool is_short_ = false;
  bool forward_block_ = false;
  bool is_late_ = false;
};

}  // namespace ridgeline::core
