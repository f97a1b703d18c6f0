#pragma once

#include <optional>

#include "protocol/dissemination/alert_exchange.hpp"
#include "protocol/dissemination/time_exchange.hpp"
#include "protocol/mismatch/key_change_exchange.hpp"
#include "protocol/mismatch/profile_exchange.hpp"
#include "protocol/node.hpp"
#include "protocol/node/radio_state.hpp"
#include "protocol/node/slot_sender.hpp"
#include "protocol/orders/order_service.hpp"
#include "protocol/platform/prefetch.hpp"
#include "protocol/tracking/sample_filter.hpp"
#include "protocol/tracking/sample_history.hpp"

namespace ridgeline::core {

/// Routes a host's events to the components, and handles GNSS samples, storage and energy itself.
class RadioNode final : public Node {
 public:
  RadioNode(const Provisioning& provisioning, const Settings& settings, Platform& platform);

  void handle_boot(LocalTimeUs now_us) override;
  void handle_gnss_sample(LocalTimeUs now_us, const GnssSample& sample, bool is_aboard) override;
  void handle_frame(LocalTimeUs now_us, const ReceivedFrame& frame) override;
  void handle_timeout(LocalTimeUs now_us) override;
  void handle_sync_result(LocalTimeUs now_us, bool is_durable) override;
  void handle_transmit_result(LocalTimeUs now_us, LocalTimeUs start_us, bool is_sent) override;
  void handle_emergency(LocalTimeUs now_us, bool is_raised) override;
  void handle_key_schedule(LocalTimeUs now_us, const KeySchedule& schedule) override;
  OrderResult give_order(LocalTimeUs now_us, const OrderRequest& request) override;
  OrderError cancel_order(LocalTimeUs now_us, OrderId id) override;
  OrderError acknowledge_emergency(LocalTimeUs now_us, RadioId subject,
                                   std::uint64_t flag_version) override;
  OrderError acknowledge_order(LocalTimeUs now_us, OrderId id) override;

  [[nodiscard]] LocalTimeUs get_next_timeout() const override;
  [[nodiscard]] LocalTimeUs get_earliest_channel_access(LocalTimeUs now_us) const override;
  void get_view(LocalTimeUs now_us, std::span<MapEntry> entries) const override;
  [[nodiscard]] bool fill_view_keys(LocalTimeUs now_us, std::span<ViewKey> keys) const override;
  [[nodiscard]] MapEntry get_entry(LocalTimeUs now_us, RadioId subject) const override;
  [[nodiscard]] std::optional<Position> find_held_position(RadioId subject) const override;
  [[nodiscard]] NodeStatus get_status(LocalTimeUs now_us) const override;
  [[nodiscard]] std::size_t get_setting_mismatches(
      LocalTimeUs now_us, std::span<SettingMismatch> mismatches) const override {
    return profiles_.get_mismatches().get_mismatches(now_us, mismatches);
  }
  [[nodiscard]] std::size_t get_orders(std::span<Order> orders) const override {
    return orders_.get_orders(orders);
  }
  [[nodiscard]] OrderStatus get_order_status(LocalTimeUs now_us) const override {
    return orders_.get_status(now_us);
  }
  [[nodiscard]] bool get_roll_call(OrderId id, std::span<Receipt> receipts) const override {
    return orders_.get_roll_call(id, receipts);
  }
  [[nodiscard]] bool has_command_acknowledgment(RadioId subject) const override {
    return orders_.has_command_acknowledgment(subject);
  }
  [[nodiscard]] bool is_number_duplicated(RadioId subject) const override {
    return slots_.is_number_duplicated(subject);
  }
  [[nodiscard]] bool is_relay() const override { return slots_.is_relay(); }
  void prefetch_state(std::span<const RadioId> senders) const override {
    prefetch_values(std::span(&radio_, 1));
    slots_.prefetch_state(senders);
  }

 private:
  Task<> run_tick(Slicer& slicer, LocalTimeUs now_us);
  void plan_tick(LocalTimeUs now_us);
  /// `frame` is valid only until the first suspension.
  Task<> receive_frame(Slicer& slicer, LocalTimeUs now_us, const ReceivedFrame& frame);
  /// Returns the frame if it is for the `SlotSender`.
  std::optional<OpenedFrame> dispatch_frame(LocalTimeUs now_us, const ReceivedFrame& frame);
  Task<> run_due_actions(Slicer& slicer, LocalTimeUs now_us);
  /// Keeps `task` if it is suspended.
  void keep_task(LocalTimeUs now_us, Task<> task);
  /// Must precede each change of state, since a suspended task has left that incomplete.
  void finish_task();
  Slicer& get_slicer();
  void start_commit(LocalTimeUs now_us);
  /// Commits now, or as soon as the sync in progress ends.
  void request_commit(LocalTimeUs now_us);
  /// Commits the change of an accepted call, and returns `error`.
  OrderError commit_order_change(LocalTimeUs now_us, OrderError error);
  void restart_own_chain();
  void update_storage(LocalTimeUs now_us);
  /// Returns false if the clock refuses the sample's time. See `GnssClock::update`.
  bool update_clock(LocalTimeUs now_us, const GnssSample& sample,
                    std::optional<std::int64_t> mesh_error_us = std::nullopt);
  /// Returns the time by which emergency requests are ordered, if the clock is verified.
  [[nodiscard]] std::optional<IncidentTimeS> get_verified_time_s(LocalTimeUs now_us) const;

  RadioState radio_;
  SampleFilter filter_;
  AlertExchange alerts_{radio_.context, radio_.clock, radio_.link, radio_.view};
  TimeExchange mesh_time_{radio_.context, radio_.clock, radio_.link};
  SampleHistory history_{radio_.context.schedule.get_round_s()};
  ProfileExchange profiles_{radio_};
  KeyChangeExchange key_changes_{radio_};
  OrderService orders_{radio_};
  Reconciler reconciler_{radio_};
  SlotSender slots_{radio_, history_, reconciler_};
  /// Once a second the node commits its changes and checks its energy.
  LocalTimeUs tick_us_ = 0;
  LocalTimeUs commit_start_us_ = 0;
  bool is_commit_requested_ = false;
  /// The rest of the call at `task_start_us_`. It is destroyed before `slicer_`.
  Slicer slicer_{&radio_.context.platform};
  std::optional<Task<>> task_;
  LocalTimeUs task_start_us_ = no_timeout;
};

}  // namespace ridgeline::core
