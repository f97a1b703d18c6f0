#pragma once

#include <optional>

#include "protocol/dissemination/alert_exchange.hpp"
#include "protocol/dissemination/time_exchange.hpp"
#include "protocol/mismatch/profile_exchange.hpp"
#include "protocol/node.hpp"
#include "protocol/node/radio_state.hpp"
#include "protocol/node/unslotted_exchange.hpp"
#include "protocol/tracking/sample_filter.hpp"
#include "protocol/tracking/sample_history.hpp"

namespace ridgeline::core {

/// Handles the events that do not depend on dissemination: GNSS samples, storage, energy and
/// emergency requests. A derived class decides what is sent in the slots.
class RadioNode : public Node {
 public:
  void handle_boot(LocalTimeUs now_us) final;
  void handle_gnss_sample(LocalTimeUs now_us, const GnssSample& sample, bool is_aboard) final;
  void handle_frame(LocalTimeUs now_us, const ReceivedFrame& frame) final;
  void handle_timeout(LocalTimeUs now_us) final;
  void handle_sync_result(LocalTimeUs now_us, bool is_durable) final;
  void handle_transmit_result(LocalTimeUs now_us, LocalTimeUs start_us, bool is_sent) final;
  void handle_emergency(LocalTimeUs now_us, bool is_raised) final;

  [[nodiscard]] LocalTimeUs get_next_timeout() const final;
  [[nodiscard]] LocalTimeUs get_earliest_channel_access(LocalTimeUs now_us) const final;
  void get_view(LocalTimeUs now_us, std::span<MapEntry> entries) const final;
  [[nodiscard]] std::optional<Position> find_held_position(RadioId subject) const final;
  [[nodiscard]] NodeStatus get_status(LocalTimeUs now_us) const final;
  [[nodiscard]] std::size_t get_setting_mismatches(
      LocalTimeUs now_us, std::span<SettingMismatch> mismatches) const final {
    return profiles_.get_mismatches().get_mismatches(now_us, mismatches);
  }

 protected:
  /// All report times are multiples of `report_period_s`.
  RadioNode(const Provisioning& provisioning, const Settings& settings, Platform& platform,
            IncidentTimeS report_period_s = 1);

  RadioState& get_radio() { return radio_; }
  /// The constructor of a derived class, which owns `exchange`, must call this.
  void set_exchange(UnslottedExchange& exchange) { exchange_ = &exchange; }
  /// Returns the newest usable sample for a report; see `SampleHistory::find_observation`.
  [[nodiscard]] Observation find_observation(IncidentTimeS report_time_s);
  [[nodiscard]] LocalTimeUs get_last_sample_us() const { return last_sample_us_; }

 private:
  /// The clock has been set for the first time, or has stepped.
  virtual void handle_clock_step(LocalTimeUs now_us) = 0;
  /// Follows each accepted GNSS time, which may have moved the slots on the local clock.
  virtual void update_action_time(LocalTimeUs now_us, bool has_stepped) = 0;
  virtual void receive_frame(LocalTimeUs now_us, const OpenedFrame& frame, float rssi_dbm) = 0;
  virtual void run_due_actions(LocalTimeUs now_us) = 0;
  virtual void handle_conditional_result(const ConditionalFrame& /*frame*/, bool /*is_sent*/) {}
  /// The user has raised or cleared the emergency flag.
  virtual void handle_notice_change(LocalTimeUs /*now_us*/) {}
  /// Called once a second while the clock has a time.
  virtual void handle_tick(LocalTimeUs /*now_us*/, bool /*was_paused*/) {}
  [[nodiscard]] virtual LocalTimeUs get_action_time_us() const = 0;
  /// Like `get_earliest_channel_access`, for the frames in slots.
  [[nodiscard]] virtual LocalTimeUs get_earliest_slot_access(LocalTimeUs now_us) const = 0;

  void run_tick(LocalTimeUs now_us);
  void plan_tick(LocalTimeUs now_us);
  void dispatch_frame(LocalTimeUs now_us, const ReceivedFrame& frame);
  void start_commit(LocalTimeUs now_us);
  /// Commits now, or as soon as the sync in progress ends.
  void request_commit(LocalTimeUs now_us);
  void restart_own_chain();
  void update_storage(LocalTimeUs now_us);
  /// Returns false if the clock refuses the sample's time. See `GnssClock::update`.
  bool update_clock(LocalTimeUs now_us, const GnssSample& sample,
                    std::optional<std::int64_t> mesh_error_us = std::nullopt);
  /// Returns the time by which emergency requests are ordered, if the clock is verified.
  [[nodiscard]] std::optional<IncidentTimeS> get_verified_time_s(LocalTimeUs now_us) const;

  RadioState radio_;
  SampleFilter filter_;
  UnslottedExchange* exchange_ = nullptr;
  AlertExchange alerts_{radio_.context, radio_.clock, radio_.link, radio_.view};
  TimeExchange mesh_time_{radio_.context, radio_.clock, radio_.link};
  SampleHistory history_;
  /// The last report time that had only an earlier sample.
  IncidentTimeS last_lag_time_s_ = no_time;
  /// The clock has refused the last sample.
  bool is_time_refused_ = false;
  ProfileExchange profiles_{radio_};
  /// Once a second the node commits its changes and checks its energy.
  LocalTimeUs tick_us_ = 0;
  LocalTimeUs last_sample_us_ = 0;
  LocalTimeUs commit_start_us_ = 0;
  bool is_commit_requested_ = false;
};

}  // namespace ridgeline::core
