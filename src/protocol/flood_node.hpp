#pragma once

#include "protocol/dissemination/frame_builder.hpp"
#include "protocol/dissemination/sweep.hpp"
#include "protocol/dissemination/uplink_builder.hpp"
#include "protocol/radio_node.hpp"

namespace ridgeline::core {

class FloodNode final : public RadioNode {
 public:
  FloodNode(const Provisioning& provisioning, const Settings& settings, Platform& platform);

  [[nodiscard]] bool is_relay() const override { return frame_cycle_ == cycle_; }

 private:
  enum class Action : std::uint8_t { start_cycle, send_uplink, start_phase, relay };

  void handle_clock_step(LocalTimeUs now_us) override;
  void update_action_time(LocalTimeUs now_us, bool has_stepped) override;
  void receive_frame(LocalTimeUs now_us, const OpenedFrame& frame, float rssi_dbm) override;
  void run_due_actions(LocalTimeUs now_us) override;
  [[nodiscard]] LocalTimeUs get_action_time_us() const override { return action_us_; }
  [[nodiscard]] LocalTimeUs get_earliest_slot_access(LocalTimeUs now_us) const override {
    return action_ == Action::relay ? std::min(action_us_, now_us + 1500) : action_us_;
  }

  void plan_action(Action action, const Slot& slot);
  void plan_next_action(LocalTimeUs now_us);
  void plan_turn(LocalTimeUs now_us);
  void run_turn(LocalTimeUs now_us);
  void contend(int turn);
  Demand find_demand() const;
  void start_cycle();
  void start_phase();
  void send_uplink(LocalTimeUs now_us);
  int send_frame(LocalTimeUs now_us);
  bool receive_uplink(const OpenedFrame& frame, float margin_db);
  bool receive_relay_frame(const OpenedFrame& frame, float margin_db);

  RadioState& radio_;
  const Context& context_;
  NeighborTable neighbors_;
  ReportQueue queue_;
  NeedTracker needs_;
  UplinkBuilder uplink_builder_;
  FrameBuilder frame_builder_;
  Digest digest_;

  Cycle cycle_ = never;
  Cycle frame_cycle_ = never;
  Action action_ = Action::start_cycle;
  Slot action_slot_;
  LocalTimeUs action_us_ = no_timeout;

  SweepPosition sweep_;
  int stage_ = 0;
  std::array<int, 3> stage_turns_{};
  int request_turn_ = 0;
  int send_turn_ = 0;
  int poll_turn_ = 0;
  int hold_turn_ = 0;
  int request_count_ = 0;
  int burst_bytes_ = 0;
  bool has_carrier_ = false;
  bool is_request_ = false;
  SiteSet asking_sites_ = 0;
  SiteSet last_covered_ = 0;
  struct Heard { RadioId sender; int step_count; };
  InlineList<Heard, 32> heard_;
};

}  // namespace ridgeline::core
