#pragma once

#include <map>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "scenario/scenario.hpp"
#include "scoring/scorer.hpp"
#include "simulator/event_loop.hpp"

namespace ridgeline {

/// Acts as the operators of the command posts and as the people, who see only their radio's view.
/// It shows the scorer all their actions and all radios' orders.
class OrderDriver {
 public:
  OrderDriver(const Scenario& scenario, const ScoringSetup& setup, Scorer& scorer,
              EventLoop& event_loop);

  /// Call after `Scorer::begin_second`, while no radio runs.
  void run_second(IncidentTimeS time_s);
  /// Call before a fault changes the condition of `radio_id`.
  void record_last_view(RadioId radio_id);

 private:
  /// Returns the orders of a running radio. They are valid until the next call.
  std::span<const Order> read_orders(RadioId radio_id);
  [[nodiscard]] bool shows_active_order(RadioId radio_id, OrderId id);
  /// Fills `entries_`.
  void read_map(RadioId radio_id);
  std::vector<RadioId> list_addressees(const OrderEvent& event);
  void give_order(std::size_t index);
  void cancel_order(std::size_t index);
  void acknowledge_orders(RadioId radio_id);
  void acknowledge_emergencies(RadioId post);
  void check_views();

  const Scenario& scenario_;
  const ScoringSetup& setup_;
  OrderChecker& orders_;
  CommandAcknowledgmentChecker& emergencies_;
  EventLoop& event_loop_;
  RadioId radio_count_;
  RadioId person_count_;
  IncidentTimeS time_s_ = 0;
  TrueTimeUs time_us_ = 0;
  /// By event: empty until its issuer has answered, and `no_order` if that was a refusal.
  std::vector<std::optional<OrderId>> ids_;
  /// When a radio first showed an order that awaits its person.
  std::map<std::pair<RadioId, OrderId>, IncidentTimeS> shown_times_s_;
  /// By post and subject: the flag version that awaits the operator, and since when.
  std::map<std::pair<RadioId, RadioId>, std::pair<std::uint64_t, IncidentTimeS>> shown_raises_;
  std::array<Order, max_order_count> order_buffer_{};
  std::vector<MapEntry> entries_;
  std::vector<Receipt> receipts_;
};

}  // namespace ridgeline
