#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "scoring/order_tally.hpp"
#include "scoring/violation.hpp"
#include "scoring/world.hpp"

namespace ridgeline {

/// Checks what radios show of orders against what the posts and the people have done, and measures
/// the delays. It is not thread-safe. All calls have the time of the last `World::begin_second`.
///
/// In each second, call `check_orders` for all running radios before any `check_roll_call`.
class OrderChecker {
 public:
  OrderChecker(const World& world, ViolationLog& violations);

  void apply_event(RadioId radio, RadioEvent event);
  /// `issuer` has answered `request` with `result`.
  void record_order(RadioId issuer, const OrderRequest& request, OrderResult result);
  void record_cancellation(OrderId id);
  void record_acknowledgment(RadioId radio, OrderId id);
  /// Records the deliveries in the last view of a radio that stops between two seconds.
  void record_last_view(RadioId radio, std::span<const Order> orders);

  /// `orders` is the result of `Node::get_orders`.
  void check_orders(RadioId observer, std::span<const Order> orders);
  /// `receipts` is the result of `Node::get_roll_call`.
  void check_roll_call(RadioId observer, OrderId id, std::span<const Receipt> receipts);

  [[nodiscard]] std::vector<OrderTally> list_tallies() const;

 private:
  /// One radio and one order.
  struct RadioProgress {
    bool is_addressed = false;
    bool is_connected = false;
    /// When it first showed the order to its user, and when that person first acknowledged it.
    IncidentTimeS shown_s = no_time_s;
    IncidentTimeS acknowledged_s = no_time_s;
    /// When the issuer first showed these two.
    IncidentTimeS reported_delivery_s = no_time_s;
    IncidentTimeS reported_acknowledgment_s = no_time_s;

    /// The order in its last view, and since when that has not changed while the radio ran.
    std::optional<Order> view;
    IncidentTimeS view_since_s = no_time_s;
    /// It has dropped the order or shown its end since its boot, and it has saved that.
    bool has_end = false;
    bool has_saved_end = false;
    /// The highest own receipt that it has shown as saved, if any.
    std::optional<Receipt> saved_receipt;
  };
  struct TrueOrder {
    OrderTally tally;
    OrderContent content;
    OrderId superseded_id = no_order;
    /// As its issuer first showed it.
    std::optional<IncidentTimeS> shown_time_s = std::nullopt;
    bool was_saved_by_issuer = false;
    std::vector<RadioProgress> radios{};
  };

  void add_violation(RadioId observer, RadioId subject, OrderId id, std::string_view cause);
  /// True if `since_s` is so long ago that connected radios must have followed.
  [[nodiscard]] bool is_overdue(IncidentTimeS since_s) const;
  void check_statement(RadioId observer, const Order& shown, TrueOrder& order);
  /// `shown` is null if the view lacks the order.
  void check_history(RadioId observer, OrderId id, const Order* shown, TrueOrder& order);
  void check_delivery(RadioId observer, OrderId id, const TrueOrder& order);
  void check_receipt_delay(RadioId radio, OrderId id, Receipt receipt, TrueOrder& order);

  const World& world_;
  ViolationLog& violations_;
  std::map<OrderId, TrueOrder> orders_;
  std::vector<OrderTally> refused_orders_;
  std::vector<bool> has_lost_storage_;
};

}  // namespace ridgeline
